package label_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/label"
)

// troubled is what the routers of three sides, some of them just booted, would tell one pass.
func troubled(t testing.TB) (m *mesh, parts [][]byte) {
	m = settled(t, 30)
	m.cut(0, 5, 1)
	m.run(3)
	m.cut(5, 14, 2)
	m.crash(14, 17)
	m.missed = 0.3
	m.run(epoch)
	m.start(14, 17)
	m.sayGoodbye(m.routers[21], m.id()+1)
	m.sayGoodbye(m.routers[6], m.id()+1)
	m.acceptLosses(0)
	m.acceptLosses(20)
	for _, r := range m.routers {
		var n label.News
		r.process.Offer(m.id()+1, &n)
		parts = append(parts, n.Append(nil), r.process.Report(m.monotonic(), m.id()+1, label.Counted, false))
	}
	return m, parts
}

func TestNewsIsTheSameInAnyOrder(t *testing.T) {
	m, parts := troubled(t)
	var first []byte
	for range 50 {
		pool := append([][]byte(nil), parts...)
		for len(pool) > 1 {
			m.rng.Shuffle(len(pool), func(i, j int) { pool[i], pool[j] = pool[j], pool[i] })
			var n label.News
			m.must(n.Add(pool[0]))
			m.must(n.Add(pool[1]))
			pool = append(pool[2:], n.Append(nil))
		}
		if first == nil {
			first = pool[0]
		} else if !bytes.Equal(first, pool[0]) {
			t.Fatalf("got %x and %x", first, pool[0])
		}
	}
}

func TestAKeeperFromASmallerSideLabelsNoWholeOne(t *testing.T) {
	m := settled(t, 100)
	m.cut(0, 1, 1)
	m.run(3 * epoch)
	stray, keeper := m.routers[0].process, m.routers[1].process
	m.crash(1, 100) // as if the larger side had refused
	m.run(epoch)

	c := label.Census{Epoch: m.id() + 1, Sure: 99}
	var news label.News
	keeper.Offer(c.Epoch, &news)
	if got, _ := stray.Hear(m.monotonic(), c, stray.Decide(&news, c), label.Out); got.Partition {
		t.Errorf("got %+v", got)
	}
}

func TestAKeeperFromASideWithLaterDatesHidesNoFall(t *testing.T) {
	m, ahead := settled(t, 20), newMesh(t, 1, 2)
	ahead.clock = 1000 * hour
	ahead.run(2 * epoch)

	c, keeper := label.Census{Epoch: m.id() + 1, Sure: 15}, m.routers[0].process
	var news label.News
	ahead.routers[0].process.Offer(c.Epoch, &news)
	if got, _ := keeper.Hear(m.monotonic(), c, keeper.Decide(&news, c), label.Counted); !got.Partition {
		t.Errorf("got %+v", got)
	}
}

// lone has one router keep a side of any size.
type lone struct {
	*label.Router

	steps int64
}

func newLone() *lone { return &lone{Router: label.New(schedule, label.Saved{}, 1, 1)} }

func (l *lone) count(sure, doubted uint32) (got label.Label, verdict []byte) {
	l.steps++
	now, c := time.Duration(l.steps)*schedule.Step, label.Census{Epoch: firstID + l.steps, Sure: sure, Doubted: doubted}
	verdict = l.Decide(new(label.News), c)
	got, _ = l.Hear(now, c, verdict, label.Counted)
	return got, verdict
}

func TestALargeSideTellsASlowLossFromAFall(t *testing.T) {
	const routers = 4_000_000
	rng := rand.New(rand.NewPCG(1, 1))
	for share, fall := range map[float64]bool{0.01: false, 0.02: true} {
		for range 100 {
			l, count := newLone(), uint32(routers)
			for range 2 * epoch {
				count += rng.Uint32N(4001) - 2000
				l.count(count, 0)
			}
			var got label.Label
			for i := range epoch {
				got, _ = l.count(count-uint32(float64(count)*share*float64(i+1)/epoch)-1, 0)
			}
			if got.Partition != fall {
				t.Fatalf("a loss of %v in an epoch gives %+v", share, got)
			}
		}
	}
}

func TestDoubtsBeginNoLabelAndEndNone(t *testing.T) {
	l := newLone()
	for i, c := range []struct {
		sure, doubted uint32
		partition     bool
	}{{1000, 0, false}, {960, 40, false}, {1000, 0, false}, {970, 0, true}, {970, 30, true}, {1000, 0, false}} {
		if got, _ := l.count(c.sure, c.doubted); got.Partition != c.partition {
			t.Errorf("answer %d says %+v", i, got)
		}
	}
}

func BenchmarkDecideAndHear(b *testing.B) {
	for name, routers := range map[string]uint32{"10": 10, "4000000": 4_000_000} {
		b.Run(name, func(b *testing.B) {
			for l := newLone(); b.Loop(); {
				l.count(routers, 0)
			}
		})
	}
}

func BenchmarkMergeOfThreeSides(b *testing.B) {
	m, parts := troubled(b)
	for b.Loop() {
		var n label.News
		for _, part := range parts {
			m.must(n.Add(part))
		}
	}
}
