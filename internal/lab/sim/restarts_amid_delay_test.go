package sim

import "testing"

func TestRestartsAmidDelayEndWhole(t *testing.T) {
	t.Parallel()
	f := openBug{file: "testdata/restarts-amid-delay"}.load(t)
	for end := f.Seed + 4; f.Seed < end; f.Seed++ {
		report := simulate(t, f, NoSabotage, 1)
		if gravest, _ := report.Gravest(); report.Wrong > 0 {
			t.Errorf("seed %d: %v", f.Seed, gravest)
		}
		if last := report.Epochs[len(report.Epochs)-1]; last.Answered < f.Nodes {
			t.Errorf("seed %d: %d routers have the last answer", f.Seed, last.Answered)
		}
	}
}
