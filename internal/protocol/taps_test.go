package protocol

import (
	"testing"
	"time"
)

func TestSilencesAddUpUnlessLateRepliesExplainThem(t *testing.T) {
	const cut = testEpoch / 10
	for what, tc := range map[string]struct {
		cuts       int
		late, want bool
	}{
		"two cuts": {cuts: 2}, "three cuts": {cuts: 3, want: true}, "three spells of delay": {cuts: 3, late: true},
	} {
		n, _ := newTestNode(t, 100)
		n.size = 2 * smallMesh
		peer := n.addLink(origin{101, addressOf(testAddr(1))}).addr
		e := n.pass.epoch + 3
		var unanswered []stamp
		for into := time.Duration(0); into < testEpoch; into += n.tapGap() {
			n.now = n.epochStart(e) + into
			n.logPing(peer)
			if period := int(into / cut); period%2 == 1 && period < 2*tc.cuts {
				unanswered = append(unanswered, n.stamp())
			} else {
				n.logReply(n.stamp())
			}
		}
		if tc.late {
			for _, sent := range unanswered {
				n.logReply(sent)
			}
		}
		if got := n.silenced(e); got != tc.want {
			t.Errorf("after %s of E/10, silenced is %v", what, got)
		}
	}
}
