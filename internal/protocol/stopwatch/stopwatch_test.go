package stopwatch

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

const epoch = time.Minute

// router has an uptime that a test can hold still.
type router struct {
	*Watch
	peer          wire.Peer
	uptime, began time.Duration
	side          int
	off           bool
}

type testMesh struct {
	*rand.Rand
	now     time.Duration
	routers []*router
}

func newMesh(seed uint64, size int) *testMesh {
	m := &testMesh{Rand: rand.New(rand.NewPCG(seed, 0))}
	for i := range size {
		m.routers = append(m.routers, &router{peer: wire.Peer{Addr: wire.Address{Port: uint16(i + 1)}}})
	}
	return m.boot(m.routers...)
}

func (m *testMesh) boot(routers ...*router) *testMesh {
	for _, r := range routers {
		r.peer.ID = wire.NodeID(m.Uint64())
		r.Watch, r.uptime, r.began, r.off = New(r.peer.ID, epoch), 0, 0, false
	}
	return m
}

func (m *testMesh) restart(r *router) {
	saved, began := r.Saved(r.uptime, r.began), r.began+r.uptime
	m.boot(r)
	r.began = began
	r.Resume(saved, began)
}

// run has each router probe two peers in each epoch. One reply in ten is slow, on either way.
func (m *testMesh) run(epochs int) *testMesh {
	for range 2 * epochs {
		m.now += epoch / 2
		for _, r := range m.routers {
			if !r.off {
				r.uptime += epoch / 2
			}
		}
		for _, r := range m.routers {
			peer, trip := m.routers[m.IntN(len(m.routers))], 20*time.Millisecond
			if m.IntN(10) == 0 {
				trip = time.Duration(1 + m.Int64N(int64(epoch/6)))
			}
			if peer != r && !r.off && !peer.off && r.side == peer.side {
				r.Hear(peer.peer, peer.Tell(peer.uptime-time.Duration(m.Int64N(int64(trip)))), r.uptime, trip)
			}
		}
	}
	return m
}

func (r *router) read() Reading { return r.Read(r.uptime) }

func switchOff(routers ...*router) {
	for _, r := range routers {
		r.off = true
	}
}

func TestARouterLearnsItsTimeOffOnlyFromThreePeersThatRanOn(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(m *testMesh, peers []*router)
		measured  bool
	}{
		"all ran on":     {func(*testMesh, []*router) {}, true},
		"three ran on":   {func(m *testMesh, peers []*router) { m.boot(peers[3:]...) }, true},
		"two ran on":     {func(m *testMesh, peers []*router) { m.boot(peers[2:]...) }, false},
		"all lost power": {func(m *testMesh, peers []*router) { m.boot(peers...) }, false},
		"all restarted without a reboot": {func(m *testMesh, peers []*router) {
			for _, r := range peers {
				m.restart(r)
			}
		}, true},
		"two stood still, and the rest lost power": {func(m *testMesh, peers []*router) {
			switchOff(peers...)
			m.run(100).boot(peers[2:]...)
			peers[0].off, peers[1].off = false, false
		}, false},
		"two stood still, and the rest ran on": {func(m *testMesh, peers []*router) {
			switchOff(peers[:2]...)
			m.run(100)
			peers[0].off, peers[1].off = false, false
		}, true},
	} {
		m := newMesh(1, 7).run(30)
		r, lap, at := m.routers[0], m.routers[0].read().Lap, m.now
		switchOff(r)
		c.meanwhile(m.run(10), m.routers[1:])
		m.run(10).boot(r).run(100)
		if passed, ok := r.read().Since(lap); ok != c.measured || ok && (passed-(m.now-at)).Abs() > epoch/30 {
			t.Errorf("%s: %v have passed, and it reads %v (%v)", name, m.now-at, passed, ok)
		}
	}
}

// befall lets the uptimes of the first two routers stand still now and then, though not with a young stopwatch.
func (m *testMesh) befall() {
	i := m.IntN(len(m.routers))
	switch r := m.routers[i]; m.IntN(24) {
	case 0:
		switchOff(m.routers...)
	case 1, 2:
		switchOff(r)
	case 3, 4:
		if !r.off {
			m.restart(r)
		}
	case 5, 6:
		r.side = m.IntN(2)
	case 7:
		for _, r := range m.routers {
			r.side = 0
		}
	default:
		for i, r := range m.routers {
			switch {
			case !r.off || m.IntN(2) == 0:
			case i < 2 && m.IntN(2) == 0 && !r.young(r.account, r.uptime):
				r.off = false
			default:
				m.boot(r)
			}
		}
	}
}

func TestEverySpanThatIsMeasuredIsTrue(t *testing.T) {
	t.Parallel()
	type taken struct {
		Lap
		at time.Duration
	}
	measured, wrong := 0, 0
	for seed := range uint64(150) {
		m := newMesh(seed, 4+int(seed%9))
		var laps []taken
		for range 60 {
			m.befall()
			m.run(1 + m.IntN(16))
			r := m.routers[2+m.IntN(len(m.routers)-2)]
			if r.off {
				continue
			}
			for _, l := range laps {
				passed, ok := r.read().Since(l.Lap)
				if !ok {
					continue
				}
				if measured++; (passed - (m.now - l.at)).Abs() > epoch/12 {
					if wrong++; wrong <= 5 {
						t.Errorf("seed %d: %v have passed since %v, and it reads %v", seed, m.now-l.at, l.at, passed)
					}
				}
			}
			if r.read().Witnessed > 0 {
				laps = append(laps, taken{r.read().Lap, m.now})
			}
		}
	}
	if wrong > 0 || measured < 10_000 {
		t.Errorf("%d of %d spans are wrong", wrong, measured)
	}
}

func TestAMeshSettlesOnOneStopwatchAndKeepsItThroughReboots(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5, 6, 12, 50, 1000} {
		m := newMesh(uint64(size), size).run(youngEpochs)
		lap := m.routers[0].read().Lap
		for range 20 {
			m.boot(m.routers[m.IntN(size)]).run(10)
		}
		for _, r := range m.routers {
			if got := r.read(); got.Name != lap.Name || got.Witnessed == 0 {
				t.Fatalf("of %d routers one has %+v, after %+v", size, got, lap)
			}
		}
	}
}

func TestASiteThatBootsBehindACutTakesTheMeshsStopwatch(t *testing.T) {
	for seed := range uint64(20) {
		m := newMesh(seed, 12).run(youngEpochs)
		const name = wire.StopwatchNames // any other is lesser
		for _, r := range m.routers {
			r.name, r.votes = name, nil
		}
		site := m.run(votingEpochs).routers[8:]
		for _, side := range []int{1, 0} {
			for _, r := range site {
				r.side = side
			}
			if side == 1 {
				m.boot(site...)
			}
			m.run(20 + int(seed))
		}
		for _, r := range m.routers {
			if r.read().Name != name {
				t.Fatalf("seed %d: the site's has prevailed", seed)
			}
		}
	}
}

func TestOpenAYoungStopwatchOutlastsOneThatASiteStartsLater(t *testing.T) {
	m := newMesh(1, 7).run(youngEpochs / 2)
	r := m.routers[0]
	lap := r.read().Lap
	r.Hear(wire.Peer{ID: 1}, &wire.Stopwatch{Name: 1}, r.uptime, time.Millisecond)
	var failure error
	if r.read().Name != lap.Name {
		failure = errors.New("the readings that routers have saved measure nothing now")
	}
	testenv.KnownBug(t, 3231, failure)
}
