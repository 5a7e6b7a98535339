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

func questions(t testing.TB) *mesh.Revision {
	file, err := mesh.Parse(mesh.Template("test", mesh.Key{}, mesh.DefaultEpoch, nil))
	if err != nil {
		t.Fatal(err)
	}
	return file.Revision
}

// only finds one revision.
func only(q *mesh.Revision) func(wire.RevisionTag) *mesh.Revision {
	return func(tag wire.RevisionTag) *mesh.Revision {
		return map[wire.RevisionTag]*mesh.Revision{wire.TagOf(q): q}[tag]
	}
}

// outcomeOf is that of a mesh which gains a router in each pass, has a new verdict in every third, and does not answer in every fifth.
func outcomeOf(q *mesh.Revision, passes int) *Outcome {
	answered := passes
	if passes%5 == 4 {
		answered--
	}
	l := tally.LayoutOf(q.Questions)
	sum := l.NewSum()
	for i := range 500 + answered {
		sum.Add(l.Entry(mesh.NewRecord(map[string]mesh.Value{"uplink_mbps": mesh.Number(float64(1 + i%97)), "region": mesh.Category("north")}), time.Time{}))
	}
	r := wire.Ring{Pass: first + wire.Pass(passes), Size: uint32(500 + passes), History: wire.History{Shape: 7, Name: 7, Run: first + wire.Pass(passes/5*5)}}
	return New(r, Answer{Pass: first + wire.Pass(answered), Revision: q, Totals: l.Round(sum, nil), Verdict: bytes.Repeat([]byte{1}, answered/3)})
}

func chainOf(q *mesh.Revision, from, to int) *Chain {
	c := new(Chain)
	for passes := from; passes <= to; passes++ {
		c.Add(outcomeOf(q, passes), true)
	}
	return c
}

// relay takes a keeper's newest outcome to a router, by way of its bytes.
func relay(q *mesh.Revision, keeper, router *Chain) (o *Outcome, size int) {
	about := keeper.Ring().Pass + 1
	payload := wire.Append(nil, about, &wire.CatchUp{Outcome: *keeper.Encode(router.Base(), about)})
	m, _ := wire.Decode(payload, about)
	return router.Decode(only(q), &m.(*wire.CatchUp).Outcome, about), len(payload)
}

func equal(a, b *Outcome) bool {
	return a != nil && a.Ring == b.Ring && a.Pass == b.Pass && a.Totals.Equal(b.Totals) && bytes.Equal(a.Verdict, b.Verdict)
}

func TestARouterGetsTheNewestHoweverManyItHasMissed(t *testing.T) {
	q := questions(t)
	for had := range 10 {
		for missed := range 2 * keeperKeeps {
			keeper := chainOf(q, had, had+missed+1)
			got, size := relay(q, keeper, chainOf(q, had, had))
			_, whole := relay(q, keeper, new(Chain))
			if isChange := missed+1 < keeperKeeps; !equal(got, keeper.Newest()) || isChange != (size < whole) {
				t.Errorf("after pass %d and %d missed: %+v in %d bytes, where the whole takes %d", had, missed, got, size, whole)
			}
		}
	}
}

func TestAnAnswerUnderAnotherRevisionComesWholeOrNotAtAll(t *testing.T) {
	old := questions(t)
	revised := &mesh.Revision{Number: 1, Digest: 77, Questions: old.Questions}
	keeper, router := chainOf(old, 0, 0), chainOf(old, 0, 0)
	keeper.Add(outcomeOf(revised, 1), true)
	if m := keeper.Encode(router.Base(), first); m.Base != 0 {
		t.Errorf("a change crosses layouts: %+v", m)
	}
	if got, _ := relay(revised, keeper, router); !equal(got, keeper.Newest()) || got.Revision != revised {
		t.Errorf("with the revision, got %+v", got)
	}
	if got, _ := relay(old, keeper, router); got == nil || got.Ring != keeper.Ring() || got.Pass != 0 {
		t.Errorf("without it, got %+v", got)
	}
}

func TestARingWithoutAnAnswerTravels(t *testing.T) {
	q, keeper := questions(t), new(Chain)
	keeper.Add(New(wire.Ring{Pass: first + 1, Size: 3}, Answer{}), true)
	if got, _ := relay(q, keeper, chainOf(q, 0, 0)); !equal(got, keeper.Newest()) {
		t.Errorf("got %+v", got)
	}
}

func TestNothingIsSentToARouterThatHasTheNewest(t *testing.T) {
	q := questions(t)
	if m := chainOf(q, 0, 2).Encode(chainOf(q, 2, 2).Base(), first); m != nil {
		t.Errorf("sent %+v", m)
	}
}

func TestAnotherBaseWithTheSameTagIsFoundOut(t *testing.T) {
	q := questions(t)
	keeper, router := chainOf(q, 0, 1), new(Chain)
	twin := wire.Ring{Pass: first}
	for tag := outcomeOf(q, 0).Tag(); New(twin, Answer{}).Tag() != tag; {
		twin.Shape++
	}
	router.Add(New(twin, Answer{}), false)
	if got, _ := relay(q, keeper, router); got != nil {
		t.Fatalf("took %+v", got)
	}
	router.Distrust()
	if got, _ := relay(q, keeper, router); !equal(got, keeper.Newest()) {
		t.Errorf("then got %+v", got)
	}
}

func FuzzDecodeGivesTheSendersOutcomeOrNone(f *testing.F) {
	q := questions(f)
	keeper, router := chainOf(q, 0, 3), chainOf(q, 0, 0)
	revised := chainOf(&mesh.Revision{Number: 1, Digest: 77, Questions: q.Questions}, 0, 3)
	for _, m := range []*wire.Outcome{keeper.Encode(0, first), keeper.Encode(router.Base(), first), revised.Encode(0, first)} {
		f.Add(wire.Append(nil, first, &wire.CatchUp{Outcome: *m}))
		m.Growth++
		f.Add(wire.Append(nil, first, &wire.CatchUp{Outcome: *m}))
	}
	ringOnly := New(revised.Ring(), Answer{})
	f.Fuzz(func(t *testing.T, payload []byte) {
		message, _ := wire.Decode(payload, first)
		if m, ok := message.(*wire.CatchUp); ok {
			o := router.Decode(only(q), &m.Outcome, first)
			if o != nil && !equal(o, ringOnly) && !equal(o, keeper.Newest()) && o != router.Newest() {
				t.Errorf("took %+v", o)
			}
		}
	})
}
