package presence

import (
	"math/bits"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router whose line is down until just after an epoch has begun must be out, and one whose line is only poor until then must be in.
// Both ask in vain. But a poor line lets a packet through now and then, so the router tests its line whenever one ends a silence.
// After a blackout the echoes come back. If they do not, the line is faint, and its silence at the epoch's start proves nothing.

const (
	// A line is faint if under leastEchoes of echoes come back. One that loses 20% fails that once in 700 tests, and one that loses 70% in 9 of 10.
	echoes, leastEchoes = 12, 3
	// A silence lasts for the shortestSilence-th part of an epoch.
	shortestSilence = 60
	// A faint line is taken to stay so for faintSlots.
	faintSlots = 8
	// Silence in the first edgeSlots of a history may come from a line that is in no blur: it is poor for under a slot of the epoch, and needs another to find a link.
	edgeSlots = beforeEpoch + 2
)

// LeastWitnesses are hardly all spared by a burst of loss on every line that silences one more router.
const LeastWitnesses = 4

// FewWitnesses reports whether the side has others, but fewer than that.
func (p *Presence) FewWitnesses() bool { return p.Size > 1 && p.Size-1 < LeastWitnesses }

// lineTest is the test of one slot.
type lineTest struct {
	slot   meshtime.Slot
	echoed uint8
}

func (p *Presence) testOf(slot meshtime.Slot) *lineTest { return &p.spell.tests[slot%keptSlots] }

// faintIn reports whether the line failed a test in any of some slots.
func (p *Presence) faintIn(from, to meshtime.Slot) bool {
	for slot := max(from, 1); slot < to; slot++ {
		if t := p.testOf(slot); t.slot == slot && t.echoed < leastEchoes {
			return true
		}
	}
	return false
}

// mostlyUnheard reports whether half of the links keep saying that they do not hear the node. No faint line lets so much in, so that is a one-way cut.
func (p *Presence) mostlyUnheard() bool {
	deaf := 0
	for i := range p.links {
		if l := &p.links[i]; !l.proven && l.unheard > suspectAfter {
			deaf++
		}
	}
	return deaf > 0 && 2*deaf >= len(p.links)
}

// OnPacket takes any packet, and how long none had come. Queues are their own evidence, and a test would add to them.
func (p *Presence) OnPacket(from wire.Address, silence time.Duration) {
	e := p.env
	if p.spell.muted = p.mostlyUnheard() || p.spell.muted && p.company&3 != 3; p.spell.muted {
		return
	}
	alone := p.company&3 == 0 && p.winnerOf(p.slot-1) > frozen
	asking := p.fewProven() && (p.calls >= maxAsks || p.evidenceOf(p.slot-1).inVain())
	if !alone && !asking || silence < e.Schedule.Part(shortestSilence) || e.Rationed() || p.testOf(p.slot).slot == p.slot {
		return
	}
	*p.testOf(p.slot) = lineTest{slot: p.slot}
	e.GrantMore(echoes)
	for range echoes {
		e.Send(from, &wire.Echo{Slot: uint16(p.slot)})
	}
}

// OnEcho sends one back, or counts it.
func (p *Presence) OnEcho(from wire.Address, m *wire.Echo) {
	if t := p.testOf(meshtime.Slot(m.Slot)); !m.Reply {
		p.env.Reply(from, &wire.Echo{Slot: m.Slot, Reply: true})
	} else if uint16(t.slot) == m.Slot {
		t.echoed = min(t.echoed+1, echoes)
	}
}

// mended reports whether the line was faint or swamped as a history began with first, and has mostly worked since. One that stays bad is in a blur.
func (p *Presence) mended(first meshtime.Slot) bool {
	links, clean, slow := 0, 0, 0
	for slot := first + edgeSlots; slot < min(first+wire.HistorySlots, p.slot); slot++ {
		v := p.evidenceOf(slot)
		if links, clean = links+int(v.links), clean+int(v.clean); v.slow {
			slow++
		}
	}
	wasPoor := p.faintIn(first-faintSlots, first+beforeEpoch+1) || p.evidenceOf(first).slow || p.evidenceOf(first+1).slow
	return wasPoor && !p.faintIn(first+beforeEpoch+1, first+edgeSlots+1) && 2*clean > links && 2*slow < wire.HistorySlots-edgeSlots
}

// Frayed reports whether the node missed beats in half of a history's slots, or in any among a few. Floods then fail for a slot or two without any cut.
func (p *Presence) Frayed(e meshtime.EpochID) bool {
	rough := bits.OnesCount16(uint16(p.Rough(e) | p.unsound(e)))
	return 2*rough > wire.HistorySlots || rough > 0 && p.FewWitnesses()
}

// Weak reports whether the line loses more than chance explains.
func (p *Presence) Weak() bool { return p.line.loss >= weakLoss }

// WasDark reports whether the node has asked in vain, alone, in some slot of an epoch's history.
func (p *Presence) WasDark(e meshtime.EpochID) bool {
	own := p.Testimony(e, false)
	return DarkIn(&own) != 0
}
