package swarm

import (
	"fmt"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// tripsPerEpoch is the least number of round trips that docs/promises.md assumes an epoch to last.
const tripsPerEpoch = 130

// meanRoundTrip is that of a scenario's network and lines, its faults aside. It takes two paths, and passes the queues of both ends twice.
func meanRoundTrip(f scenario.File) time.Duration {
	ms := 2 * (f.Network.DelayMs + f.Network.JitterMs/2)
	for _, q := range f.Lines.Queues {
		ms += 4 * q.Share * q.UpToMs / 2
	}
	return time.Duration(ms * float64(time.Millisecond))
}

// tooSlow reports whether a scenario's lines are outside that assumption. Its answers must be right all the same, but may be few.
func tooSlow(f scenario.File, epoch time.Duration) bool {
	return meanRoundTrip(f) > epoch/tripsPerEpoch
}

// TooSlow sums up the scenarios whose lines are too slow for their epoch.
type TooSlow struct {
	Scenarios int `json:"scenarios"`
	// Short counts those that would have failed for a slow recovery, a slow minority or refusals.
	Short         int      `json:"short_of_answers"`
	Refusals      Refusals `json:"refusals"`
	AnsweredShare float64  `json:"answered_share"`

	eligible, answered int
}

func (t *TooSlow) add(result outcome) {
	if t.Scenarios++; result.short {
		t.Short++
	}
	t.Refusals.add(result.refusals)
	for _, epoch := range result.Epochs {
		t.eligible += epoch.Eligible
		t.answered += epoch.Answered
	}
	t.AnsweredShare = ratio(t.answered, t.eligible)
}

func (t TooSlow) String() string {
	return fmt.Sprintf("too slow, with under %d round trips to an epoch: %d scenarios, of which %d were short of answers; %.1f%% answered, %d of %d ids refused for no fault",
		tripsPerEpoch, t.Scenarios, t.Short, 100*t.AnsweredShare, t.Refusals.Unexplained, t.Refusals.IDs)
}
