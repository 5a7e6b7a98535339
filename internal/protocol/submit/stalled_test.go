package submit

import (
	"testing"
	"time"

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

func TestARouterThatSleptThroughItsSearchLooksForAMixerBeforeItGivesADoubt(t *testing.T) {
	isDoubt := func(m *wire.Doubt) bool { return !m.Withdrawn }
	for _, granted := range []bool{true, false} {
		r := newRouter(time.Second)
		r.Client, r.answers = New(r.Env, overlay{r}, epoch, &Client{}), always
		r.Hints.Nearest = mixer.Addr
		r.Env.Now += epochLength / 12
		r.Env.NoteStall(r.Env.Now, epochLength/6)
		r.Start(submission)
		first := r.run(time.Second)
		if to := recipients(first, isDoubt); len(to) > 0 {
			t.Errorf("on waking, its doubt went to %v", to)
		}
		if len(recipients(first, func(m *wire.Reserve) bool { return m.Doubted })) == 0 {
			t.Error("it did not ask for a late grant")
		}
		if granted {
			r.OnReservation(mixer, &wire.Reservation{Granted: true, Executors: executors})
		}
		if to := recipients(r.run(epochLength/20), isDoubt); len(to) > 0 == granted {
			t.Errorf("granted: %v, and its doubt went to %v", granted, to)
		}
	}
}
