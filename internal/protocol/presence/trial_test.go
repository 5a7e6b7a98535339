package presence

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestARouterThatStraysOnAVeryPoorLineProvesThatInCompany(t *testing.T) {
	const never = 1000
	for name, c := range map[string]struct {
		clean      string
		loss       float32
		replyEvery int
		want       Verdict
		mostProbes int
	}{
		"no reply":                   {"66666600666661", 0.5, never, Out, 80},
		"a line that loses 85%":      {"66666600666661", 0.5, 44, Out, 116},
		"too many replies for proof": {"66666600666661", 0.5, 18, Doubt, mostTrialAsks},
		"the worst outside a blur":   {"66666600666661", 0.5, 6, Doubt, 6},
		"a line that has been clean": {"66666600666661", 0, never, Doubt, 0},
		"it has not strayed":         {"66666666666661", 0.5, never, In, 0},
	} {
		p, epoch := seen(c.clean)
		for i, links := range c.clean {
			if links == '0' {
				p.tags[slotIn(p.slot, i)%keptSlots] = history("b")[0]
			}
		}
		e := p.env
		start := e.Clock.Instant(e.Schedule.SlotStart(p.slot))
		p.Size, p.spell.metAt, p.line.loss = 3000, start-time.Minute, c.loss
		for e.Now = start; e.Now < start+e.Schedule.SlotLength(); e.Now += time.Millisecond {
			p.TryLine(func() wire.Address { return wire.Address{} }, func(wire.Address) {
				if e.Probes++; e.Probes%c.replyEvery == 0 {
					p.Answered(e.Now)
				}
			})
		}
		own, measure := p.Testimony(epoch, false), history("aaaaaaaaaaaaaa")
		if got := Judge(&own, &measure, Hearing{}); got != c.want || e.Probes > c.mostProbes {
			t.Errorf("%s: after %d probes the verdict is %d, want %d", name, e.Probes, got, c.want)
		}
	}
}

func TestATrialLeavesInARouterThatIsInWithoutIt(t *testing.T) {
	p, epoch := seen("66666606666661")
	p.tags[slotIn(p.slot, 6)%keptSlots], p.evidenceOf(p.slot).tried = history("b")[0], mostTrialAsks
	own, measure := p.Testimony(epoch, true), history("aaaaaaaaaaaaaa")
	p.addTrials(epoch, &own, &measure)
	if got := Judge(&own, &measure, Hearing{}); got != In || !p.provenPoor(p.slot) {
		t.Errorf("the verdict is %d, and the proof %v", got, p.provenPoor(p.slot))
	}
}

func TestALineIsSuspectedOnceASlotsProbesWereInVain(t *testing.T) {
	for name, c := range map[string]struct {
		before evidence
		faulty bool
		want   bool
	}{
		"sudden loss":       {evidence{asked: 40, probes: 40, replied: 1, heard: true}, false, true},
		"a search":          {evidence{asked: 40, probes: 40, replied: 10, heard: true}, false, false},
		"a queue":           {evidence{asked: 40, probes: 40, heard: true, queued: true}, false, false},
		"loss on all lines": {evidence{asked: 40, probes: 40, replied: 1, heard: true}, true, false},
	} {
		p, _ := seen("66666666666611")
		p.spell.metAt = p.env.Clock.Instant(p.env.Schedule.SlotStart(p.slot - keptSlots))
		p.links, *p.evidenceOf(p.slot - 1) = []link{{faulty: c.faulty}, {faulty: c.faulty}}, c.before
		if p.suspectsItsLine() != c.want {
			t.Errorf("%s: it is the opposite", name)
		}
	}
}
