package presence

import (
	"math"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/coverage"
)

// A line that loses 30% fails twelve once in 3,000 times.
func TestAJoinersFirstAsksAreProofOnlyIfTheyAreAsManyAsAnyRouters(t *testing.T) {
	for asks, want := range map[uint8]Verdict{vainAsks: Doubt, coverage.SureAsks: Out} {
		p, epoch := seen(".0066666666666")
		p.spell.metAt, p.spell.contactBack = p.env.Clock.Instant(p.env.Schedule.SlotStart(slotIn(p.slot, 3))), true
		for i := range uint8(2) {
			slot := slotIn(p.slot, int(i+1))
			p.tags[slot%keptSlots], *p.evidenceOf(slot) = history("b")[0], evidence{asked: (i + 1) * asks / 2, probes: asks / 2, aimed: asks / 2}
		}
		own, measure := p.Testimony(epoch, false), history("aaaaaaaaaaaaaa")
		if got := Judge(&own, &measure, Hearing{}); got != want {
			t.Errorf("after %d asks the verdict is %d, want %d", asks, got, want)
		}
	}
}

// Only the aimed asks could have been answered. The worst line outside a blur fails those once in 80 times.
func TestAsksOfTheDeadAddNothingToAProof(t *testing.T) {
	const each = coverage.SureAsks / 2
	if verdictAfter("0", evidence{asked: each, probes: each, aimed: coverage.AimedAsks / 2}) == Out {
		t.Error("24 asks of the living pass for proof of a dead line")
	}
}

// That line fails twelve probes once in nine times, and loss alone can set the mark.
func TestAMarkedWinnerOutOfOfficeIsProofOnlyIfLinksHaveMissedManyBeats(t *testing.T) {
	for missed, want := range map[uint8]Verdict{sureMisses - 1: Doubt, sureMisses: Out} {
		p, epoch := seen("66666616666666")
		slot := slotIn(p.slot, 6)
		p.spell.metAt = p.env.Clock.Instant(p.env.Schedule.SlotStart(p.slot - keptSlots))
		p.tags[slot%keptSlots], *p.evidenceOf(slot) = history("b")[0]|oneWay, evidence{asked: vainAsks, probes: vainAsks, missed: missed}
		own, measure := p.Testimony(epoch, false), history("aaaaaaaaaaaaaa")
		if got := Judge(&own, &measure, Hearing{}); got != want {
			t.Errorf("after %d misses the verdict is %d, want %d", missed, got, want)
		}
	}
}

// Nearly all that a router can dial pause for three slots. It finds one that has not after a slot, and the rest still ignore it in the next.
func TestProbesThatGoOnFailingInCompanyTakeTheWeightOutOfASilence(t *testing.T) {
	for replied, want := range map[uint8]uint8{50: 30, 3: 3} {
		p, epoch := seen("66666606666666")
		p.Reachable = 30
		p.evidenceOf(slotIn(p.slot, 6)).probes = 80
		*p.evidenceOf(slotIn(p.slot, 2)) = evidence{probes: 100, replied: 100}
		*p.evidenceOf(slotIn(p.slot, 8)) = evidence{probes: 60, replied: replied}
		if got := p.Unanswered(epoch); got != want {
			t.Errorf("with %d replies to 60 later probes, the silence weighs %d, want %d", replied, got, want)
		}
	}
}

// A bound may fail once in a million epochs for the whole mesh, and each such line may need a proof in every one.
func TestAProofHoldsForAMeshOfManyBadLines(t *testing.T) {
	for _, lines := range []int{1, 10, 4_000_000} {
		p, _ := seen("66666666666660")
		e := p.env
		start := e.Clock.Instant(e.Schedule.SlotStart(p.slot))
		p.spell.metAt, e.Routers = start-time.Minute, lines
		for e.Now = start; e.Now < start+e.Schedule.SlotLength() && !p.provenSilent(p.slot); e.Now += time.Millisecond {
			p.Insist(func() { e.Probes++ })
		}
		if chance := float64(lines) * math.Pow(1-1.0/poorTrips, float64(e.Probes)); chance > 1e-6 || !p.provenSilent(p.slot) {
			t.Errorf("one of %d lines loses %d asks with a chance of %.1g; they are proof: %v", lines, e.Probes, chance, p.provenSilent(p.slot))
		}
	}
}
