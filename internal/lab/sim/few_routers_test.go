package sim

import "testing"

// These faults are too rare for the seeds of TestCase.
func TestHowOftenAFewRoutersCountWrongly(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		file             string
		seeds, mostWrong int
		leastAnswered    float64
	}{
		{"testdata/pair-founded-amid-blackouts", 2000, 0, 0.35},
		{"testdata/only-dead-contacts", 200, 0, 0.85},
		{"testdata/nearly-all-packets-lost", 100, 0, 0},
		{"testdata/pair-loses-nearly-all-packets", 100, 0, 0},
		{"testdata/few-lose-nearly-all-packets", 100, 0, 0},
	} {
		f := openBug{file: c.file}.load(t)
		t.Run(f.Name, func(t *testing.T) {
			t.Parallel()
			var wrong []uint64
			answered := 0.0
			for range c.seeds {
				report := simulate(t, f, NoSabotage, 1)
				if answered += report.AnsweredShare / float64(c.seeds); report.Wrong > 0 {
					wrong = append(wrong, f.Seed)
				}
				f.Seed++
			}
			if len(wrong) > c.mostWrong || answered < c.leastAnswered {
				t.Errorf("seeds %v are wrong, and the answered share is %.3f", wrong, answered)
			}
		})
	}
}
