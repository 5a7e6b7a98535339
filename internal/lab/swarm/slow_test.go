package swarm

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
)

func queued(share, upToMs float64) scenario.File {
	f := scenario.File{Nodes: 1000, Network: realNetwork, Lines: realLines()}
	f.Lines.Queues[0] = scenario.QueueClass{Share: share, UpToMs: upToMs}
	return f
}

// A 130th of a minute is 461.5 ms.
func TestWhichLinesAreTooSlow(t *testing.T) {
	for name, c := range map[string]struct {
		file  scenario.File
		epoch time.Duration
		want  bool
	}{
		"a round trip of 460 ms":        {scenario.File{Network: scenario.Network{DelayMs: 205, JitterMs: 50}}, time.Minute, false},
		"a round trip of 462 ms":        {scenario.File{Network: scenario.Network{DelayMs: 206, JitterMs: 50}}, time.Minute, true},
		"queues that make it 457 ms":    {queued(0.31, 600), time.Minute, false},
		"queues that make it 469 ms":    {queued(0.32, 600), time.Minute, true},
		"the same, with a longer epoch": {queued(0.32, 600), 62 * time.Second, false},
		"many short queues":             {queued(0.6, 200), time.Minute, false},
	} {
		if tooSlow(c.file, c.epoch) != c.want {
			t.Errorf("%s: too slow is %v, with a round trip of %v", name, !c.want, meanRoundTrip(c.file))
		}
	}
}

func TestSlowLinesExcuseMissingAnswersButNoWrongOne(t *testing.T) {
	late, wrong := check.Finding{Kind: check.KindUnrecovered}, check.Finding{Kind: check.KindCoverage}
	for _, c := range []struct {
		findings []check.Finding
		epochs   []check.EpochGrade
		kind     check.Kind
	}{
		{[]check.Finding{late}, graded(0), check.KindUnrecovered},
		{nil, graded(0, 1, 1.5, 2, 2.5, 3, 3.5, 4, 4.5, 5, 5.5, 6, 6.5, 7), KindRefused},
		{nil, graded(1, 2.5, 3, 3.5, 4), KindSlowMinority},
		{[]check.Finding{late, wrong}, graded(0), check.KindCoverage},
	} {
		for share, slow := range map[float64]bool{0.31: false, 0.32: true} {
			f := queued(share, 600)
			f.Events = []scenario.Event{longCut}
			var result outcome
			result.Findings, result.Epochs = c.findings, c.epochs
			result.grade(f, time.Minute)
			s := Summary{Failures: map[check.Kind]*Failures{}}
			s.add(f, result)
			excused := slow && c.kind != check.KindCoverage
			if (s.Failures[c.kind] != nil) == excused || (s.Verdict() == nil) != excused || (s.TooSlow.Short == 1) != excused {
				t.Errorf("%s, on lines of which %v queue: %+v", c.kind, share, s)
			}
		}
	}
}
