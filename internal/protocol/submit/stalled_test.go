package submit

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestAStalledRouterGivesADoubtOnlyIfItHasNoFullFamily(t *testing.T) {
	for _, stray := range []bool{false, true} {
		r := newRouter(0)
		r.Env.NoteStall(r.Env.Now-epochLength/5, epochLength/45)
		if r.answers = always; stray {
			r.Client = New(r.Env, overlay{r}, epoch, &Client{})
			r.Start(submission)
		}
		r.run(epochLength / 5)
		r.OnCanvass(peer(20).Addr)
		if to := recipients(r.sent, func(m *wire.Doubt) bool { return !m.Withdrawn }); len(to) > 0 != stray {
			t.Errorf("without a family: %v, and its doubt went to %v", stray, to)
		}
	}
}
