package mixing

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

func TestAFewHundredMixersOfALargeMeshGetEveryAttempt(t *testing.T) {
	if large, small := mostAttempts(8, 30_000), mostAttempts(8, 250); large != maxAttempts || small != usualAttempts {
		t.Errorf("%d attempts among 30,000 routers, and %d among 250", large, small)
	}
}

func TestAMixerGoesOnFromAHopelessSealByTheCountThatItClaims(t *testing.T) {
	questions, err := mesh.ParseQuestions([]byte(`fields.x.type = "number"`))
	if err != nil {
		t.Fatal(err)
	}
	layout := tally.LayoutOf(questions)
	one := layout.NewVector()
	one.AddEntry(layout.Entry(mesh.Record{}, time.Time{}))
	for routers, want := range map[float64]uint8{250: 3, 30_000: 5} {
		r := &rollCall{candidate: &wire.Candidate{Depth: 8}}
		if r.totals, err = layout.ParseCandidate(one.Candidate(1 / routers)); err != nil {
			t.Fatal(err)
		}
		r.Sketch.Add(seal.Boundless, 1)
		m := &Mixer{env: new(env.New(1, time.Minute, nil, 0)), attempt: 1}
		for m.mayGoOn(r) {
			m.attempt++
		}
		if m.attempt != want {
			t.Errorf("among %v routers it stops after %d attempts, want %d", routers, m.attempt, want)
		}
	}
}
