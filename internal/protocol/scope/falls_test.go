package scope

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAFallIsLabeledHoweverTwoIDsShareIt(t *testing.T) {
	for size, lost := range map[uint32]uint32{100: 3, 1000: 20} {
		for early := range lost + 1 {
			if err := labeled(play(settled(size), whole(size-early), whole(size-lost).repeat(hour)), true); err != nil {
				t.Errorf("after a first loss of %d: %v", early, err)
			}
		}
	}
}

// Three routers may have gone within one epoch all the same. Nothing tells that from a slower loss, which must not be labeled.
func TestAFallIsBetweenAnswers(t *testing.T) {
	if err := labeled(play(settled(100), whole(99), whole(98), whole(97)), false); err != nil {
		t.Error(err)
	}
	if err := labeled(play(settled(100), whole(98).after(1), whole(97)), false); err != nil {
		t.Error("with the first id refused:", err)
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

func labeled(m Memory, want bool) error {
	if m.Label().Partition != want {
		return fmt.Errorf("%d routers say %+v", m.Count, m.Label())
	}
	return nil
}
