package query

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/rider"
)

// ride sums the replies of seats in halves, as keepers do.
type ride struct {
	testing.TB
	query *Query
	// last is the total of the last pass, and table its answer.
	last  *rider.Sum
	table rider.Packed
}

func newRide(t testing.TB, text string) *ride { return &ride{TB: t, query: parsed(t, text)} }

func (r *ride) add(s *rider.Sum, records []mesh.Record, c rider.Certainty, firstTag int) {
	for i, record := range records {
		if record.Len() > 0 {
			s.Add([]byte(r.query.Entry(7, record, time.Time{}, uint32(firstTag+i))), c)
		}
	}
}

func (r *ride) half(records []mesh.Record, first int) *rider.Sum {
	const seat = 100
	if len(records) <= seat {
		s := rider.NewSum(r.last)
		r.add(s, records, rider.Sure, first)
		return s
	}
	middle := len(records) / 2
	return r.merge(r.half(records[:middle], first), r.half(records[middle:], first+middle))
}

func (r *ride) merge(own, other *rider.Sum) *rider.Sum {
	own.Append(nil)
	theirs, err := rider.ParseSum(other.Append(nil))
	if err != nil {
		r.Fatal(err)
	}
	own.Merge(theirs)
	return own
}

// pass plays one. An empty record has missed the question.
func (r *ride) pass(sure []mesh.Record, doubted ...mesh.Record) *tidepool.AskAnswer {
	strays := rider.NewSum(nil)
	r.add(strays, doubted, rider.Doubted, len(sure))
	r.last = r.merge(r.half(sure, 0), strays)
	r.table = r.last.Tables(len(sure), len(doubted))[0]
	return r.query.Answer(r.table.Unpack(), tidepool.Heading{Status: tidepool.StatusOK}, tidepool.Number{})
}

// Half of the routers have a string of their own, so every half above a seat drops some.
func TestHalvesGiveRowsOnlyToWholeStringsAndTheCommonestByTheSecondPass(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 2)), map[string]float64{}
	records := routers(20_000, func(i int) mesh.Record {
		text := fmt.Sprint("rare ", i)
		if i%2 == 0 {
			text = fmt.Sprint("v", int(math.Exp(5*random.Float64())))
		}
		counts[text]++
		return router(text, 0.5)
	})
	r := newRide(t, "count, mean(loss) by firmware")
	for pass := range 2 {
		a, named := r.pass(records), 0.0
		for _, row := range a.Rows[1:] {
			text := *row.By["firmware"]
			if named += counts[text]; row.Count.Low != counts[text] || row.Count.High != counts[text] {
				t.Errorf("pass %d has %+v on %s, and there are %v", pass, row.Count, text, counts[text])
			}
			if pass == 1 && counts[text] < 40 {
				t.Errorf("%s has a row, with %v routers", text, counts[text])
			}
		}
		if len(a.Rows) != rider.MaxNamed+1 || a.Rows[0].Count.Value != 20_000-named || r.table.Complete != (pass == 1) || pass == 0 && !a.Sampled {
			t.Errorf("pass %d, which is complete: %v, gives %.500s", pass, r.table.Complete, shown(a))
		}
	}
}

func TestDoubtedRoutersWinNoStringARow(t *testing.T) {
	records := routers(3*rider.MaxNamed+2, func(i int) mesh.Record { return router(fmt.Sprint("v", i/3), 0) })
	a := newRide(t, "count by firmware").pass(records, records[len(records)-2:]...)
	for _, row := range a.Rows {
		if (*row.By["firmware"] == mesh.Other) == (row.Count.Served && row.Count.Value == 3) {
			t.Errorf("got %s", shown(row))
		}
	}
}

func TestHalvesSampleStringsThatAreAllRare(t *testing.T) {
	a := newRide(t, "count by firmware").pass(routers(1000, func(i int) mesh.Record { return router(fmt.Sprint(i), 0) }))
	if !a.Sampled || len(a.Rows) != 33 || a.Rows[32].Count.High != 1 || a.Rows[0].Count.Value != 968 {
		t.Errorf("got %s", shown(a))
	}
}

func TestBoundsOfHalvesHoldWithAndWithoutADoubtedRouter(t *testing.T) {
	records := routers(1001, func(i int) mesh.Record { return router("a", float64(i)/2000) })
	r := newRide(t, "mean(loss), sum(loss), p90(loss), min(loss), max(loss) by firmware")
	for loss, exact := range map[float64]bool{0.3: true, 0.9: false} {
		a := r.pass(records, router("a", loss), router("b", 0.1))
		for name, truths := range map[string][]float64{"mean(loss)": {0.25, (250.25 + loss) / 1002}, "sum(loss)": {250.25, 250.25 + loss}, "p90(loss)": {0.45}} {
			if n := a.Rows[0].Figures[name].Number(); !n.Served || slices.Min(truths) < n.Low || slices.Max(truths) > n.High {
				t.Errorf("%s is %+v, and truly one of %v", name, n, truths)
			}
		}
		if len(a.Rows) != 1 || a.Unseen != 1 || a.Rows[0].Count.High != 1002 || r.table.Complete {
			t.Errorf("got %s", shown(a))
		}
		if a = r.pass(records, router("a", loss)); *a.Rows[0].Figures["max(loss)"].Exact != exact || r.table.Complete != exact {
			t.Errorf("with a doubted %v, got %s", loss, shown(a))
		}
	}
}

func TestHalvesCountThoseWhoMissedAQuestion(t *testing.T) {
	records := []mesh.Record{router("a", 0.1), router("a", 0.5).Named("Mill Lane"), router("a", 0.5), {}}
	a := newRide(t, "top 2 loss").pass(records, mesh.Record{})
	const want = `{"status":"ok","exact":false,"values":[{"value":0.5,"name":"Mill Lane"},{"value":0.5}]}`
	if shown(a.Rows[0].Figures["top 2 loss"]) != want || a.Missed.Low != 1 || a.Missed.High != 2 {
		t.Errorf("got %s", shown(a))
	}
}

func TestATableHasOnlyTheCountOfASmallGroup(t *testing.T) {
	r, common := newRide(t, "mean(loss), max(loss) by firmware"), router("a", 0.25)
	tableWith := func(loss float64) string {
		a := r.pass([]mesh.Record{router("b", loss), router("b", 0), common, common, common})
		if got := shown(a.Rows[1].Figures); got != `{"max(loss)":{"status":"min_group"},"mean(loss)":{"status":"min_group"}}` {
			t.Errorf("got %s", got)
		}
		return string(r.table.Bytes)
	}
	if tableWith(0.5) != tableWith(0.9) {
		t.Error("the table depends on a value of a group of two")
	}
}

func TestSevenHundredGroupsFitAHalfAndTooManyAreSaidToBe(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, each := range []int{3, 30} {
		records := routers(700*each, func(i int) mesh.Record {
			return router(fmt.Sprint(i%700/25), random.Float64()).With("model", mesh.Category(fmt.Sprint(i%25)), time.Time{})
		})
		if a := newRide(t, "mean(loss) by firmware, model").pass(records); len(a.Rows) != 700 || !a.Rows[699].Figures["mean(loss)"].Number().Served {
			t.Errorf("with %d in each, got %.600s", each, shown(a))
		}
	}
	a := newRide(t, "count by firmware").pass(routers(120, func(i int) mesh.Record { return router(fmt.Sprintf("%0250d", i), 0) }))
	if a.Status != tidepool.StatusTooLarge || len(a.Rows) != 0 {
		t.Errorf("got %.300s", shown(a))
	}
}

func BenchmarkAPassOfHalves(b *testing.B) {
	for _, count := range []int{100, 10_000} {
		records := routers(count, func(i int) mesh.Record { return router(fmt.Sprint("v", count/(i+1)), float64(i)/float64(count)) })
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for r := newRide(b, "mean(loss), p95(loss), max(loss) by firmware"); b.Loop(); {
				r.pass(records)
			}
		})
	}
}
