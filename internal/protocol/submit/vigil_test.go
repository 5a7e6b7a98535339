package submit

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func anyMessage(wire.Message) bool { return true }

// heldByThree is a router whose mixer has said that the last two executors lag.
func heldByThree() *router {
	r := newRouter(0)
	r.OnInvitation(mixer, &wire.Invitation{})
	r.run(r.Env.Hop())
	r.OnReceipt(mixer, &wire.Receipt{Held: true, Lagging: 0b1100})
	return r
}

func TestAVigilEndsWithAFourthHolderOrTheResult(t *testing.T) {
	for name, end := range map[string]func(*router){
		"the fourth's receipt": func(r *router) { r.OnReceipt(peer(13), &wire.Receipt{Held: true, Member: 3}) },
		"the mixer's word":     func(r *router) { r.OnReceipt(mixer, &wire.Receipt{Held: true}) },
		"the result":           func(r *router) { r.Served() },
	} {
		r := heldByThree()
		if to := recipients(r.run(r.Env.Hop()), isRecord); !slices.Equal(to, executors[2:]) {
			t.Errorf("the record has gone to %v", to)
		}
		end(r)
		if to := recipients(r.run(5*time.Second), anyMessage); len(to) > 0 {
			t.Errorf("after %s, packets have gone to %v", name, to)
		}
	}
}

func TestSilentHoldersCauseADoubtUntilOneAnswers(t *testing.T) {
	r := heldByThree()
	if len(recipients(r.run((forsakenAfter*vigilHops+1)*r.Env.Hop()), func(m *wire.Doubt) bool { return !m.Silent && !m.Withdrawn })) == 0 {
		t.Fatal("no doubt was given")
	}
	r.OnReceipt(peer(11), &wire.Receipt{Held: true, Member: 1})
	if len(recipients(r.run(r.Env.Hop()), isWithdrawal)) == 0 {
		t.Error("it was not withdrawn")
	}
	if len(recipients(r.run(5*time.Second), func(m *wire.Doubt) bool { return m.Judged })) == 0 {
		t.Error("a second silence gave no doubt that outlasts the withdrawal")
	}
}
