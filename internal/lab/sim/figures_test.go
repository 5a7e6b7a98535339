package sim

import (
	"testing"
	"time"
)

func TestACalmMeshServesItsPercentiles(t *testing.T) {
	t.Parallel()
	f := load(t, "loss-none")
	f.Nodes, f.Figures = 40, true
	const seeds = 8
	var full float64
	for r := range reportsOf(t, f, time.Minute, seeds) {
		if full += r.FullShare / seeds; r.Unsound() {
			t.Errorf("seed %d: %v %v", r.Seed, r.Findings, r.Overlooked)
		}
	}
	if t.Log(full); full < 0.9 {
		t.Errorf("%.2f of the answers have every percentile, variance and model count", full)
	}
}
