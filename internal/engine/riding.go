package engine

import (
	"hash/crc32"

	"tidepool.example/tidepool/internal/engine/halves"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/codec"
	"tidepool.example/tidepool/internal/rider"
	"tidepool.example/tidepool/internal/tally"
)

// The replies to one-off questions may be a hundred times as long as the standing sums. So they have swaps of their own, a ride,
// which a keeper only begins once its pass has answered. No pass ever waits for a question.

// riding is a keeper's work for one-off questions.
type riding struct {
	// last is the total of the last ride, or nil.
	last *rider.Sum
	// served is the newest result that the agenda has been told of.
	served *protocol.Result
}

// ride is a shift's part in one.
type ride struct {
	// rows, flawed and ring are as the pass has summed them.
	rows   []wire.Row
	flawed bool
	ring   wire.Ring
	// pass is nil until the keeper knows of a question, or has had an offer.
	pass         *halves.Pass
	begun, ended bool
}

// ridingKeeper makes no introductions, since the pass has.
type ridingKeeper struct{ rooms }

func (ridingKeeper) Introduce(wire.Pass, *wire.Offer) {}

func (n *Node) joinRide(s *shift) *halves.Pass {
	if s.ride.pass == nil {
		s.ride.pass = n.newHalves(s, ridingKeeper{rooms{n}})
		s.ride.pass.Send = func(to overlay.Route, p wire.Pass, m wire.Message) {
			offer, _ := m.(*wire.Offer)
			half, _ := m.(*wire.Half)
			n.pacer.Send(to, p, &wire.Ride{Offer: offer, Half: half})
		}
	}
	return s.ride.pass
}

func (n *Node) onRide(from overlay.Route, p wire.Pass, m *wire.Ride) {
	switch s := n.shift(p); {
	case s == nil || !s.summed:
	case m.Offer != nil:
		n.joinRide(s).OnOffer(from, m.Offer)
	case m.Half != nil && s.ride.pass != nil:
		s.ride.pass.OnHalf(from.ID, m.Half)
	}
}

func (n *Node) stepRides() {
	o := n.chain.Newest()
	for _, s := range n.keeping.shifts {
		r, p := &s.ride, s.desk.Pass
		if epoch, _ := n.env.EpochOf(p); s.summed && !r.begun && o != nil && o.Pass == p && (r.pass != nil || n.agenda.Open(epoch)) {
			mass, _ := n.seatMass(s.desk, r.rows, rider.NewSum(n.riding.last))
			mass.Flawed, mass.Ring, r.begun = mass.Flawed || r.flawed, r.ring, true
			n.joinRide(s).Begin(mass)
		}
		if !r.begun || r.ended {
			continue
		}
		r.pass.Step()
		if total := r.pass.Total(); total != nil {
			r.ended = true
			n.concludeRide(p, total, r.pass.Digest)
		}
	}
}

// concludeRide makes findings of a total that the pass could have come to itself. It may differ from the keeper's own in a router that is blurred.
func (n *Node) concludeRide(p wire.Pass, total *halves.Mass, digest uint64) {
	r, sure, doubted := n.chain.Ring(), total.Sure.Count(), total.Doubted.Count()
	if total.Flawed || total.Mixed || total.Shape != r.Name || !tally.CountOf(sure, doubted).Served {
		return
	}
	tables := total.Replies.Tables(int(sure), int(doubted))
	m := &wire.Findings{Side: sideOf(r), Sure: sure, Doubted: doubted, Tables: tables}
	if auditor, epoch, ok := n.auditor(p); ok {
		m.Holding = wire.Hash(digest, uint64(crc32.ChecksumIEEE(codec.Append(nil, m))))
		auditor.Concluded(epoch, m.Holding, digest)
	}
	n.env.Tracef("ends the ride of pass %d: %d sure, %d doubted, %d tables", p, sure, doubted, len(tables))
	n.riding.last = total.Replies
	n.agenda.Hold(p, m)
	n.onFindings(p, m)
}
