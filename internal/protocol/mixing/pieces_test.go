package mixing_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// brokenSide is a side in which two routers have no link but to each other.
type brokenSide struct {
	*world
	pair, side []*router
}

// breakOff runs a mesh until a moment, and then chooses such a side.
func breakOff(s setting, at time.Duration, size int) brokenSide {
	b, links := brokenSide{world: newWorld(s)}, map[*router][]*router{}
	b.runUntil(at - schedule.SlotLength())
	b.delivered = func(p packet) {
		if m, ok := wire.Decode(p.payload).(*wire.Beat); ok && !m.Bye {
			links[p.to] = append(links[p.to], p.from)
		}
	}
	b.runUntil(at)
	first := b.routers[s.Routers-1]
	b.pair, b.delivered = []*router{first, links[first][len(links[first])-1]}, nil
	b.side = slices.Clone(b.pair)
	for _, r := range slices.Backward(b.routers) {
		if len(b.side) < size && !slices.Contains(links[b.pair[0]], r) && !slices.Contains(links[b.pair[1]], r) {
			b.side = append(b.side, r)
		}
	}
	return b
}

func (p packet) crosses(group []*router) bool {
	return slices.Contains(group, p.from) != slices.Contains(group, p.to)
}

// starve leaves a router behind a queue with only the budget that is kept for floods and passes.
func (r *router) starve() {
	e := (*env.Env)(reflect.ValueOf(r.node).Elem().FieldByName("env").Addr().UnsafePointer())
	*(*time.Duration)(reflect.ValueOf(e).Elem().FieldByName("paidUntil").Addr().UnsafePointer()) = e.Now + 5*epoch + epoch/2
	e.Lag = max(e.Lag, epoch/100)
}

// countWithALatePair cuts a side off five slots before a history begins. No probe passes between the pair and the rest of it for some slots,
// and if they are starved their searches have no budget meanwhile, as when retries go first. It says whether the side answered, and whether it then left the pair out.
func countWithALatePair(routers, size, slots int, starved bool) (answered bool, err error) {
	const laterEnd, slot = end + 3*epoch/2, epoch / 12
	const cutAt = laterEnd - (wire.HistorySlots+5)*slot + slot/2
	b := breakOff(setting{Seed: 51100, Routers: routers, Turn: 8, Latency: 20 * time.Millisecond}, cutAt, size)
	b.later = 3
	b.meddle = func(p packet) []time.Duration {
		if p.crosses(b.side) || p.crosses(b.pair) && p.kind() == wire.KindProbe && b.now < cutAt+time.Duration(slots)*slot {
			return nil
		}
		return []time.Duration{0}
	}
	b.stepped = func(r *router) {
		if starved && slices.Contains(b.pair, r) && b.now < cutAt+time.Duration(slots)*slot {
			r.starve()
		}
	}
	b.runUntil(laterEnd + epoch/3)
	for _, s := range b.served {
		if !slices.Contains(b.side, s.by) {
			continue
		}
		if count := tally.LayoutOf(s.Revision.Questions).Count(s.Totals); count.High < float64(size) {
			return true, fmt.Errorf("%v counts %v of %d", s.by, count, size)
		}
		answered = true
	}
	return answered, nil
}

func TestAMinorityDoubtsAPairThatFindsItLate(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, c := range []struct{ routers, size int }{{660, 66}, {100, 35}} {
		if _, err := countWithALatePair(c.routers, c.size, 9, false); err != nil {
			t.Errorf("among %d: %v", c.routers, err)
		}
	}
}

func TestAMinorityCountsAPairThatFindsItSoon(t *testing.T) {
	t.Parallel()
	if answered, err := countWithALatePair(100, 35, 2, false); !answered || err != nil {
		t.Errorf("answered: %v, with error %v", answered, err)
	}
}

// A pair that has searched to the end, and in vain, sees just what it would if it were cut off. So do the rest.
func TestAMajorityDoubtsAPairWhoseSearchWasHeldUp(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for slots := 6; slots <= 9; slots++ {
		if _, err := countWithALatePair(100, 70, slots, true); err != nil {
			t.Errorf("after %d slots: %v", slots, err)
		}
	}
}
