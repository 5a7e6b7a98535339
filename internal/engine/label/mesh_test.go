package label_test

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/label"
)

var schedule = label.Schedule{Epoch: 48 * time.Second, Step: 6 * time.Second}

const (
	epoch   = 8 // in steps
	hour    = 600
	firstID = 300_000_000
	keepers = 3
)

// router is a machine. It has a process while it is up.
type router struct {
	process *label.Router
	disk    []byte
	word    label.Word
	side    int
	// born is the first answer that had it, and heard the last pass whose result it got.
	born, heard int64
	// started is the process's first pass, and since the first of its unbroken run on that side.
	started, since int64
}

// answer is a side's for one step.
type answer struct {
	label.Census
	label.Label

	verdict []byte
	// reported and halves are the bytes of all reports, and of the merged news.
	reported, halves int
}

// mesh stands in for the engine: it counts exactly, and carries every byte.
type mesh struct {
	t   testing.TB
	rng *rand.Rand
	// now is true time in steps, and clock is how far mesh time is ahead of it.
	now, clock int64
	routers    []*router
	// missed is the chance that a router misses a result, and refusing has the passes end without one.
	missed   float64
	refusing bool
	last     map[int]answer
	watch    func(side int, a answer)
}

// newMesh has started its routers, and run no pass.
func newMesh(t testing.TB, routers int, seed uint64) *mesh {
	m := &mesh{t: t, rng: rand.New(rand.NewPCG(seed, 1)), now: firstID, last: map[int]answer{}}
	m.add(routers, 0)
	m.routers[0].process.Found(0)
	return m
}

func settled(t testing.TB, routers int) *mesh {
	m := newMesh(t, routers, 1)
	m.run(3 * epoch)
	return m
}

func (m *mesh) id() int64                { return m.now + m.clock }
func (m *mesh) monotonic() time.Duration { return time.Duration(m.now-firstID) * schedule.Step }

func (m *mesh) add(routers, side int) {
	for range routers {
		m.routers = append(m.routers, &router{side: side})
		m.start(len(m.routers)-1, len(m.routers))
	}
}

func (m *mesh) start(from, to int) {
	for _, r := range m.routers[from:to] {
		var disk label.Saved
		if r.disk != nil {
			m.must(json.Unmarshal(r.disk, &disk))
		}
		id := m.rng.Uint64()
		r.process, r.started, r.since = label.New(schedule, disk, id, id), m.now+1, m.now+1
		r.process.AcceptLosses(r.word, label.EarlierBoot)
	}
}

func (m *mesh) crash(from, to int) {
	for _, r := range m.routers[from:to] {
		if r.process != nil {
			var err error
			r.disk, err = json.Marshal(r.process.Saved())
			m.must(err)
			r.process = nil
		}
	}
}

func (m *mesh) leave(from, to int) {
	for _, r := range m.routers[from:to] {
		m.sayGoodbye(r, m.id()+1)
	}
	m.crash(from, to)
}

func (m *mesh) sayGoodbye(leaver *router, until int64) {
	goodbye := leaver.process.Goodbye(max(leaver.since+m.clock, until-epoch/2), until)
	for _, r := range m.routers[:min(len(m.routers), 30)] {
		if goodbye != nil && r.process != nil && r.side == leaver.side {
			m.must(r.process.HearGoodbye(goodbye))
		}
	}
}

// cut puts routers on a side of their own, which counts them at once.
func (m *mesh) cut(from, to, side int) {
	for _, r := range m.routers[from:to] {
		r.side = side
	}
}

// join has routers come to a side, which counts them after an epoch.
func (m *mesh) join(from, to, side int) {
	for _, r := range m.routers[from:to] {
		r.side, r.since = side, m.now+1
	}
}

func (m *mesh) leapTo(clock int64) {
	m.clock = clock
	for _, r := range m.routers {
		if r.process != nil {
			r.process.Leap()
		}
	}
}

func (m *mesh) acceptLosses(at int) {
	r := m.routers[at]
	word, ok := r.process.WordFor(m.monotonic())
	if !ok {
		m.t.Fatal("the word was refused")
	}
	r.word = word
	r.process.AcceptLosses(word, m.monotonic())
}

func (m *mesh) must(err error) {
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *mesh) part(r *router) label.Part {
	switch {
	case r.since <= m.now-epoch:
		return label.Counted
	case r.started > m.now-epoch:
		return label.Joining
	}
	return label.Out
}

func (m *mesh) run(steps int) {
	for range steps {
		m.now++
		var sides [4][]*router
		for _, r := range m.routers {
			if r.process != nil {
				sides[r.side] = append(sides[r.side], r)
			}
		}
		for side, routers := range sides {
			if len(routers) > 0 && !m.refusing {
				m.pass(side, routers)
			}
		}
	}
}

func (m *mesh) pass(side int, routers []*router) {
	a, now := answer{Census: label.Census{Epoch: m.id()}}, m.monotonic()
	var seats [keepers]label.News
	for _, r := range routers {
		switch m.part(r) {
		case label.Counted:
			a.Sure++
		case label.Joining:
			a.Joining++
		case label.Out:
		}
		report := r.process.Report(now, a.Epoch, m.part(r), false)
		a.reported += len(report)
		m.must(seats[m.rng.IntN(keepers)].Add(report))
	}
	var all label.News
	var keeper *router
	able := slices.DeleteFunc(slices.Clone(routers), func(r *router) bool { return r.heard < r.since })
	if len(able) == 0 {
		able = routers
	}
	for i := range seats {
		keeper = able[m.rng.IntN(len(able))]
		keeper.process.Offer(a.Epoch, &seats[i])
		m.must(all.Add(seats[i].Append(nil)))
	}
	a.verdict, a.halves = keeper.process.Decide(&all, a.Census), len(all.Append(nil))
	for _, r := range routers {
		if r == keeper || m.rng.Float64() >= m.missed {
			var err error
			a.Label, err = r.process.Hear(now, a.Census, a.verdict, m.part(r))
			m.must(err)
			r.heard = m.now
		}
	}
	if a.Sure != 0 {
		if m.last[side] = a; m.watch != nil {
			m.watch(side, a)
		}
	}
}

// expect runs the mesh, and holds each answer of a side to a usual count, or to whole if that is 0.
func (m *mesh) expect(side int, usual uint32, steps int) {
	m.t.Helper()
	for range steps {
		m.run(1)
		a := m.last[side]
		if a.Epoch != m.id() || a.Partition != (usual != 0) || a.Partition && a.UsualCount != usual {
			m.t.Fatalf("at step %d side %d says %+v of %+v; want a usual count of %d", m.now-firstID, side, a.Label, a.Census, usual)
		}
	}
}

const whole = 0
