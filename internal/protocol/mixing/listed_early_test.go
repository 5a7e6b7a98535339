package mixing_test

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

func TestListedDoubtsDoNotStakeTheAnswerOnTheLastAttempt(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	h := neverHandsIn(0, 1)
	third := step{By: anyone, Sends: wire.KindCandidate, Attempt: 3}
	h.Faults = append(h.Faults, third.drop(anyone, anyone, only(wire.KindConsent), epoch))
	if o := mustBeRight(t, h); o.complete < h.Routers-1 {
		t.Errorf("%d of %d routers have an answer", o.complete, h.Routers)
	}
}
