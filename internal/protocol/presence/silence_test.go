package presence

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/coverage"
)

// verdictAfter judges a router that had the same evidence and another winner in two slots, in which it had so many clean links.
func verdictAfter(clean string, v evidence) Verdict {
	p, epoch := seen("666666" + clean + clean + "666666")
	p.spell.metAt = p.env.Clock.Instant(p.env.Schedule.SlotStart(p.slot - keptSlots))
	for i := 6; i < 8; i++ {
		slot := slotIn(p.slot, i)
		p.tags[slot%keptSlots], *p.evidenceOf(slot) = history("b")[0], v
	}
	own, measure := p.Testimony(epoch, false), history("aaaaaaaaaaaaaa")
	return Judge(&own, &measure, Hearing{})
}

func TestASilenceIsProofOnlyIfNoLineOutsideABlurWouldShowIt(t *testing.T) {
	for name, c := range map[string]struct {
		evidence
		want Verdict
	}{
		"a few asks that a full queue dropped": {evidence{asked: 16, calls: 12, probes: 4}, Doubt},
		"a search among strangers":             {evidence{asked: 100, probes: 100}, Doubt},
		"one reply in eight":                   {evidence{asked: 48, probes: 48, aimed: 24, replied: 6}, Doubt},
		"a blackout":                           {evidence{asked: 68, calls: 12, probes: 56, aimed: 40}, Out},
	} {
		if got := verdictAfter("0", c.evidence); got != c.want {
			t.Errorf("%s: the verdict is %d, want %d", name, got, c.want)
		}
	}
}

func TestARouterAloneMakesUpTheProofWithinTheSlotAndWithoutABurst(t *testing.T) {
	p, _ := seen("66666666666660")
	e := p.env
	start := e.Clock.Instant(e.Schedule.SlotStart(p.slot))
	p.spell.metAt = start - time.Minute
	for e.Now = start; e.Now < start+e.Schedule.SlotLength(); e.Now += time.Millisecond {
		before := e.Probes
		if p.Insist(func() { e.Probes++ }); e.Probes-before > 4 {
			t.Errorf("%d probes go out at once", e.Probes-before)
		}
	}
	if !p.provenSilent(p.slot) || e.Probes != coverage.SureAsks {
		t.Errorf("after %d probes the proof lacks %d", e.Probes, p.asksLacking(p.slot))
	}
}

func TestBehindAQueueARouterInsistsOnlyAfterASlotOfHearingNothing(t *testing.T) {
	for _, heard := range []bool{false, true} {
		p, _ := seen("66666666666600")
		p.swamped, p.evidenceOf(p.slot-1).heard = 1<<4, heard
		if p.awaitsAQueue() != heard {
			t.Errorf("with heard set to %v, it does not wait just then", heard)
		}
	}
}

func TestALongSilenceRenewsItsProofBeforeThatIsForgotten(t *testing.T) {
	p, _ := seen("00000000000000")
	*p.evidenceOf(p.slot - proofSlots - 1) = evidence{probes: coverage.SureAsks, aimed: coverage.SureAsks}
	if before, now := p.asksLacking(p.slot-1), p.asksLacking(p.slot); before != 0 || now != coverage.SureAsks {
		t.Errorf("the last slot lacks %d asks, and this one %d", before, now)
	}
}

// Two joiners are linked only with each other, and probe contacts behind NAT.
func TestProbesInVainMakeNoProofOfAWinnerThatIsNotInOffice(t *testing.T) {
	if got := verdictAfter("1", evidence{asked: 30, probes: 30}); got != Doubt {
		t.Errorf("the verdict is %d", got)
	}
}
