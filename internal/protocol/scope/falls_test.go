package scope

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAFallThatStraddlesEpochsIsLabeled(t *testing.T) {
	for early := range uint32(21) {
		for middle := range 21 - early {
			if err := labeled(play(settled(1000), whole(1000-early), whole(1000-early-middle), whole(980)), true); err != nil {
				t.Errorf("after losses of %d and %d: %v", early, middle, err)
			}
		}
	}
}

func TestEachOfManyFallsEndsAfterItsOwnDay(t *testing.T) {
	const length = 20 * time.Minute
	for seed := range uint64(300) {
		r, falls := rand.New(rand.NewPCG(seed, 0)), 5+int(seed%10)
		strict, lax := model{length: length}, model{length: length, lax: true}
		m, c := Memory{}, Census{Epoch: first, Count: 1000}
		hold := func(ids int) {
			for range ids {
				c.Epoch++
				m = Next(m, c, length)
				c.Ledger = c.Ledger.After(m)
				if must, may, says := strict.partition(c), lax.partition(c), m.Label().Partition; must && !says || !may && says {
					t.Fatalf("seed %d, %+v: required %v, allowed %v, memory %+v", seed, c, must, may, m)
				}
			}
		}
		for range falls {
			hold(3 + r.IntN(8))
			c.Count -= 30
		}
		hold(3)
		c.Count += 30 * r.Uint32N(uint32(falls))
		hold(160)
	}
}
