package mixing

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// A roll call is a burst as large as the whole mixing. Where that fills a queue, every mixer misses many calls, and asking for
// them all in every hop would keep it full. A request that is not repeated is as one that is lost: the bound reports its lines.

// sparingRepeats go out in a hop while the mixer is behind a queue, or has many replies still to come.
const sparingRepeats = 4

// A call comes within tripsToCall round trips of the candidate, on the slowest of some uneven lines too.
const tripsToCall = 6

// Calls that are spread go out in batches, since each wakes the process.
const batchesPerHop = 3

// repeats is the allowance of the present hop.
type repeats struct {
	sent    int
	renewAt time.Duration
}

// mayRepeat reports whether some packets may go out to ask again.
func (m *Mixer) mayRepeat(packets int) bool {
	e, a := m.env, &m.repeats
	if e.Now >= a.renewAt {
		a.sent, a.renewAt = 0, e.Now+m.repeatTime()
	}
	sparing := m.roll != nil && (m.roll.jammed() || m.roll.callsAreComing(e.Now) || m.roll.unheeded())
	if sparing && a.sent >= sparingRepeats {
		return false
	}
	a.sent += packets
	return true
}

// arrivals holds when the last few partners called unasked, oldest first.
type arrivals [sparingRepeats]time.Duration

// callsAreComing reports whether they have done so within a hop. The missing calls are then likely to follow.
func (r *rollCall) callsAreComing(now time.Duration) bool { return now-r.arrivals[0] < r.Hop }

// jammed reports whether a quarter of the partners' calls were late. Fewer may come from one slow machine, whose mixers need the repeats to get heirs.
func (r *rollCall) jammed() bool { return r.lateCalls >= max(sparingRepeats, len(r.partners)/4) }

// noteFirstCall takes it for a queue if calls keep coming after they were due. Neither loss nor a failure makes them late,
// and slow lines have shown in the mixing. A further attempt then goes by a round trip that leaves the calls their time.
func (m *Mixer) noteFirstCall(r *rollCall) {
	e := m.env
	r.arrivals = arrivals(append(r.arrivals[1:], e.Now))
	slowness := max(m.waitedFor/time.Duration(max(m.accepted, 1))-r.Hop*2/3, 0)
	due := e.Clock.Instant(r.Reached) + tripsToCall*slowness
	if e.Now <= due {
		return
	}
	if r.lateCalls++; r.jammed() {
		e.NoteQueue()
		e.SlowTurns(e.Now - due + r.Hop*2)
	}
}

// unheeded reports whether most of many partners have yet to call, and asking has brought nothing. A queue may be so long that it
// has shown no late call yet. After a blackout, the first few repeats are answered.
func (r *rollCall) unheeded() bool {
	if r.replied || len(r.partners) < manyPartners {
		return false
	}
	heard := 0
	for i := range r.partners {
		if r.partners[i].heard {
			heard++
		}
	}
	return 2*heard < len(r.partners)
}

// callPartners sends the first calls that are due. A mixer that has lately seen a roll call fill a queue spreads them until the candidate
// should have reached all. At once, they would hold up that candidate, the later mixers' pledges and the next flood, and each of those would be repeated.
func (m *Mixer) callPartners(r *rollCall) {
	e, rest, gap := m.env, r.partners[r.called:], r.Hop/batchesPerHop
	if len(rest) == 0 || !e.Due(r.callAt) {
		return
	}
	if batches := int((e.Clock.Instant(r.Reached) - e.Now) / gap); e.TurnPace() != 0 && batches > 0 {
		rest = rest[:(len(rest)+batches)/(batches+1)]
		e.Every(&r.callAt, gap)
	}
	r.called += len(rest)
	for i := range rest {
		e.SendTo(rest[i].Peer, &wire.Call{Sealing: m.sealing(r), Lines: rest[i].own, Held: r.own.Pack()})
	}
}
