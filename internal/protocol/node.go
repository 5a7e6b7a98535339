package protocol

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// Node is one member of a mesh. It is not safe for concurrent use.
type Node struct {
	id       NodeID
	host     Host
	schedule schedule
	now      Instant
	next     Instant // the earliest timer; found afresh by each step
	born     Instant
	rand     *rand.Rand
	sabotage Sabotage

	clock          clock
	nextClockCheck Instant
	rtt            roundTrip
	unanswered     uint32 // requests sent since anyone last replied
	retryRate      float32
	pingsPaid      Instant // when the reserve of pings will be full again
	pingLoss       float32

	links        []link
	flood        flood
	vigil        vigil
	taps         taps
	outages      outages
	search       search
	knocksPaid   Instant // when the ration of knocks will be full again
	walk         walk
	contacts     contacts
	lost         []lostPeer
	seeds        []seed
	self         address // as far as it is known
	joined       bool
	dialable     bool
	nextGreeting Instant
	founding
	greeted bool

	pass        *pass
	courier     courier
	pull        pull
	outcomes    []*outcome
	keepResults int
	lastPass    PassStatus
	size        uint32 // of this side, by the last result; 0 if unknown
	membership
	apartAt Instant // when it was last apart
	// besideLonerAt is when, as a joiner, it may last have shared a side with a member that thought itself alone, and so leaves itself out.
	besideLonerAt Instant
	listing       listing

	record    mesh.Record
	kin       uint8
	revisions []*mesh.Revision
	questions uint16
	verify    func([]byte) (*mesh.Revision, error)

	history    history
	stalls     []stall
	assemblies []assembly
	detour     detour

	malformed, otherQuestions uint64
}

// origin is who sent a message and from where.
type origin struct {
	id   NodeID
	addr address
}

// New starts a node. It may send at once.
func New(cfg Config, host Host, now Instant) *Node {
	n := &Node{
		id: cfg.ID, host: host, schedule: schedule(cfg.Epoch), now: now, born: now,
		rand: rand.New(rand.NewPCG(uint64(cfg.ID), 0)), sabotage: cfg.Sabotage,
		keepResults: max(cfg.KeepResults, 2),
		record:      cfg.Record, revisions: cfg.Revisions[:1:1], verify: cfg.Verify,
		walk: walk{steps: joinSteps}, flood: flood{winner: noWinner}, founding: founding{port: cfg.Port},
	}
	n.steerClock()
	for _, r := range cfg.Revisions[1:] {
		n.addRevision(r)
	}
	n.restore(cfg.Saved)
	n.keepTime()
	n.setSeeds(cfg.Seeds)
	n.step()
	return n
}

func (n *Node) restore(saved Saved) {
	if s := saved.Standing; s.Share > 0 && s.Share <= 1 && s.Stake >= 0 && s.Stake <= 1 {
		n.standing.Standing = s
		if s.Stake > 0 {
			n.tenure = tenureBack
		}
	}
	for i, k := range saved.Contacts[:min(len(saved.Contacts), smallMeshContacts)] {
		a := addressOf(k.Addr)
		if j, known := n.contacts.find(a); !known {
			n.contacts = slices.Insert(n.contacts, j, k.restored())
		}
		if i < maxLost {
			n.restoreLost(k)
		}
	}
	n.joined = len(n.contacts) > 0
	n.veteran, n.stakeless = n.joined, n.tenure == tenureNone
	n.restoreAccount(&saved)
	n.founder = saved.Founder
	n.listing.restore(saved.Roster)
	if n.listing.badge = saved.Badge; saved.Badge == 0 {
		n.drawBadge()
		n.listing.blank = true
	}
	if saved.Address.IsValid() {
		n.listing.addr = addressOf(saved.Address)
		n.learn(contact{addr: n.listing.addr}) // another member's, if the disk is a copy
		n.doubtAddress()
	}
}

// Saved returns what the node wants back after a restart.
func (n *Node) Saved() Saved {
	saved := Saved{Standing: n.standing.Standing, Roster: n.listing.save(), Badge: n.listing.badge, Founder: n.founder && n.tenure == tenureNone, Contacts: make([]Contact, 0, len(n.lost)+len(n.contacts))}
	if n.listing.addr.port != 0 {
		saved.Address, saved.Obscure = n.listing.addr.addrPort(), len(n.listing.strangers) > 0
	}
	if n.tenure == tenureNone {
		saved.Standing.Stake = 0
	}
	saved.Account = n.savedAccount()
	if !n.joined {
		return saved
	}
	// The far side of a cut goes first, where restore looks for it.
	for _, l := range n.lost {
		saved.Contacts = append(saved.Contacts, n.savedLost(l))
	}
	for _, s := range n.seeds {
		if s.addr.port != 0 {
			saved.Contacts = append(saved.Contacts, Contact{Addr: s.addr.addrPort(), Fresh: true})
		}
	}
	for _, k := range n.contacts {
		saved.Contacts = append(saved.Contacts, Contact{Addr: k.addr.addrPort(), Kin: k.kin, Fresh: !k.counted})
	}
	return saved
}

// NextTick is when Tick must be called if nothing happens before.
func (n *Node) NextTick() Instant { return n.next }

// Tick runs the timers that are due.
func (n *Node) Tick(now Instant) {
	n.advance(now)
	n.step()
}

// Receive handles one payload, which the shell has authenticated as coming from sender.
func (n *Node) Receive(now Instant, from netip.AddrPort, sender NodeID, payload []byte) {
	n.advance(now)
	if sender == n.id {
		n.onOwnPacket(addressOf(from))
	} else {
		n.dispatch(origin{sender, addressOf(from)}, payload)
		n.noteSign(origin{sender, addressOf(from)})
	}
	n.step()
}

// Stalled says that the process did not run for d up to now. It must be the first call after a pause.
func (n *Node) Stalled(now Instant, d time.Duration) {
	n.stalls = slices.DeleteFunc(n.stalls, func(s stall) bool { return now-s.to > 2*time.Duration(n.schedule) })
	n.stalls = appendBounded(n.stalls, stall{now - d, now}, maxStalls)
	n.vigil.due = max(n.vigil.due, now+minRetryGap) // replies may be waiting
	n.taps.due = max(n.taps.due, now+minRetryGap)
	n.Tick(now)
}

// Leave tells the links that the process is about to stop.
func (n *Node) Leave(now Instant) {
	n.Tick(now)
	for _, l := range n.links {
		n.send(l.addr, kindBye, (&bye{leaving: true}).code)
	}
}

// SetRecord replaces the record, from the next pass on.
func (n *Node) SetRecord(now Instant, r mesh.Record) {
	n.advance(now)
	n.record = r
	n.pass.updateRecord()
	n.refreshQuestions()
	n.step()
}

// SetSeeds replaces the seeds, as when their names have been resolved again.
func (n *Node) SetSeeds(now Instant, seeds []netip.AddrPort) {
	n.advance(now)
	n.setSeeds(seeds)
	n.step()
}

// MeshTime reads the mesh's shared clock.
func (n *Node) MeshTime(now Instant) time.Time {
	return time.Unix(0, int64(n.meshAt(now))).UTC()
}

func (n *Node) advance(now Instant) {
	n.now = max(n.now, now)
	n.keepTime()
}

// keepTime starts the slot and the pass that mesh time calls for. Either may
// have been started a little early by a peer, so one step back is no step.
func (n *Node) keepTime() {
	leapt := n.leapt()
	if slot := n.schedule.slotAt(n.meshNow()); slot > n.flood.slot || slot < n.flood.slot-1 {
		n.beginSlot(slot)
	}
	if leapt {
		n.discardDates()
	}
	e := n.schedule.passAt(n.meshNow())
	if n.pass != nil && n.passStart(n.pass.epoch)-n.now > n.schedule.part(16) {
		// Mesh time went back, so epoch ids will be used again.
		n.pass, n.outcomes, n.pull = nil, nil, pull{}
	}
	if n.pass == nil || e > n.pass.epoch {
		n.beginPass(e)
	}
}

// step does all that is due and finds the next timer.
func (n *Node) step() {
	if !n.joined && len(n.seeds) == 0 {
		n.joined, n.founder, n.clock.synced = true, true, true // with no one to join, the node founds a mesh
	}
	if n.apart() {
		n.apartAt = n.now + 1
	}
	n.next = min(n.instant(n.schedule.slotStart(n.flood.slot+1)), n.passStart(n.pass.epoch+1))
	n.stepFlood()
	n.stepVigil()
	n.stepTaps()
	n.stepWalk()
	n.stepIntroduction()
	n.stepSearch()
	n.stepRecheck()
	n.pass.step()
	n.stepOutcomes()
	n.stepSearch() // for links that the pass has just found dead
	n.stepRecheck()
	n.next = max(n.next, n.now+1)
}

// reached reports whether an instant has come, and sets a timer for it if not.
func (n *Node) reached(t Instant) bool {
	if n.now < t {
		n.wake(t)
	}
	return n.now >= t
}

func (n *Node) wake(t Instant) { n.next = min(n.next, t) }

func (n *Node) send(to address, kind Kind, code func(*codec)) {
	if to.port == 0 {
		return
	}
	if to == n.detour.to && kind != kindRelay && kind != kindFragment {
		n.sendVia(n.detour.via, to, kind, code)
		return
	}
	c := codecs.Get().(*codec)
	defer codecs.Put(c)
	c.buf = append(c.buf[:0], byte(kind))
	code(c)
	if len(c.buf) > MaxPayload {
		n.sendFragments(to, c.buf)
	} else {
		n.host.Send(to.addrPort(), c.buf)
	}
}
