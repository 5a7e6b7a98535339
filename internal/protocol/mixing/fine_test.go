package mixing_test

import "testing"

// cancelling makes the outlier's value such that the mesh has this mean.
func cancelling(h history, mean float64) history {
	h.Excess = 0
	for _, r := range newWorld(h.setting).routers {
		h.Excess += mean - r.x
	}
	return h
}

func TestAMeanNearZeroIsServed(t *testing.T) {
	t.Parallel()
	for _, mean := range []float64{0.01, -1e-4} {
		for seed := range *seedsPerCase {
			h := cancelling(hardCase{}.on(seed), mean)
			if o := mustBeRight(t, h); o.complete < h.Routers {
				t.Errorf("seed %d: %d of %d routers serve a mean of %v", seed, o.complete, h.Routers, mean)
			}
		}
	}
}
