package engine

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/agenda"
	"tidepool.example/tidepool/internal/engine/clock"
	"tidepool.example/tidepool/internal/engine/coverage"
	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/label"
	"tidepool.example/tidepool/internal/engine/outcome"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/ring"
	"tidepool.example/tidepool/internal/engine/seat"
	"tidepool.example/tidepool/internal/engine/submit"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	shared "tidepool.example/tidepool/internal/protocol/wire"
)

// Auditor is a Host that wants to know which records each result holds, as the simulator's checker does. A digest names a set of them.
type Auditor interface {
	// Drafted says that the router has just read its record, for an epoch with some end.
	Drafted(dated mesh.Record, end time.Time)
	// Summed gives those of a seat. The ids are only valid during the call.
	Summed(e protocol.EpochID, digest uint64, counted, doubted []protocol.NodeID)
	// Merged says that one set is the union of two.
	Merged(e protocol.EpochID, digest, low, high uint64)
	// Concluded says that the results with some Candidate hold a set. They may be refused for their doubts.
	Concluded(e protocol.EpochID, candidate, digest uint64)
}

// Tracer is a Host that may want to be told of decisions.
type Tracer interface {
	Tracing() bool
	Tracef(format string, args ...any)
}

// Node is one member of a mesh. It is not safe for concurrent use.
type Node struct {
	host protocol.Host
	env  env.Env
	born time.Duration
	// longPause is the last that puts the router out. It outlasts a change of time, as born does.
	longPause struct{ until, length time.Duration }

	clock  *clock.Clock
	net    *overlay.Net
	pacer  *overlay.Pacer
	seat   *seat.Seat
	client *submit.Client
	log    coverage.Log
	chain  outcome.Chain
	label  *label.Router

	record    mesh.Record
	questions questions
	agenda    *agenda.Agenda
	riding    riding
	entered   entered
	keeping   keeping
	answers   answers
	// timeline is the clock's state when all that is dated in passes was begun.
	timeline timeline
	// heardOf is the last pass that any router has said that this one's ring has ended.
	heardOf wire.Pass
	// rollEnds is when an operator's word stops waiting for a pass.
	rollEnds time.Duration
}

type timeline struct {
	synced bool
	leaps  int
}

// rooms is the Node as its rooms see it. Their calls are kept out of its own methods.
type rooms struct{ *Node }

var _ protocol.Engine = (*Node)(nil)

// New starts a node. It may send at once.
func New(cfg protocol.Config, host protocol.Host, now protocol.Instant) *Node {
	n := &Node{host: host, env: env.New(cfg.ID, env.NewSchedule(cfg.Schedule())), born: now}
	if tracer, ok := host.(Tracer); ok && tracer.Tracing() {
		n.env.Trace = tracer.Tracef
	}
	n.clock = clock.New(clock.Config{ID: cfg.ID, Epoch: cfg.Epoch, Stopwatch: cfg.Stopwatch}, rooms{n}, now)
	n.env.Now, n.env.Mesh = now, n.clock.At(now)
	n.net = overlay.New(&n.env, host)
	n.pacer = overlay.NewPacer(n.net)
	n.questions, n.agenda = n.newQuestions(&cfg), agenda.New(&n.env, n.net, n.pacer, cfg.VerifyAsk)
	n.seat = seat.New(&n.env, n.net, rooms{n})
	n.answers.keep = max(cfg.KeepResults, 2)
	n.label = newLabel(&cfg)
	n.setRecord(cfg.Record)
	n.setSeeds(cfg.Seeds)
	for _, c := range cfg.Saved.Contacts {
		n.net.Learn(wire.Contact{Addr: shared.AddressOf(c.Addr), Kin: c.Kin})
	}
	n.beginTimeline()
	known := len(cfg.Saved.Contacts) > 0
	n.seat.Turn, n.seat.Member = cfg.Turn, !cfg.Saved.Outsider && (known || cfg.Saved.Memory.Epoch != 0)
	if known && !cfg.Saved.Open {
		n.net.Restarted()
	}
	n.seat.Young = !n.seat.Member
	n.seat.WasOpen, n.seat.Largest = cfg.Saved.Open, max(cfg.Saved.Memory.Count, cfg.Saved.Memory.Usual)
	if cfg.Founding != nil || len(cfg.Seeds) == 0 && !known {
		n.label.Found(cmp.Or(cfg.Founding, &protocol.Founding{}).Expected)
		n.seat.Found()
	}
	n.step()
	return n
}

// advance begins every call that may change anything.
func (n *Node) advance(now protocol.Instant) {
	expected := n.env.Mesh.Add(now - n.env.Now)
	n.env.Now, n.env.Mesh = now, n.clock.At(now)
	if (timeline{n.clock.Synced(), n.clock.Leaps()}) != n.timeline {
		n.agenda.Leap(time.Duration(n.env.Mesh - expected))
		n.beginTimeline()
	} else if now-n.born < 2*n.env.Epoch {
		n.log.Redate(n.clock.At(n.born))
	}
}

// beginTimeline forgets all passes, since their numbers mean nothing on the clock's new time.
func (n *Node) beginTimeline() {
	e := &n.env
	if n.timeline.synced {
		n.label.Leap()
	}
	n.timeline = timeline{n.clock.Synced(), n.clock.Leaps()}
	n.log = coverage.NewLog(e.Schedule, n.clock.At(n.born))
	if n.longPause.length > 0 {
		n.log.Paused(e.Schedule, n.clock.At(n.longPause.until), n.longPause.length)
	}
	n.client = submit.NewClient(e, n.net, rooms{n})
	n.chain, n.entered, n.keeping.shifts, n.answers.results, n.heardOf = outcome.Chain{}, nil, nil, nil, 0
	n.seat.Forget()
}

// step ends every such call: each room does what is due, until none has a message for another.
func (n *Node) step() {
	e := &n.env
	for {
		e.Wake = n.clock.Tick(e.Now)
		n.advance(e.Now)
		n.net.Stalled = !rooms{n}.MaySettle(e.Current()) || ring.Settled(n.chain.Ring()) == 0
		n.seat.Step()
		if n.clock.Synced() {
			n.questions.Step()
			n.client.Step()
			n.keep()
			n.stepAsks()
			n.pacer.Step()
		}
		d, more := n.net.Own()
		if !more {
			return
		}
		for ; more; d, more = n.net.Own() {
			n.dispatch(d)
		}
	}
}

// NextTick implements protocol.Running.
func (n *Node) NextTick() protocol.Instant { return n.env.Wake }

// Tick implements protocol.Running.
func (n *Node) Tick(now protocol.Instant) {
	n.advance(now)
	n.step()
}

// Receive implements protocol.Running.
func (n *Node) Receive(now protocol.Instant, from netip.AddrPort, sender protocol.NodeID, payload []byte) {
	n.advance(now)
	defer n.step()
	if sender == n.env.ID {
		n.hearSelf(shared.AddressOf(from))
		return
	}
	n.net.Hear(wire.Peer{Addr: shared.AddressOf(from), ID: sender})
	if len(payload) > 0 && clock.Owns(payload[0]) {
		n.receiveTime(from, sender, payload, true)
	} else if d, ok := n.net.Receive(from, sender, payload); ok && n.clock.Synced() {
		n.dispatch(d)
	}
}

// hearSelf strikes out an address that has turned out to be the router's own.
func (n *Node) hearSelf(addr wire.Address) {
	n.net.Forget(addr)
	n.seat.Unfounded = !n.seat.Joined
}

func (n *Node) dispatch(d overlay.Delivery) {
	if !n.screen(d) {
		return
	}
	n.screenAsks(d)
	switch m := d.Message.(type) {
	case *wire.Submit:
		n.onSubmit(d.From, d.Pass, m)
	case *wire.Ack:
		n.onAck(d.From, d.Pass, m)
	case *wire.Sync:
		n.onSync(d.From, d.Pass, m)
	case *wire.Offer:
		n.onOffer(d.From, d.Pass, m)
	case *wire.Half:
		n.onHalf(d.From, d.Pass, m)
	case *wire.CatchUp:
		n.onCatchUp(d.From, d.Pass, m)
	case *wire.Renewal:
		n.seat.OnRenewal(d.From, d.Pass, m)
	case *wire.Find:
		n.seat.OnFind(d.From, m)
	case *wire.Directions:
		// The seats that it names may be gone, or be of a time that this router has left.
		if now := n.env.Current(); d.Pass < now-1 || max(m.Ring.Pass, m.Home.Current.From) > now+n.env.Passes(n.env.Part(2)) {
			return
		}
		if ring.Kin(m.Ring, n.chain.Ring()) {
			n.heardOf = max(n.heardOf, m.Ring.Pass)
		}
		if n.seat.Prompt(m.Echo) {
			n.log.Meet(n.env.Schedule, m.Ring, n.env.Mesh)
			n.agree(m.Ring)
		}
		n.seat.OnDirections(d.From, m)
	case *wire.Goodbye:
		n.onGoodbye(m)
	}
}

// Stalled implements protocol.Running.
func (n *Node) Stalled(now protocol.Instant, d time.Duration) {
	n.advance(now)
	n.net.Paused(d)
	if n.log.Paused(n.env.Schedule, n.env.Mesh, d); d > n.env.LongGap() {
		n.longPause.until, n.longPause.length = now, d
	}
	for _, s := range n.keeping.shifts {
		s.desk.Stalled(d)
	}
	n.answers.stalledAt = now
	n.step()
}

// Found implements protocol.Running.
func (n *Node) Found(now protocol.Instant, f protocol.Founding) bool {
	n.advance(now)
	defer n.step()
	if n.inAMesh() {
		return false
	}
	n.born = now // those that have waited with it join only as they next ask
	n.label.Found(f.Expected)
	n.seat.Found()
	return true
}

// SetSeeds implements protocol.Running.
func (n *Node) SetSeeds(now protocol.Instant, seeds, _ []netip.AddrPort) {
	n.advance(now)
	n.setSeeds(seeds)
	n.step()
}

func (n *Node) setSeeds(seeds []netip.AddrPort) {
	n.seat.Seeds = make([]wire.Address, len(seeds))
	for i, seed := range seeds {
		n.seat.Seeds[i] = shared.AddressOf(seed)
	}
}

// SetPort implements protocol.Running. No message names the router's own port.
func (*Node) SetPort(uint16) {}

// Saved implements protocol.Running.
func (n *Node) Saved() protocol.Saved {
	saved := n.savedLabel()
	saved.Begun, saved.Answered, saved.Open = n.questions.Shelf().Begun(), n.questions.Shelf().Answered(), n.net.Open() || n.seat.WasOpen && !n.answers.everCounted
	saved.Outsider = !n.seat.Member || n.net.Known()+len(n.seat.Seeds) == 0 && max(saved.Memory.Count, saved.Memory.Usual) <= 1
	saved.Contacts = slices.Grow(saved.Contacts, n.net.Known())
	for _, c := range n.net.List() {
		saved.Contacts = append(saved.Contacts, protocol.Contact{Addr: c.Addr.AddrPort(), Kin: c.Kin})
	}
	return saved
}

// CountedContacts implements protocol.Running.
func (n *Node) CountedContacts() int {
	if !n.answers.everCounted {
		return 0
	}
	return n.net.Known()
}

func (n rooms) Ring() wire.Ring { return n.chain.Ring() }

func (n rooms) Moved(to wire.Ring) {
	n.log.Moved()
	n.entered.forgetHeld()
	if mine := n.chain.Ring(); to.Pass != 0 && (!ring.Kin(to, mine) || forked(to, mine)) {
		n.take(outcome.New(to, outcome.Answer{}))
	} else if to.Pass != 0 {
		n.prove(to)
	}
	n.client.Hasten()
}
