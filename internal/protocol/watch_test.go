package protocol

import (
	"testing"
	"time"
)

func TestTimeoutsShrinkSoonAfterDelayUnlessAQueueRemains(t *testing.T) {
	const prompt = 40 * time.Millisecond
	for what, tc := range map[string]struct {
		receipt time.Duration // the round trip of a deposit in each pass
		shrinks bool
	}{
		"a calm network": {receipt: prompt, shrinks: true}, "a crowded host": {receipt: 5 * prompt},
	} {
		n, h := newTestNode(t, 100)
		wait := func(d time.Duration) {
			h.now += d
			n.advance(h.now)
		}
		reply := func(after time.Duration) {
			sent := n.stamp()
			wait(after)
			n.timeReply(sent)
		}
		reply(prompt)
		n.rtt.notePeak(testEpoch / 20)
		for end := n.now + 2*testEpoch; n.now < end; wait(testEpoch / 40) {
			reply(prompt)
			n.rtt.notePeak(tc.receipt)
		}
		if got := n.timeout(); (got < testEpoch/100) != tc.shrinks {
			t.Errorf("on %s the timeout is %v two epochs after a slow reply", what, got)
		}
	}
}
