package submit

import (
	"testing"

	"tidepool.example/tidepool/internal/engine/overlay/overlaytest"
)

// A keeper's full queue drops all, while other replies keep the router's budget up.
func TestTriesThinOutWhileNoneIsAcknowledgedAndThenComeBack(t *testing.T) {
	s := newSeat(1, 3, 1)
	r := s.routers[0]
	triesOf := func(lost bool) (sent int) {
		s.Drop = func(from, _ *overlaytest.Router, _ []byte) bool {
			if from == r.Router {
				sent++
			}
			return lost && from == r.Router
		}
		r.Net.Refund(2 * tries)
		s.play()
		return sent
	}
	for outage := range 2 {
		var sent []int
		for range thinning {
			sent = append(sent, triesOf(true))
		}
		if sent[0] < tries-freeTries || sent[len(sent)-1] > freeTries+1 {
			t.Errorf("outage %d: the windows had %v tries", outage, sent)
		}
		for range thinning {
			if triesOf(false); r.heldIn != s.pass {
				t.Errorf("outage %d: a pass after it lacks the entry", outage)
			}
		}
	}
}
