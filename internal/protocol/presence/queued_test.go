package presence

import "testing"

func TestAFewRepliesBehindAQueueProveNoPoorLine(t *testing.T) {
	for _, c := range []struct {
		replied      uint8
		queued, vain bool
	}{{4, false, true}, {4, true, false}, {0, true, true}} {
		if v := (evidence{asked: 40, probes: 33, replied: c.replied, queued: c.queued}); v.inVain() != c.vain {
			t.Errorf("%+v: in vain is %v", c, v.inVain())
		}
	}
}
