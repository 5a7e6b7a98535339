package outcome

import (
	"bytes"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

const first wire.Pass = 450_000_000

func layout(t testing.TB) *tally.Layout {
	file, err := mesh.Parse(mesh.Template("test", mesh.Key{}, mesh.DefaultEpoch, nil))
	if err != nil {
		t.Fatal(err)
	}
	return tally.LayoutOf(file.Revision.Questions)
}

// outcomeOf is that of a mesh which gains a router in each pass, has a new verdict in every third, and does not answer in every fifth.
func outcomeOf(l *tally.Layout, passes int) *Outcome {
	answered := passes
	if passes%5 == 4 {
		answered--
	}
	sum := l.NewSum()
	for i := range 500 + answered {
		sum.Add(l.Entry(mesh.NewRecord(map[string]mesh.Value{"uplink_mbps": mesh.Number(float64(1 + i%97)), "region": mesh.Category("north")}), time.Time{}))
	}
	r := wire.Ring{Pass: first + wire.Pass(passes), Size: uint32(500 + passes), History: wire.History{Shape: 7, Name: 7, Run: first + wire.Pass(passes/5*5)}}
	return New(r, Answer{Pass: first + wire.Pass(answered), Totals: l.Round(sum, nil), Verdict: bytes.Repeat([]byte{1}, answered/3)})
}

func chainOf(l *tally.Layout, from, to int) *Chain {
	c := new(Chain)
	for passes := from; passes <= to; passes++ {
		c.Add(outcomeOf(l, passes), true)
	}
	return c
}

// relay takes a keeper's newest outcome to a router, by way of its bytes.
func relay(l *tally.Layout, keeper, router *Chain) (o *Outcome, size int) {
	about := keeper.Ring().Pass + 1
	payload := wire.Append(nil, about, &wire.CatchUp{Outcome: *keeper.Encode(l, router.Base(), about)})
	m, _ := wire.Decode(payload, about)
	return router.Decode(l, &m.(*wire.CatchUp).Outcome, about), len(payload)
}

func equal(a, b *Outcome) bool {
	return a != nil && a.Ring == b.Ring && a.Pass == b.Pass && a.Totals.Equal(b.Totals) && bytes.Equal(a.Verdict, b.Verdict)
}

func TestARouterGetsTheNewestHoweverManyItHasMissed(t *testing.T) {
	l := layout(t)
	for had := range 10 {
		for missed := range 2 * keeperKeeps {
			keeper := chainOf(l, had, had+missed+1)
			got, size := relay(l, keeper, chainOf(l, had, had))
			_, whole := relay(l, keeper, new(Chain))
			if isChange := missed+1 < keeperKeeps; !equal(got, keeper.Newest()) || isChange != (size < whole) {
				t.Errorf("after pass %d and %d missed: %+v in %d bytes, where the whole takes %d", had, missed, got, size, whole)
			}
		}
	}
}

func TestARingWithoutAnAnswerTravels(t *testing.T) {
	l, keeper := layout(t), new(Chain)
	keeper.Add(New(wire.Ring{Pass: first + 1, Size: 3}, Answer{}), true)
	if got, _ := relay(l, keeper, chainOf(l, 0, 0)); !equal(got, keeper.Newest()) {
		t.Errorf("got %+v", got)
	}
}

func TestNothingIsSentToARouterThatHasTheNewest(t *testing.T) {
	l := layout(t)
	if m := chainOf(l, 0, 2).Encode(l, chainOf(l, 2, 2).Base(), first); m != nil {
		t.Errorf("sent %+v", m)
	}
}

func TestAnotherBaseWithTheSameTagIsFoundOut(t *testing.T) {
	l := layout(t)
	keeper, router := chainOf(l, 0, 1), new(Chain)
	twin := wire.Ring{Pass: first}
	for tag := outcomeOf(l, 0).Tag(); New(twin, Answer{}).Tag() != tag; {
		twin.Shape++
	}
	router.Add(New(twin, Answer{}), false)
	if got, _ := relay(l, keeper, router); got != nil {
		t.Fatalf("took %+v", got)
	}
	router.Distrust()
	if got, _ := relay(l, keeper, router); !equal(got, keeper.Newest()) {
		t.Errorf("then got %+v", got)
	}
}

func FuzzDecodeGivesTheSendersOutcomeOrNone(f *testing.F) {
	l := layout(f)
	keeper, router := chainOf(l, 0, 3), chainOf(l, 0, 0)
	for _, base := range []uint16{0, router.Base()} {
		f.Add(wire.Append(nil, first, &wire.CatchUp{Outcome: *keeper.Encode(l, base, first)}))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		message, _ := wire.Decode(payload, first)
		if m, ok := message.(*wire.CatchUp); ok {
			if o := router.Decode(l, &m.Outcome, first); o != nil && !equal(o, keeper.Newest()) && o != router.Newest() {
				t.Errorf("took %+v", o)
			}
		}
	})
}
