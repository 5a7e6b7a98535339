package engine

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/coverage"
	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/halves"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/seat"
	"tidepool.example/tidepool/internal/engine/submit"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol"
)

// keeping is a keeper's work.
type keeping struct {
	// shifts are the passes that it keeps, oldest first.
	shifts []*shift
	// last is the roll of the last pass that it has summed.
	last     roll
	register submit.Register
	// sides are the answers of those that have come back, by name, in the pass sidesOf.
	sides   map[uint16]*wire.SideAnswer
	sidesOf wire.Pass
	// turn is its last that has ended. turns and exchanges count them all.
	turn             *protocol.Turn
	turns, exchanges uint32
}

// roll is how many routers a seat had.
type roll struct {
	path    wire.Path
	routers int
}

// shift is a keeper's part in one pass: first at the desk, and then swapping halves.
type shift struct {
	desk *submit.Desk
	pass *halves.Pass
	// summed is set once the desk's roster has gone into the pass, and ended once that has its total.
	summed, ended bool
	// claimed is set if the seat has taken routers without consent since the pass opened.
	claimed bool
	ride    ride
}

// shift finds the keeper's part in a pass, and begins it if the pass has not closed. One that opens next is begun too, for clocks that are ahead.
func (n *Node) shift(p wire.Pass) *shift {
	e, k := &n.env, &n.keeping
	at, found := slices.BinarySearchFunc(k.shifts, p, func(s *shift, p wire.Pass) int { return int(s.desk.Pass - p) })
	if found {
		return k.shifts[at]
	}
	config := n.seat.Home.At(p)
	if !n.seat.Keeps(config) || p < config.From || e.Mesh >= e.Closes(p) || e.Mesh < e.Opens(p).Add(-e.Blur()) {
		return nil
	}
	s := &shift{desk: submit.NewDesk(e, n.net, rooms{n}, &k.register, p, *config)}
	n.beginHalves(s)
	k.shifts = slices.Insert(k.shifts, at, s)
	return s
}

func (n *Node) beginHalves(s *shift) { s.pass = n.newHalves(s, rooms{n}) }

func (n *Node) newHalves(s *shift, keeper halves.Keeper) *halves.Pass {
	pass := halves.NewPass(&n.env, n.net, keeper, s.desk.Pass, s.desk.Config.Path, n.chain.Ring().History)
	if auditor, epoch, ok := n.auditor(s.desk.Pass); ok {
		pass.Witness = func(whole, own, other uint64) { auditor.Merged(epoch, whole, own, other) }
	}
	return pass
}

func (n *Node) auditor(p wire.Pass) (auditor Auditor, epoch protocol.EpochID, ok bool) {
	auditor, ok = n.host.(Auditor)
	epoch, answers := n.env.EpochOf(p)
	return auditor, epoch, ok && answers
}

// keep does what is due in every shift, and has the seat look for those that they are waiting for.
func (n *Node) keep() {
	e, k := &n.env, &n.keeping
	if n.seat.Role() != seat.Keeper && len(k.shifts) == 0 {
		k.shifts, k.register = nil, submit.Register{}
		return
	}
	n.shift(e.Current())
	done := n.chain.Ring().Pass
	k.shifts = slices.DeleteFunc(k.shifts, func(s *shift) bool { return !n.stillKeeps(s, done) })
	var stuck seat.Stuck
	for _, s := range k.shifts {
		if p := s.desk.Pass; s.ended || p < done {
			continue
		}
		n.work(s)
		if !s.ended && s.desk.Pass > done && e.Due(e.Instant(e.Closes(s.desk.Pass))+n.overdue(s)) {
			// Keepers that already have successors only cost their own passes.
			stranded := !s.summed && s.desk.Tag() == n.seat.Home.Newest().Tag()
			stuck = seat.Stuck{Pass: s.desk.Pass, Quorum: stuck.Quorum || stranded, Bits: stuck.Bits | s.pass.Missing()}
		}
	}
	n.seat.Repair(stuck)
}

// overdue is how long after its close a pass has usually ended.
func (n *Node) overdue(s *shift) time.Duration {
	return max(3*n.net.Timeout()+n.net.RoundTrip()*time.Duration(len(s.desk.Config.Path))/2, n.env.Blur()/4)
}

// stillKeeps brings a shift under the seat's present Config, and reports whether it is still needed: by its own pass, or by a partner that is behind.
func (n *Node) stillKeeps(s *shift, done wire.Pass) bool {
	e, p := &n.env, s.desk.Pass
	if p < min(done, e.Current()-1) || p < e.Current()-e.Passes(e.Part(4)) {
		return false
	}
	config := n.seat.Home.At(p)
	if s.summed || p < config.From || config.Tag() == s.desk.Tag() {
		return true
	}
	if !n.seat.Keeps(config) {
		return false
	}
	moved := config.Path != s.desk.Config.Path
	s.claimed = s.claimed || moved || config.Parent != s.desk.Tag() // a keeper that is late to hear of its successors has claimed nobody
	if s.desk.Rebind(*config); moved {
		n.beginHalves(s)
	}
	return true
}

func (n *Node) work(s *shift) {
	if n.clock.Disputed(n.env.Now) {
		s.desk.Mistimed()
	}
	// A pass only shows that its seats have met by its end. If that is long after the last, a long cut may lie between.
	if last := n.chain.Ring().Pass; last != 0 && time.Duration(n.env.Mesh-n.env.Closes(last)) > n.env.LongGap() {
		if s.desk.Estranged(); s.desk.Phase != submit.Gathering {
			s.pass.Spoil()
		}
	}
	if n.seat.Serves(s.desk.Pass) {
		s.desk.Step()
	}
	if !s.summed && s.desk.Phase == submit.Read {
		n.sum(s)
	}
	s.pass.Step()
	if total := s.pass.Total(); total != nil {
		s.ended = true
		n.conclude(s, total)
	}
}

// sum turns the seat's roster into its mass, and has the seat review its keepers.
func (n *Node) sum(s *shift) {
	d, roster := s.desk, s.desk.Roster()
	mass, counted := n.seatMass(d, roster.Rows, nil)
	review := seat.Review{Pass: d.Pass, Config: d.Tag(), Keepers: d.Config.Keepers, Attendance: roster.Keepers, Hidden: roster.Hidden}
	for _, row := range roster.Rows {
		if d.Config.Covers(row.ID) && row.Receipt != wire.Absent {
			review.Routers = append(review.Routers, row.ID)
		}
		if n.env.Trace != nil && row.Entry.Standing == wire.Out {
			n.env.Tracef("has %04x out of pass %d: blurred %v", row.ID>>48, d.Pass, row.Entry.Blurred)
		}
		if sure := d.Config.Covers(row.ID) && row.Hears(); n.env.Trace != nil && (row.Entry.Standing == wire.InDoubt || !sure && !row.Entry.Blurred) {
			n.env.Tracef("doubts %04x in pass %d: standing %d, receipt %d, stray %v", row.ID>>48, d.Pass, row.Entry.Standing, row.Receipt, !d.Config.Covers(row.ID))
		}
	}
	for _, c := range d.Callers() {
		if !c.Carried() && d.Config.Covers(c.ID) {
			review.Candidates = append(review.Candidates, seat.Candidate{Peer: c.Peer, Score: c.Submit.Score})
		}
	}
	before, now := n.keeping.last, roll{d.Config.Path, len(review.Routers)}
	if before.path != now.path || d.Pass == d.Config.From {
		before.routers = int(d.Config.Routers)
	}
	mass.Ring, mass.Flawed = n.chain.Ring(), mass.Flawed || s.claimed || !roster.Listened || n.seat.TurnedAway(d.Pass) || n.seat.Rivalled() || n.clock.Disputed(n.env.Now) || ring.Thinned(before.routers, now.routers)
	if mass.Flawed {
		n.env.Tracef("pass %d is flawed: claimed %v, listened %v, rivalled %v, %d routers after %d", d.Pass, s.claimed, roster.Listened, n.seat.Rivalled(), now.routers, before.routers)
	}
	mass.Lossy = uint32(d.Lossy(len(roster.Rows)))
	n.offerLabel(d.Pass, &mass.News)
	s.ride = ride{rows: roster.Rows, flawed: mass.Flawed, ring: mass.Ring}
	s.pass.Begin(mass)
	if auditor, epoch, ok := n.auditor(d.Pass); ok {
		auditor.Summed(epoch, s.pass.Digest, counted, halves.Doubted(&d.Config, roster.Rows))
		for _, side := range mass.Sides {
			auditor.Summed(epoch, mass.SideDigest(side), side.Counted, side.InDoubt)
		}
	}
	s.summed, n.keeping.last = true, now
	n.seat.Review(review)
}

func (n *Node) onSubmit(from overlay.Route, p wire.Pass, m *wire.Submit) {
	e, s := &n.env, n.shift(p)
	if s == nil || !n.seat.Serves(p) || !m.Stray && !s.desk.Config.Covers(from.ID) {
		n.seat.Direct(from)
		return
	}
	if !s.desk.Config.Covers(from.ID) {
		n.seat.Direct(from)
	}
	entry := &m.Entry
	if _, answers := e.EpochOf(p); answers && entry.MayCount() && !n.wellFormed(entry) {
		n.net.Malformed++
		return
	}
	entry.Blurred = entry.Blurred && coverage.Excuses(e.Schedule, n.chain.Ring(), p)
	if !n.net.Alone() {
		judged := coverage.Judge(e.Schedule, m.Evidence, p, n.chain.Ring(), e.Mesh)
		if entry.Standing = coverage.Worse(entry.Standing, judged, entry.Blurred); entry.Return.Side != 0 {
			entry.Return.Standing = coverage.Worse(entry.Return.Standing, judged, entry.Blurred)
		}
	}
	if !s.desk.Knows(from.ID) && from.ID != e.ID && !from.Carried() {
		n.welcome(s.desk, from.Peer, m)
	}
	s.desk.Take(from, m)
}

// welcome learns of a router as a contact, and has another dial it if it asks for that.
func (n *Node) welcome(d *submit.Desk, caller wire.Peer, m *wire.Submit) {
	e := &n.env
	if n.net.Few() || m.Score > 0 && e.Rand.IntN(1+n.net.Known()/16) == 0 {
		n.net.Learn(wire.Contact{Addr: caller.Addr, Kin: m.Kin})
	}
	if !m.Knock {
		return
	}
	if addr, ok := n.net.Next(); ok && addr != caller.Addr {
		n.net.Tell(overlay.Direct(wire.Peer{Addr: addr}), &wire.Knock{Door: caller})
	}
	for _, other := range env.Sample(e, d.Callers(), 1) {
		n.net.Tell(other.Route, &wire.Knock{Door: caller})
	}
}

func (n *Node) onSync(from overlay.Route, p wire.Pass, m *wire.Sync) {
	n.seat.Synced(from, p, m.Config)
	s := n.shift(p)
	if s == nil || s.desk.Tag() != m.Config {
		if n.seat.Home.At(p).Tag() != m.Config || n.seat.Role() != seat.Keeper {
			n.seat.Direct(from)
		}
	} else if n.seat.Serves(p) {
		s.desk.OnSync(from.Peer, m)
	}
	// A fellow that has missed the pass before can still serve it, and must judge its routers by it.
	if done := n.chain.Ring().Pass; m.Closed && m.Behind > 1 && done > p-wire.Pass(m.Behind) && n.seat.Home.At(p).Tag() == m.Config {
		n.sendOutcome(from, p, m.Base)
	}
}

func (n *Node) sendOutcome(to overlay.Route, p wire.Pass, base uint16) {
	if o := n.chain.Encode(base, p); o != nil {
		n.net.Send(to, p, &wire.CatchUp{Outcome: *o})
	}
}

func (n *Node) onCatchUp(from overlay.Route, p wire.Pass, m *wire.CatchUp) {
	s, fellow := n.shift(p), n.seat.Home.Has(from.ID)
	if s != nil && (fellow || s.pass.Asked(from.ID)) && n.hearOutcome(&m.Outcome, p, fellow) {
		n.serve(p)
	}
}

func (n *Node) onOffer(from overlay.Route, p wire.Pass, m *wire.Offer) {
	r, s := n.chain.Ring(), n.shift(p)
	kin := m.Name == r.Name || m.Name == r.Parent && p <= r.Pass+1 && r.Pass-r.Run <= 2 || m.Name == r.Shape
	switch {
	case s != nil && kin && s.pass.OnOffer(from, m):
		n.seat.Note(from.Peer)
		if n.net.Learn(m.Contact); m.Behind && r.Pass >= p-1 {
			n.sendOutcome(from, p, m.Base)
		}
	case s != nil || n.seat.Role() != seat.Keeper || m.Want != wire.WhenReady:
		n.seat.Direct(from)
	}
}

func (n *Node) onHalf(from overlay.Route, p wire.Pass, m *wire.Half) {
	if s := n.shift(p); s != nil && s.pass.OnHalf(from.ID, m) {
		n.seat.Answered(from)
		n.net.Refresh(from, n.chain.Ring().Size)
		n.seat.Note(m.Neighbor)
	}
}

func (n rooms) Complete(p wire.Pass, c *submit.Caller, m *wire.Ack) {
	m.Stamp = uint16(n.clock.Stamp(n.env.Now))
	if c.ID == n.env.ID {
		return
	}
	if home := n.seat.HomeOf(c.ID); m.Status == wire.Held && c.Submit.Home != homeTag(&home, p) {
		m.Home = &home
	}
	if k := &n.keeping; k.sidesOf == p-1 {
		m.Side = k.sides[c.Submit.Entry.Return.Side]
	}
	r := n.chain.Ring()
	if ahead := p-wire.Pass(c.Submit.Evidence.Proved) > r.Pass && c.Submit.Evidence.Name == uint16(r.Name) && c.Submit.Base != 0; !ahead {
		m.Outcome = n.chain.Encode(c.Submit.Base, p)
		c.Sent = n.chain.Newest().Tag()
	}
}

func (n rooms) Base() (uint16, wire.Pass) { return n.chain.Base(), n.chain.Ring().Pass }

func (n rooms) Partner(path wire.Path, level int) (wire.Peer, bool) {
	return n.seat.Partner(path, level)
}
func (n rooms) Neighbor(path wire.Path, level int) wire.Peer { return n.seat.Neighbor(path, level) }

func (n rooms) Introduce(p wire.Pass, m *wire.Offer) {
	r := n.chain.Ring()
	m.Name, m.Behind, m.Base = r.Name, r.Pass < p-1, n.chain.Base()
	if s := n.shift(p); s != nil {
		for _, c := range env.Sample(&n.env, s.desk.Callers(), 3) {
			if c.ID != n.env.ID && !c.Carried() && (c.Submit.Score > 0 || n.net.Few()) {
				m.Contact = wire.Contact{Addr: c.Addr, Kin: c.Submit.Kin}
			}
		}
	}
}

func (n rooms) Dropped(bit byte) {
	for _, s := range n.keeping.shifts {
		if !s.ended {
			s.desk.Config.Path, s.claimed = s.desk.Config.Path.Without(bit), true
			s.pass.Drop(bit)
		}
	}
	n.env.Due(n.env.Now + 1)
}

// Resigned tells the keeper's routers, who would else find out only in their next window.
func (n rooms) Resigned() {
	for _, s := range n.keeping.shifts {
		for _, c := range s.desk.Callers() {
			n.seat.Direct(c.Route)
		}
	}
	n.keeping.shifts = nil
}
