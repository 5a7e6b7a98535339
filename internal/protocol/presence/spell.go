package presence

import (
	"cmp"
	"time"

	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// Two slots without company may be a spell of anything from E/6 to E/3, and only one of over E/4 must put a
// router out. One percent of the routers are in that position at any time, so they decide the 99th percentile
// of the answer's age. A router whose line tends to drop out therefore times its spells, by probes between floods.
// That lets it serve the answer. It is not counted all the same.

// checkPoints are the parts of a slot, in sixteenths, at which such a router probes a link.
var checkPoints = [...]int{9, 15}

// suspectLoss is that of a line which is likely to drop out too.
const suspectLoss = 0.008

type spell struct {
	// provedAt is when the latest probe was sent that has been answered, beforeAt the same as of
	// the last slot in company, and backAt when this slot's winner came.
	provedAt, beforeAt, backAt time.Duration
	// metAt is when the first reply came.
	metAt time.Duration
	// contactBack is set if a silent contact had been heard by then.
	contactBack bool
	checks      int
	// replyAge is how many slots ago the probe was sent whose reply came last.
	replyAge meshtime.Slot
	// answered has bit i set if a probe that was sent i slots ago has had its reply, and brief if that slot was the second of a spell of under E/4.
	answered, brief uint32
}

// CheckDue returns a link to probe, when the time has come.
func (p *Presence) CheckDue() wire.Address {
	e, s := p.env, &p.spell
	if s.checks == len(checkPoints) || p.company&1 == 0 || p.line.dropped == 0 && (p.line.loss < suspectLoss || p.Cleanest()) || e.Congested() ||
		!p.reachedPart(checkPoints[s.checks]) {
		return wire.Address{}
	}
	s.checks++
	e.Due(e.Now + 1)
	return p.RandomLink()
}

// Answered notes that a probe sent at some moment has had its reply, and reports whether one as late already had.
func (p *Presence) Answered(sentAt time.Duration) (overtaken bool) {
	overtaken, p.spell.metAt = sentAt <= p.spell.provedAt, cmp.Or(p.spell.metAt, p.env.Now)
	p.spell.provedAt = max(p.spell.provedAt, sentAt)
	age := max(p.slot-p.env.Schedule.SlotAt(p.env.Clock.At(sentAt)), 0)
	p.spell.answered, p.seeking.replied = p.spell.answered|1<<age, p.seeking.replied|1<<age
	p.spell.replyAge = age
	p.noteReply(sentAt)
	return overtaken
}

// reviewSpell ends a slot. It notes whether a spell of two slots alone was provably short,
// and the same side came after. If most links are still silent, the winner may have come from a router behind the same cut.
func (p *Presence) reviewSpell() {
	s := &p.spell
	if p.company&0b1111 == 0b1001 && p.winnerOf(p.slot) == p.winnerOf(p.slot-3) && p.winnerOf(p.slot-1) != frozen && !p.fewProven() &&
		s.backAt != 0 && s.backAt-s.beforeAt < p.env.Schedule.Part(4) {
		s.brief |= 2
	}
	if p.company&1 != 0 {
		s.beforeAt = s.provedAt
	}
	s.checks, s.backAt = 0, 0
}

func (p *Presence) endedBriefSpell(slot meshtime.Slot) bool {
	return slot <= p.slot && p.spell.brief>>(p.slot-slot)&1 != 0
}
