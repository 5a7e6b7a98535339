package swarm

import (
	"fmt"
	"math"

	"tidepool.example/tidepool/internal/lab/sim"
)

// What up to ten odd routers may cost the others: points of the answered share, and a share of age and of traffic.
const (
	oddShareCost = 0.01
	oddRise      = 0.10
)

// manyPairs is how many pairs of runs it takes for the tail of the age to be more than luck.
const manyPairs = 50

// OddCost sums up pairs of runs that differ only in their odd routers.
type OddCost struct {
	Pairs   int     `json:"pairs"`
	With    Figures `json:"with"`
	Without Figures `json:"without"`
}

// Figures holds sums over runs. They are whole numbers, so that the order of adding does not matter.
type Figures struct {
	IDs     int `json:"ids"`
	Refused int `json:"ids_refused"`
	// Eligible and Answered count nodes in the ids that were not refused.
	Eligible       int `json:"eligible"`
	Answered       int `json:"answered"`
	AgeP50Ms       int `json:"age_p50_ms"`
	AgeP99Ms       int `json:"age_p99_ms"`
	BytesPerAnswer int `json:"bytes_per_answer"`
}

func figuresOf(r sim.Report) Figures {
	f := Figures{IDs: len(r.Epochs), AgeP50Ms: int(1000 * r.AgeP50Seconds), AgeP99Ms: int(1000 * r.AgeP99Seconds), BytesPerAnswer: int(r.SentBytesPerAnswer)}
	for _, e := range r.Epochs {
		if 2*e.Answered < e.Eligible {
			f.Refused++
		} else {
			f.Eligible, f.Answered = f.Eligible+e.Eligible, f.Answered+e.Answered
		}
	}
	return f
}

func (f Figures) plus(g Figures) Figures {
	return Figures{
		f.IDs + g.IDs, f.Refused + g.Refused, f.Eligible + g.Eligible, f.Answered + g.Answered,
		f.AgeP50Ms + g.AgeP50Ms, f.AgeP99Ms + g.AgeP99Ms, f.BytesPerAnswer + g.BytesPerAnswer,
	}
}

func (c *OddCost) add(more OddCost) {
	*c = OddCost{c.Pairs + more.Pairs, c.With.plus(more.With), c.Without.plus(more.Without)}
}

func ratio(a, b int) float64 { return float64(a) / float64(max(b, 1)) }

func (c OddCost) String() string {
	with, without := c.With, c.Without
	return fmt.Sprintf("with odd routers, in %d pairs of runs: %d ids refused against %d, of %d; %.2f%% answered in the rest against %.2f%%; age x%.3f p50, x%.3f p99; traffic x%.3f",
		c.Pairs, with.Refused, without.Refused, with.IDs, 100*ratio(with.Answered, with.Eligible), 100*ratio(without.Answered, without.Eligible),
		ratio(with.AgeP50Ms, without.AgeP50Ms), ratio(with.AgeP99Ms, without.AgeP99Ms), ratio(with.BytesPerAnswer, without.BytesPerAnswer))
}

// excess is empty if the odd routers cost no more than they may. A whole id is refused by chance now and then, in either
// run of a pair, so the difference in those must exceed four standard deviations, and excuses a short run's age.
func (c OddCost) excess(p pace) string {
	with, without := c.With, c.Without
	lost := ratio(without.Answered, without.Eligible) - ratio(with.Answered, with.Eligible)
	if with.Eligible == 0 {
		lost = 0
	}
	refused := float64(with.Refused-without.Refused) - 4*math.Sqrt(p.idsPerHalf()*float64(with.Refused+without.Refused))
	rose := func(a, b int) bool { return ratio(a, b) >= 1+oddRise }
	if max(lost, 0)+max(refused, 0)/float64(max(with.IDs, 1)) >= oddShareCost || rose(with.BytesPerAnswer, without.BytesPerAnswer) ||
		(c.Pairs >= manyPairs || with.Refused <= without.Refused) && rose(with.AgeP50Ms, without.AgeP50Ms) ||
		c.Pairs >= manyPairs && rose(with.AgeP99Ms, without.AgeP99Ms) {
		return c.String()
	}
	return ""
}
