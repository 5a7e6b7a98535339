package protocol

import "math/bits"

const (
	// mixRounds of exchanges bring maxSeats mixers to the same balance.
	mixRounds = 3
	maxSeats  = 1 << mixRounds
	// seatGuardians is how many following seats can adopt a mixer's tree.
	seatGuardians = guardianCount - 1
)

// mixer is the state of one of the few nodes that exchange halves in a pass:
// the leader and some of its links, so a fresh random set each time.
//
// In round r, seat s exchanges with the seat whose number differs in bit r, and
// both keep half of their total. Halving is done by doubling the unit instead of
// dividing the numbers, so nothing is rounded. With this pairing, unlike a
// random one, every mixer holds the exact mean after the last round, and the
// unit is then the number of seats: the balance reads as the mesh's total.
//
// A portion is what a group of 2^r seats holds after r rounds. Any member can
// supply it, so a mixer's death costs nothing once it has exchanged.
type mixer struct {
	seat     uint8
	seats    []seat
	winners  winners
	portions [2 * maxSeats]portion // a binary heap: 1 is the total, maxSeats+s is seat s
}

type seat struct {
	origin
	watch   watch // of the mixer's life
	invite  watch
	invited bool
}

type portionID uint8

const totalPortion portionID = 1

type portion struct {
	report *report
	wanted bool  // another mixer needs this seat adopted
	askers uint8 // a bit for each seat that waits for it
}

// seats returns the range of seats that a portion covers.
func (id portionID) seats() (first, count uint8) {
	count = maxSeats >> (bits.Len8(uint8(id)) - 1)
	return uint8(id)*count - maxSeats, count
}

// seatParent is the stand-in parent of a mixer. Real ids are random 64-bit numbers.
func seatParent(seat uint8) NodeID { return NodeID(seat) + 1 }

func seatOf(parent NodeID) (uint8, bool) { return uint8(parent - 1), parent-1 < maxSeats }

func (m *mixer) seatOpen(seat uint8) bool { return m.portions[maxSeats+seat].report == nil }

func (m *mixer) seatAt(id NodeID) *seat {
	for i := range m.seats {
		if m.seats[i].id == id {
			return &m.seats[i]
		}
	}
	return nil
}

// guardiansOf lists the seats that follow one, wrapping around.
func (m *mixer) guardiansOf(seat uint8) (seats []uint8) {
	for i := 1; i <= min(seatGuardians, len(m.seats)-1); i++ {
		seats = append(seats, uint8((int(seat)+i)%len(m.seats)))
	}
	return seats
}

// half asks for a portion, says that it is not ready, or carries it.
type half struct {
	pass      passTag
	wave      uint32
	portion   portionID
	ask, done bool
	report    report
}

func (m *half) code(c *codec) {
	code32(c, &m.pass)
	code32(c, &m.wave)
	codeByte(c, &m.portion)
	c.require(m.portion > totalPortion && m.portion < 2*maxSeats)
	codeFlags(c, &m.ask, &m.done)
	if m.done {
		m.report.code(c)
	}
}

func (p *pass) sendHalf(to address, id portionID) {
	m := half{pass: p.tag(), wave: uint32(p.wave.id), portion: id}
	if r := p.mixer.portions[id].report; r != nil {
		m.done, m.report = true, *r
	}
	p.node.send(to, kindHalf, m.code)
}

func (n *Node) onHalf(from origin, m *half) {
	p := n.passFor(m.pass)
	if p == nil || p.mixer == nil || m.wave != uint32(p.wave.id) || m.done && n.outageOf(from.id) != nil {
		return // a mixer that cannot hear this one may have given up its side
	}
	for i := range p.mixer.seats {
		if s := &p.mixer.seats[i]; s.id == from.id {
			p.hearHalf(uint8(i), m)
		}
	}
}

func (p *pass) hearHalf(from uint8, m *half) {
	s, part := &p.mixer.seats[from], &p.mixer.portions[m.portion]
	if m.ask {
		part.wanted = true
		part.askers |= 1 << from
		p.sendHalf(s.addr, m.portion)
		return
	}
	s.watch = p.node.rest(p.pollGap())
	if m.done && part.report == nil {
		part.report = p.keep(&m.report)
		s.watch = watch{}
	}
}

func (p *pass) stepMix() {
	p.stepInvites()
	m := p.mixer
	var due askRound
	for id := totalPortion + 1; id < 2*maxSeats; id++ {
		if m.portions[id].wanted {
			p.obtain(id, &due)
		}
	}
	if total := p.obtain(totalPortion, &due); total != nil && p.outcome.result == nil && p.alarm == ReasonNone {
		p.conclude(total)
	}
}

// askRound polls each mixer once in a step, however many portions are wanted from it.
type askRound struct {
	polled   [maxSeats]bool
	verdicts [maxSeats]verdict
}

// askSeat asks a mixer for a portion when it is time to, and reports whether it is alive.
func (p *pass) askSeat(seat uint8, id portionID, round *askRound) bool {
	s := &p.mixer.seats[seat]
	if !round.polled[seat] {
		round.polled[seat], round.verdicts[seat] = true, p.node.poll(&s.watch, wardPatience)
	}
	if round.verdicts[seat] == retry {
		m := half{pass: p.tag(), wave: uint32(p.wave.id), portion: id, ask: true}
		p.node.send(s.addr, kindHalf, m.code)
		if s.watch.tries >= calmTries && seat != 0 {
			p.node.sendVia(p.mixer.seats[0].addr, s.addr, kindHalf, m.code)
		}
	}
	return round.verdicts[seat] != silent
}

// obtain returns a portion, or works toward it and returns nil.
func (p *pass) obtain(id portionID, round *askRound) *report {
	m := p.mixer
	part := &m.portions[id]
	if part.report != nil {
		return part.report
	}
	if part.report = p.work(id, round); part.report != nil {
		for seat := range m.seats {
			if part.askers&(1<<seat) != 0 {
				p.sendHalf(m.seats[seat].addr, id)
			}
		}
	}
	return part.report
}

func (p *pass) work(id portionID, round *askRound) *report {
	m := p.mixer
	first, count := id.seats()
	if int(first) >= len(m.seats) {
		return &report{}
	}
	if ours := m.seat >= first && m.seat < first+count; !ours {
		// The partner comes first, then the rest of its group.
		for i := range count {
			if seat := first + (m.seat+i)%count; int(seat) < len(m.seats) && p.askSeat(seat, id, round) {
				return nil
			}
		}
	}
	if count == 1 {
		return p.seatPortion(first, round)
	}
	a, b := p.obtain(2*id, round), p.obtain(2*id+1, round)
	if a == nil || b == nil {
		return nil
	}
	var s sum
	s.addReport(a)
	s.addReport(b)
	return p.total(&s)
}

// seatPortion is the balance of this mixer's own tree, or of a dead mixer's.
func (p *pass) seatPortion(seat uint8, round *askRound) *report {
	m := p.mixer
	if seat == m.seat {
		if p.place.parent == seatParent(seat) && (p.placed() || p.place.trying) {
			return p.report
		}
		return &report{} // it got no place at its seat, so no tree grew there
	}
	for _, guardian := range m.guardiansOf(seat) {
		if guardian != m.seat {
			if p.askSeat(guardian, portionID(maxSeats+seat), round) {
				return nil
			}
			continue
		}
		if !p.ready(seatParent(seat), 0) {
			return nil
		}
		var s sum
		p.collect(seatParent(seat), 0, &s)
		return p.total(&s)
	}
	p.raise(ReasonGap)
	return nil
}
