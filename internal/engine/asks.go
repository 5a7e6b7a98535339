package engine

import (
	"errors"
	"slices"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/seat"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// Ask implements protocol.Asking.
func (n *Node) Ask(now protocol.Instant, ask *mesh.Ask) (id uint32, err error) {
	n.advance(now)
	defer n.step()
	if !n.seat.Joined {
		return 0, errors.New("this router has not joined the mesh, so it has nobody to ask")
	}
	if id, err = n.agenda.Start(ask, n.questions.For(n.env.Current()+1)); err == nil {
		n.floodAgenda(n.env.ID, id)
	}
	return id, err
}

// StopAsking implements protocol.Asking.
func (n *Node) StopAsking(now protocol.Instant, id uint32) {
	n.advance(now)
	n.agenda.Stop(id)
	n.floodAgenda(n.env.ID, id)
	n.step()
}

// Asks implements protocol.Asking.
func (n *Node) Asks() []protocol.Run { return n.agenda.Runs() }

// Stops implements protocol.Asking.
func (n *Node) Stops() []protocol.Stop { return n.agenda.Stops() }

// ResumeStops implements protocol.Asking.
func (n *Node) ResumeStops(stops []protocol.Stop) { n.agenda.Restore(stops) }

func (n *Node) floodAgenda(from wire.ID, changed ...uint32) {
	if len(changed) > 0 {
		n.agenda.Flood(changed, slices.DeleteFunc(n.neighbors(from), func(to overlay.Route) bool { return to.ID == from }))
	}
}

// remindAsks makes up for the hints that keepers do not send each other.
func (n *Node) remindAsks(p wire.Pass) {
	if n.seat.Role() == seat.Keeper && n.agenda.Hint(p) != 0 {
		n.agenda.Compare(slices.Concat(env.Sample(&n.env, n.seatKeepers(), 1), env.Sample(&n.env, n.partners(), 1))...)
	}
}

// replies are the router's to the one-off questions of an epoch.
func (n *Node) replies(epoch protocol.EpochID, r *mesh.Revision, record mesh.Record) []byte {
	entries, heard := n.agenda.Replies(epoch, r, record)
	if listener, ok := n.host.(protocol.Listener); ok {
		listener.Replied(epoch, r.Questions.Current(record, n.env.End(epoch)), heard)
	}
	return entries
}

// screenAsks handles all that a message says of one-off questions.
func (n *Node) screenAsks(d overlay.Delivery) {
	switch m := d.Message.(type) {
	case *wire.Submit:
		if m.Asks != n.agenda.Hint(d.Pass) {
			n.agenda.Compare(d.From)
		}
	case *wire.Agenda:
		changed := n.agenda.OnAgenda(d.From, m)
		n.agenda.Explain(changed, n.questions.For(d.Pass))
		n.floodAgenda(d.From.ID, changed...)
	case *wire.Echo:
		n.pacer.OnEcho(d.From, m)
	case *wire.Ride:
		n.onRide(d.From, d.Pass, m)
	case *wire.WantFindings:
		if findings := n.agenda.Held(d.Pass); findings != nil {
			n.pacer.Send(d.From, d.Pass, findings)
		}
	case *wire.Findings:
		n.onFindings(d.Pass, m)
	}
}

func (n *Node) onFindings(p wire.Pass, m *wire.Findings) {
	answered, stopped := n.agenda.OnFindings(p, m)
	n.floodAgenda(n.env.ID, stopped...)
	if listener, ok := n.host.(protocol.Listener); ok {
		for _, run := range answered {
			listener.Answered(run)
		}
	}
}

func (n *Node) stepAsks() {
	n.stepRides()
	if r := n.newest(); r != n.riding.served && r != nil {
		n.riding.served = r
		n.agenda.Served(r)
		if p := n.env.PassOf(r.Epoch); n.agenda.Held(p) != nil {
			n.onFindings(p, n.agenda.Held(p))
		}
	}
	n.agenda.Step(n.seatKeepers)
}
