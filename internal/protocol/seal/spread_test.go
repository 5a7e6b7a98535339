package seal

import (
	"math"
	"math/bits"
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// The model of a term's spread. Time is in rounds: each mixer begins one swap in a round, and a packet takes one.
const (
	modelLoss = 0.1
	// A holder passes the term on by its own ask, or by its reply to another's, which needs two packets to arrive.
	pushRate, pullRate = 1 - modelLoss, (1 - modelLoss) * (1 - modelLoss)
	ticksPerRound      = 8
)

// fewHolders bounds the chance that a term has under f holders after some rounds, if its reporter began by sending it to some witnesses.
// While they are few the holders are a branching process. With g its generating function, P(F < f) ≤ g(s) / s^f for any s below 1.
func fewHolders(f float64, rounds, witnesses int) float64 {
	least, end := 1.0, rounds*ticksPerRound
	for theta := 2.0; theta > 1e-4; theta /= math.Sqrt2 {
		// g[t] is for one holder t ticks after it got the term, and sum[t] the integral of g - 1 up to then.
		g, sum := make([]float64, end+1), make([]float64, end+2)
		for t := range g {
			g[t] = math.Exp(-theta + (pushRate+pullRate)*sum[max(t-ticksPerRound, 0)])
			sum[t+1] = sum[t] + (g[t]-1)/ticksPerRound
		}
		witness := modelLoss + (1-modelLoss)*g[end-ticksPerRound]
		least = min(least, math.Exp(math.Log(g[end])+float64(witnesses)*math.Log(witness)+theta*f))
	}
	return least
}

// oneMisses is the chance that a given mixer lacks the term after its swaps, if a share of all held it after some rounds.
// So many follow their mean. The mixer is taken to lose no packet, so that it is done as early as any.
func oneMisses(share float64, rounds, swaps int) float64 {
	lacking := make([]float64, (swaps+1)*ticksPerRound+1)
	for t := range lacking {
		switch from := rounds * ticksPerRound; {
		case t < from:
			lacking[t] = 1
		case t == from:
			lacking[t] = 1 - share
		default:
			lacking[t] = lacking[t-1] * math.Exp(-(pushRate+pullRate)*(1-lacking[t-1-ticksPerRound])/ticksPerRound)
		}
	}
	chance := 1.0
	for round := 1; round <= swaps; round++ {
		theirs := lacking[round*ticksPerRound]
		notAsked := math.Exp(-pushRate * (1 - lacking[(round-1)*ticksPerRound]))
		chance *= theirs * notAsked
	}
	return chance
}

// anyMisses bounds the chance that any mixer trusts a sketch without the term: either it starts slowly, or it does not and is missed all the same.
func anyMisses(mixers float64, swaps, witnesses int) float64 {
	least := 1.0
	for rounds := 2; rounds < swaps; rounds++ {
		for f := 2.0; f <= mixers/16; f *= 1.2 {
			least = min(least, fewHolders(f, rounds, witnesses)+mixers*oneMisses(f/mixers, rounds, swaps))
		}
	}
	return least
}

// The sketch's own margin takes 7.7 in ten million an epoch. That leaves 2.3 for the spread, in five attempts.
func TestATermMissesAMixerInUnderOneEpochInAMillion(t *testing.T) {
	const allowed, manyTerms = 2.3e-7 / 5, 1000
	for _, mixers := range []uint{255, 1023, 8191, 60_000, 65_535, 1<<22 - 1} {
		swaps := NewTimetable(0, 0, uint8(bits.Len(mixers))).Swaps
		// Terms from Final are infinite, so any one of them is enough.
		final := anyMisses(float64(mixers), swaps, Witnesses)
		// Earlier ones must all arrive. They have two more swaps for each hop before Final, and those up to Close start at four executors.
		forfeit := manyTerms * anyMisses(float64(mixers), swaps+7, Witnesses)
		closing := manyTerms * anyMisses(float64(mixers), swaps+11, wire.MaxExecutors)
		t.Logf("%d mixers, %d swaps: %.2g for the terms from Final, %.2g from Forfeit, %.2g from Close", mixers, swaps, final, forfeit, closing)
		if chance := final + forfeit + closing; chance > allowed {
			t.Errorf("with %d swaps, a term misses one of %d mixers with a chance of %.2g", swaps, mixers, chance)
		}
	}
}
