package mixing_test

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

const scoredQuestions = `
fields.x = {type = 'number'}
fields.region = {type = 'category', values = ['north', 'south', 'west']}
models.guess = {type = 'naive_bayes', class = 'region', score = true, bins = {x = [10]}}
`

// South and west are alike. Without its own counts, each of their fast routers is taken for the other, so only the north is guessed right.
func TestAScoreIsThatOfEachRouterLeftOutInTurn(t *testing.T) {
	t.Parallel()
	type kind struct {
		region string
		x      float64
	}
	kinds := slices.Concat(
		slices.Repeat([]kind{{"north", 1}}, 14), slices.Repeat([]kind{{"south", 1}}, 2), slices.Repeat([]kind{{"west", 1}}, 2),
		slices.Repeat([]kind{{"south", 20}}, 6), slices.Repeat([]kind{{"west", 20}}, 6))
	const accuracy, baseline = 14.0 / 30, 14.0 / 30
	q, err := mesh.ParseQuestions([]byte(scoredQuestions))
	if err != nil {
		t.Fatal(err)
	}
	holds := func(n tidepool.Number, x float64) bool { return n.Served && n.Low <= x && x <= n.High }
	for seed := range 2 * *seedsPerCase {
		w := unstarted(setting{Seed: seed, Routers: len(kinds), Turn: 2, Latency: 40 * time.Millisecond})
		for i, r := range w.routers {
			r.region, r.x = kinds[i].region, kinds[i].x
			r.boot(func(cfg *protocol.Config) { cfg.Revisions = []*mesh.Revision{{Questions: q, Digest: 1}} })
		}
		w.later = 2
		if w.runUntil(end + 3*epoch/2); len(w.served) != len(kinds) {
			t.Errorf("seed %d: %d routers answered", seed, len(w.served))
		}
		for _, s := range w.served {
			score := tally.LayoutOf(q).Figures(s.Totals).Models["guess"].Score
			if !holds(score.Tested, float64(len(kinds))) || !holds(score.Accuracy, accuracy) || !holds(score.Baseline, baseline) || score.Better {
				t.Fatalf("seed %d: %v serves %+v", seed, s.by, score)
			}
		}
	}
}
