package mixing_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// So many routers crash that they explain another's silence. Its mixer tells it that it is out, and crashes before any candidate shows that.
func TestASilenceThatAFallExplainsIsDoubtedThoughItsJudgeCrashes(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if err := judgeCrashes(t, 0, false); err != nil {
		t.Error(err)
	}
}

func TestASilenceIsDoubtedThoughItsJudgesFirstCopiesAreLostToo(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if err := judgeCrashes(t, hop, false); err != nil {
		t.Error(err)
	}
}

func TestASilenceIsDoubtedThoughAllOfItsJudgesCopiesAreLost(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if err := judgeCrashes(t, epoch, false); err != nil {
		t.Error(err)
	}
}

func TestASilenceIsDoubtedThoughItsJudgeCrashesBeforeItsCanvass(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	if err := judgeCrashes(t, epoch, true); err != nil {
		t.Error(err)
	}
}

// judgeCrashes loses the copies of the router's record that go out within some time of the first.
func judgeCrashes(t *testing.T, lostFor time.Duration, early bool) (wrong error) {
	const routers, crashed, crashAt, silentFor = 100, 40, end - epoch/2 + epoch/13, epoch/6 + epoch/60
	// The fall explains so many probes in vain. All that the router sends could prove it to be out.
	const explainedProbes = 16
	for seed := range uint64(3) {
		w := newWorld(setting{Seed: seed, Routers: routers, Turn: 2, Latency: 20 * time.Millisecond})
		w.runUntil(crashAt)
		silent := w.routers[crashed+slices.IndexFunc(w.routers[crashed:], func(r *router) bool { return r.mixer() == nil })]
		for _, r := range w.routers[:crashed] {
			r.kill()
		}
		running, judgeGoneAt := routers-crashed, end+epoch/25
		if early {
			judgeGoneAt, running = end, running-silent.crashLinks()
		}
		var judge *router
		copiedAt := never
		w.meddle = func(p packet) []time.Duration {
			if (p.from == silent || p.to == silent) && w.now < crashAt+silentFor {
				return nil
			}
			if p.from == silent {
				p.capUnanswered(explainedProbes)
			}
			if m, ok := wire.Decode(p.payload).(*wire.Doubt); ok && m.Silent && m.Copy && m.Record.Name == silent.id() {
				if copiedAt = min(copiedAt, w.now); w.now < copiedAt+lostFor {
					return nil
				}
			}
			if m, ok := wire.Decode(p.payload).(*wire.Receipt); ok && m.Out && p.to == silent && judge == nil {
				judge = p.from
				w.after(judgeGoneAt-w.now, judge.kill)
			}
			return []time.Duration{0}
		}
		if wrong = errors.Join(wrong, w.undercount(t, running)); judge == nil {
			t.Errorf("seed %d: nobody found the router out", seed)
		}
	}
	return wrong
}

// crashLinks leaves no link that could witness the router's silence, and so rightly keep it out. It returns how many were running.
func (r *router) crashLinks() (crashed int) {
	for link := range r.presence().Links {
		if peer := r.world.routerAt(link.Addr.AddrPort()); !peer.dead {
			peer.kill()
			crashed++
		}
	}
	return crashed
}

// capUnanswered rewrites a hand-in or an appeal.
func (p packet) capUnanswered(most uint8) {
	message := wire.Decode(p.payload)
	if m, ok := message.(*wire.HandIn); ok {
		m.Unanswered = min(m.Unanswered, most)
	} else if m, ok := message.(*wire.Doubt); ok && m.Appeal {
		m.Unanswered = min(m.Unanswered, most)
	} else {
		return
	}
	wire.Encode(message, func(payload []byte) { copy(p.payload, payload) })
}
