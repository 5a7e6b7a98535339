package presence

import (
	"errors"
	"testing"

	"tidepool.example/tidepool/internal/protocol/coverage"
	"tidepool.example/tidepool/internal/testenv"
)

// A line that loses 30% fails so many once in 3,000 times.
func TestOpenAJoinersFirstTwelveAsksAreNoProof(t *testing.T) {
	p, epoch := seen(".0066666666666")
	p.spell.metAt, p.spell.contactBack = p.env.Clock.Instant(p.env.Schedule.SlotStart(slotIn(p.slot, 3))), true
	for i := 1; i < 3; i++ {
		slot := slotIn(p.slot, i)
		p.tags[slot%keptSlots], *p.evidenceOf(slot) = history("b")[0], evidence{asked: uint8(i * vainAsks / 2), probes: vainAsks / 2}
	}
	var failure error
	if own, measure := p.Testimony(epoch, false), history("aaaaaaaaaaaaaa"); Judge(&own, &measure, Hearing{}) == Out {
		failure = errors.New("they pass for proof of a dead line")
	}
	testenv.KnownBug(t, 1540, failure)
}

// Only the aimed asks could have been answered. The worst line outside a blur fails those once in 80 times.
func TestOpenAsksOfTheDeadAddNothingToAProof(t *testing.T) {
	const each = coverage.SureAsks / 2
	var failure error
	if verdictAfter("0", evidence{asked: each, probes: each, aimed: coverage.AimedAsks / 2}) == Out {
		failure = errors.New("24 asks of the living pass for proof of a dead line")
	}
	testenv.KnownBug(t, 1541, failure)
}
