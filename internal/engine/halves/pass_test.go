package halves

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/overlay/overlaytest"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

const (
	first                = overlaytest.FirstPass
	path       wire.Path = "\x00\x01\x02"
	seats                = 8
	keepersPer           = 3
	// Seat i has 2^i routers, so a count shows which seats it holds, and how often.
	allRouters = 1<<seats - 1
)

var calm = wire.Ring{Pass: first - 1, Size: allRouters, History: wire.History{Shape: seats, Name: seats, Run: first - 9}}

// side is the keepers of all seats, with nothing but their passes.
type side struct {
	*overlaytest.Network
	keepers []*keeper
}

type keeper struct {
	*overlaytest.Router
	side    *side
	seat    int
	pass    *Pass
	recalls wire.Ring
	asks    *mesh.Revision
}

func (k *keeper) Partner(path wire.Path, level int) (wire.Peer, bool) {
	beyond := slices.DeleteFunc(slices.Clone(k.side.keepers), func(other *keeper) bool { return path.Level(k.ID, other.ID) != level })
	return beyond[k.Env.Rand.IntN(len(beyond))].Peer, true
}
func (*keeper) Neighbor(wire.Path, int) wire.Peer { return wire.Peer{} }
func (*keeper) Introduce(wire.Pass, *wire.Offer)  {}

func questions(t testing.TB) *mesh.Revision {
	file, err := mesh.Parse(mesh.Template("test", mesh.Key{}, mesh.DefaultEpoch, nil))
	if err != nil {
		t.Fatal(err)
	}
	return file.Revision
}

func record(q *mesh.Revision, uplink int) tally.Entry {
	return tally.LayoutOf(q.Questions).Entry(mesh.NewRecord(map[string]mesh.Value{"uplink_mbps": mesh.Number(float64(uplink))}), time.Time{})
}

func newSide(q *mesh.Revision, seed uint64) *side {
	r := &side{Network: overlaytest.New(seed)}
	for i := range seats * keepersPer {
		k := &keeper{side: r, seat: i / keepersPer, recalls: calm, asks: q}
		k.Router = r.Add(wire.ID(k.seat)<<61 | wire.ID(r.Rand.Uint64()>>3))
		k.Step = func() { k.pass.Step() }
		k.Handle = func(d overlay.Delivery) {
			switch m := d.Message.(type) {
			case *wire.Offer:
				k.pass.OnOffer(d.From, m)
			case *wire.Half:
				k.pass.OnHalf(d.From.ID, m)
			}
		}
		r.keepers = append(r.keepers, k)
	}
	return r
}

// open runs the pass up to its close.
func (r *side) open() {
	for _, k := range r.keepers {
		k.pass = NewPass(k.Env, k.Net, k, first, path, k.recalls.History)
	}
	r.RunUntil(overlaytest.Schedule.Closes(first))
}

// swap gives every keeper its seat's mass, and lets some time pass.
func (r *side) swap(d time.Duration) {
	for _, k := range r.keepers {
		rows := make([]wire.Row, 1<<k.seat)
		for i := range rows {
			rows[i] = wire.Row{ID: k.ID, Entry: wire.Entry{Revision: wire.TagOf(k.asks), Record: record(k.asks, 1+k.seat+i)}}
		}
		mass, _ := SeatMass(k.asks, &wire.Config{Keepers: []wire.Keeper{{ID: k.ID}}, Path: path, Line: 1}, rows, nil)
		mass.Ring = k.recalls
		k.pass.Begin(mass)
		k.Wake()
	}
	r.Run(d)
}

func (r *side) cutOff(keepers []*keeper) {
	r.Drop = func(from, to *overlaytest.Router, _ []byte) bool {
		return slices.ContainsFunc(keepers, func(k *keeper) bool { return k.Router == from || k.Router == to })
	}
}

func requireWhole(t *testing.T, keepers []*keeper, recalled wire.Ring) {
	t.Helper()
	for _, k := range keepers {
		total := k.pass.Total()
		if total == nil {
			t.Fatalf("a keeper of seat %d lacks the halves beyond %x", k.seat, k.pass.Missing())
		}
		if total.Sure.Count() != allRouters || total.Routers != allRouters || total.Shape != seats || total.Flawed || total.Ring != recalled {
			t.Fatalf("a keeper of seat %d counts %b in %+v", k.seat, total.Sure.Count(), total)
		}
		if !bytes.Equal(total.Sure.Append(nil), keepers[0].pass.Total().Sure.Append(nil)) || len(k.pass.Rounds) != len(path)+1 {
			t.Fatalf("a keeper of seat %d has other sums, after %d rounds", k.seat, len(k.pass.Rounds))
		}
	}
}

func TestEveryKeeperCountsEveryRouterOnceUnderAnyLoss(t *testing.T) {
	q := questions(t)
	for seed := range uint64(20) {
		r := newSide(q, seed)
		r.Loss = 0.15 * float64(seed%5)
		r.open()
		r.swap(time.Second + time.Duration(seed%5)*20*time.Second)
		requireWhole(t, r.keepers, calm)
	}
}

func TestOneKeeperOfEachSeatIsEnough(t *testing.T) {
	r := newSide(questions(t), 1)
	var failed, left []*keeper
	for seat := range slices.Chunk(r.keepers, keepersPer) {
		failed, left = append(failed, seat[1:]...), append(left, seat[0])
	}
	r.open()
	r.cutOff(failed)
	r.swap(30 * time.Second)
	requireWhole(t, left, calm)
}

func TestNoTotalIsWithoutASeatUnlessItIsFlawed(t *testing.T) {
	r := newSide(questions(t), 1)
	lost, sibling, left := r.keepers[:keepersPer], r.keepers[keepersPer:2*keepersPer], r.keepers[keepersPer:]
	r.cutOff(lost)
	r.open()
	r.swap(10 * time.Second)
	if slices.ContainsFunc(r.keepers, func(k *keeper) bool { return k.pass.Total() != nil }) {
		t.Fatal("a keeper has a total")
	}
	for _, k := range sibling {
		k.pass.Drop(path[2])
		k.Wake()
	}
	r.Run(20 * time.Second)
	for _, k := range left {
		if total := k.pass.Total(); total == nil || !total.Flawed || total.Sure.Count() != allRouters-1 {
			t.Errorf("after the drop, a keeper of seat %d has %+v", k.seat, total)
		}
	}
}

func TestTheLatestHistoryReachesKeepersThatHaveAnother(t *testing.T) {
	r, later := newSide(questions(t), 1), calm
	later.Fell = first - 1
	for _, k := range r.keepers[:keepersPer] {
		k.recalls = later
	}
	r.open()
	r.swap(time.Second)
	requireWhole(t, r.keepers, later)
}

func TestAHalfCountsOnlyAsTheAnswerToAnOffer(t *testing.T) {
	r := newSide(questions(t), 1)
	r.Loss = 1
	r.open()
	k := r.keepers[0]
	asked := k.pass.levels[0].partners[0]
	half := func(level int) *wire.Half { return &wire.Half{Frame: path.Frame(level), Mass: &wire.Mass{}} }
	if k.pass.OnHalf(asked^1, half(0)) || k.pass.OnHalf(asked, half(1)) || k.pass.Missing() != path.Mask() {
		t.Error("it took a stranger's half, or one of another frame")
	}
	if !k.pass.OnHalf(asked, half(0)) || k.pass.Missing() != path[1:].Mask() {
		t.Error("it refused its partner's half")
	}
}

func TestOnlyARouterOfTheSeatThatHearsItIsSure(t *testing.T) {
	q, stray := questions(t), wire.ID(1)<<63
	for name, c := range map[string]struct {
		row           wire.Row
		sure, doubted uint32
	}{
		"in":               {wire.Row{}, 1, 0},
		"out":              {wire.Row{Entry: wire.Entry{Standing: wire.Out}}, 0, 0},
		"in doubt":         {wire.Row{Entry: wire.Entry{Standing: wire.InDoubt}}, 0, 1},
		"deaf":             {wire.Row{Receipt: wire.Overdue}, 0, 1},
		"of another seat":  {wire.Row{ID: stray}, 0, 1},
		"late to hear":     {wire.Row{Receipt: wire.Received}, 1, 0},
		"deaf and blurred": {wire.Row{Receipt: wire.Overdue, Entry: wire.Entry{Blurred: true}}, 0, 0},
	} {
		c.row.Entry.Record = record(q, 5)
		m, counted := SeatMass(q, &wire.Config{Keepers: []wire.Keeper{{ID: 1}}, Path: path}, []wire.Row{c.row}, nil)
		if m.Sure.Count() != c.sure || len(counted) != int(c.sure) || m.Doubted.Count() != c.doubted || m.Routers != 1 {
			t.Errorf("%s: %d sure, %d doubted", name, m.Sure.Count(), m.Doubted.Count())
		}
	}
}

func TestSumsOfTwoRevisionsAreNoAnswerButCountAllRouters(t *testing.T) {
	q := questions(t)
	r := newSide(q, 1)
	for _, k := range r.keepers[:keepersPer] {
		k.asks = &mesh.Revision{Number: 1, Digest: 77, Questions: q.Questions}
	}
	r.open()
	r.swap(time.Second)
	for _, k := range r.keepers {
		if total := k.pass.Total(); total == nil || !total.Mixed || total.Flawed || total.Routers != allRouters {
			t.Errorf("a keeper of seat %d has %+v", k.seat, total)
		}
	}
}

func TestARowOfAnotherRevisionOnlyMattersIfItWouldCount(t *testing.T) {
	q := questions(t)
	for standing, mixed := range map[wire.Standing]bool{wire.In: true, wire.InDoubt: true, wire.Out: false, wire.Joining: false} {
		row := wire.Row{Entry: wire.Entry{Standing: standing, Revision: 77, Record: record(q, 5)}}
		m, counted := SeatMass(q, &wire.Config{Keepers: []wire.Keeper{{ID: 1}}}, []wire.Row{row}, nil)
		if m.Mixed != mixed || len(counted) > 0 || m.Doubted.Count() > 0 {
			t.Errorf("standing %d: %+v", standing, m)
		}
		row.Entry.Blurred = true
		if m, counted := SeatMass(q, &wire.Config{Keepers: []wire.Keeper{{ID: 1}}}, []wire.Row{row}, nil); m.Mixed || len(counted) > 0 {
			t.Errorf("standing %d, blurred: %+v", standing, m)
		}
	}
}

// A partner's half is merged, or else counted as malformed.
func FuzzHalf(f *testing.F) {
	q := questions(f)
	sum := tally.LayoutOf(q.Questions).NewSum()
	sum.Add(record(q, 5))
	f.Add(wire.Append(nil, first, &wire.Half{Mass: &wire.Mass{Routers: 1, Ring: calm, Sure: sum.Append(nil), Doubted: sum.Append(nil)}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		message, _ := wire.Decode(payload, first)
		m, ok := message.(*wire.Half)
		if !ok || m.Mass == nil {
			return
		}
		r := newSide(q, 1)
		r.Loss = 1
		r.open()
		r.swap(0)
		p := r.keepers[0].pass
		m.Frame = path.Frame(2)
		p.OnHalf(p.levels[2].partners[0], m)
		if p.Step(); len(p.Rounds)-1+int(p.net.Malformed) != 1 {
			t.Errorf("%d rounds, and %d malformed", len(p.Rounds), p.net.Malformed)
		}
	})
}
