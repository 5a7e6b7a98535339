package protocol

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// A plain cut with evenly spaced departures, at random phases. Cases with three losses in three passes are left out.
func TestHealAtAnyPhase(t *testing.T) {
	for _, size := range []int{10, 20, 25} {
		for seed := range uint64(60) {
			w, r := newTown(t, 1, longEpoch), rand.New(rand.NewPCG(seed, 1))
			sides, due := w.found(60).split(size), []float64{r.Float64(), r.Float64()}
			var lost []string
			for p := -120; p < 0; p++ {
				for i, s := range sides {
					if due[i] += 0.0025 * float64(len(s)); due[i] >= 1 {
						due[i]--
						w.replace(s)
						lost = append(lost, fmt.Sprint(p, "/", i))
					}
				}
				w.pass(sides...)
			}
			s, labels := slices.Concat(sides...), ""
			for range 12 {
				labels += map[bool]string{true: "P", false: "w"}[w.pass(s)[0]]
			}
			if labels[2:] != "wwwwwwwwww" {
				t.Errorf("cut of %d, seed %d: %s after losses (pass/side) %v", size, seed, labels, lost[len(lost)-6:])
			}
		}
	}
}
