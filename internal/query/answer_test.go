package query

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/rider"
)

// mixer is the riders' part of one. The first has the token.
type mixer struct {
	rider.Vector
	carrier rider.Carrier
}

func (m *mixer) give(to *mixer, half string, of rider.Carrier) {
	for sign, end := range map[float64]*mixer{-1: m, 1: to} {
		end.AddHalf(half, 0, sign)
		end.carrier.Token += sign * of.Token / 2
		end.carrier.Weight += sign * of.Weight / 2
	}
}

// mix plays a pass of eight mixers, in which every fifth exchange leaves its riders behind. An empty record has missed the question.
func mix(t *testing.T, text string, records []mesh.Record, exchanges int) (*tidepool.AskAnswer, string) {
	t.Helper()
	q, layouts, random := parsed(t, text), new(rider.Layouts), rand.New(rand.NewPCG(1, 2))
	mixers := make([]*mixer, 8)
	for i := range mixers {
		mixers[i] = &mixer{Vector: layouts.NewVector()}
	}
	mixers[0].carrier.Token = 1
	for i, record := range records {
		m, entry := mixers[i%len(mixers)], ""
		if record.Len() > 0 {
			entry = q.Entry(7, record, time.Time{}, uint32(i))
		}
		m.AddEntry(entry)
		m.carrier.Weight++
	}
	for i := range exchanges {
		pair := random.Perm(len(mixers))
		a, b := mixers[pair[0]], mixers[pair[1]]
		ofA, ofB := a.carrier, b.carrier
		fromA, fromB := a.Half(ofA), b.Half(ofB)
		if i%5 == 4 {
			fromA, fromB = rider.BareHalf(ofA), rider.BareHalf(ofB)
		}
		a.give(b, fromA, ofA)
		b.give(a, fromB, ofB)
	}
	candidate := mixers[0].Candidate(mixers[0].carrier, func(uint32) bool { return true })
	f := rider.Finding{Claim: layouts.Claims(candidate)[0]}
	for _, m := range mixers {
		r := f.Residual(&m.Vector, m.carrier)
		f.Bound = rider.Bound{Gap: f.Bound.Gap + r.Gap, Missed: f.Bound.Missed || r.Missed, Beaten: f.Bound.Beaten || r.Beaten}
	}
	return q.Answer(f.Table(), tidepool.Heading{Status: tidepool.StatusOK}, tidepool.Number{}), candidate
}

const enough = 240

func router(firmware string, loss float64) mesh.Record {
	return mesh.NewRecord(map[string]mesh.Value{"firmware": mesh.Category(firmware), "loss": mesh.Number(loss)})
}

func routers(n int, record func(i int) mesh.Record) (records []mesh.Record) {
	for i := range n {
		records = append(records, record(i))
	}
	return records
}

func shown(v any) string {
	text, _ := json.Marshal(v)
	return string(text)
}

func TestTheCommonestStringsAreFoundAmongManyRareOnes(t *testing.T) {
	records := routers(1500, func(i int) mesh.Record { return router(fmt.Sprint("rare ", i), float64(i)/3000) })
	for common := range 40 {
		records = append(records, routers(50-common, func(int) mesh.Record { return router(fmt.Sprint("v", common), 0.75) })...)
	}
	a, _ := mix(t, "count, max(loss), min(loss) by firmware", records, enough)
	if len(a.Rows) != rider.MaxNamed+1 || a.Sampled || a.Unseen != 0 {
		t.Fatalf("got %s", shown(a))
	}
	for i, row := range a.Rows {
		name, count, least := fmt.Sprint("v", i-1), float64(51-i), 0.75
		if i == 0 {
			name, count, least = "other", 1500+(18+11)*4, 0
		}
		if *row.By["firmware"] != name || row.Count.Value != count || row.Figures["min(loss)"].Number() != (tidepool.Number{Value: least, Low: least, High: least, Served: true}) {
			t.Errorf("got %s, want %v routers on %s", shown(row), count, name)
		}
	}
}

func TestStringsThatAreAllRareAreSampled(t *testing.T) {
	a, _ := mix(t, "count by firmware", routers(1000, func(i int) mesh.Record { return router(fmt.Sprint(i), 0) }), enough)
	if !a.Sampled || len(a.Rows) != 33 || a.Rows[32].Count.High != 1 || a.Rows[0].Count.Value != 968 {
		t.Errorf("got %s", shown(a))
	}
}

func TestBoundsHoldAndListsAreExactOnlyIfTheyAreHoweverEarlyTheMixingEnds(t *testing.T) {
	records := routers(101, func(i int) mesh.Record { return router("a", float64(i)/100) })
	seen := map[string]bool{}
	for exchanges := 0; exchanges < enough; exchanges += 3 {
		a, _ := mix(t, "mean(loss), p90(loss), trimmed_mean(loss), sum(loss), variance(loss), max(loss)", records, exchanges)
		for name, truth := range map[string]float64{"mean(loss)": 0.5, "p90(loss)": 0.9, "trimmed_mean(loss)": 0.5, "sum(loss)": 50.5, "variance(loss)": 0.085, "max(loss)": 1} {
			n := a.Rows[0].Figures[name].Number()
			if seen[fmt.Sprint(name, n.Served)] = true; n.Served && (truth < n.Low || truth > n.High) {
				t.Errorf("after %d exchanges %s is %+v, and truly %v", exchanges, name, n, truth)
			}
		}
	}
	if len(seen) != 12 {
		t.Errorf("each figure must be refused at first and served later: %v", seen)
	}
}

func TestAListHasNamesOnlyWhereChosenAndSaysWhenRoutersMissedIt(t *testing.T) {
	records := []mesh.Record{router("a", 0.1), router("a", 0.5), router("a", 0.5).Named("Mill Lane"), router("a", 0.5), router("a", 0.2), router("b", 0.9).Named("filtered")}
	const question = "top 4 loss where firmware = a"
	a, _ := mix(t, question, records, enough)
	want := `{"status":"ok","exact":true,"values":[{"value":0.5,"name":"Mill Lane"},{"value":0.5},{"value":0.5},{"value":0.2}]}`
	if got := shown(a.Rows[0].Figures["top 4 loss"]); got != want || a.Missed.High != 0 {
		t.Errorf("got %s", shown(a))
	}
	a, _ = mix(t, question, append(records, mesh.Record{}, mesh.Record{}), enough)
	if *a.Rows[0].Figures["top 4 loss"].Exact || a.Missed.Low != 2 || a.Missed.High != 2 {
		t.Errorf("with two that missed it, got %s", shown(a))
	}
	for _, text := range []string{question, "max(loss), count by firmware"} {
		if strings.Contains(parsed(t, text).Entry(1, records[5], time.Time{}, 1), "filtered") {
			t.Errorf("%s: the name leaves a router that is in no list", text)
		}
	}
}

func TestASmallGroupHasOnlyItsCountEvenInWhatRoutersPassOn(t *testing.T) {
	withLoner := func(loss float64) (*tidepool.AskAnswer, string) {
		none := router("", 0.25).Without("firmware")
		return mix(t, "mean(loss), max(loss) by firmware", []mesh.Record{router("SNAPSHOT", loss), router("snapshot", 0), none, none, none}, enough)
	}
	a, candidate := withLoner(0.5)
	if _, other := withLoner(0.9); other != candidate {
		t.Error("the candidate depends on a value of a group of two")
	}
	want := `{"by":{"firmware":"Snapshot"},"count":{"value":2,"low":2,"high":2},"figures":{"max(loss)":{"status":"min_group"},"mean(loss)":{"status":"min_group"}}}`
	if shown(a.Rows[1]) != want || a.Rows[0].By["firmware"] != nil || a.Rows[0].Figures["mean(loss)"].Number().Value != 0.25 {
		t.Errorf("got %s", shown(a.Rows))
	}
	silent := router("a", 0).Without("loss")
	a, _ = mix(t, "top 3 loss, mean(signal)", []mesh.Record{router("a", 0.5), silent, silent, silent}, enough)
	if got := shown(a.Rows[0].Figures); got != `{"mean(signal)":{"status":"no_values"},"top 3 loss":{"status":"min_group"}}` {
		t.Errorf("with one value among four routers, got %s", got)
	}
}

func TestSevenHundredGroupsWithAMeanFit(t *testing.T) {
	records := routers(2100, func(i int) mesh.Record {
		return router(fmt.Sprint(i%700/25), float64(i)/2100).With("model", mesh.Category(fmt.Sprint(i%25)), time.Time{})
	})
	a, _ := mix(t, "mean(loss) by firmware, model", records, enough)
	if len(a.Rows) != 700 || !a.Rows[699].Figures["mean(loss)"].Number().Served {
		t.Errorf("got %.600s", shown(a))
	}
}

func TestTooManyGroupsAreSaidToBe(t *testing.T) {
	a, _ := mix(t, "count by firmware", routers(120, func(i int) mesh.Record { return router(fmt.Sprintf("%0250d", i), 0) }), enough)
	if a.Status != tidepool.StatusTooLarge || len(a.Rows) != 0 {
		t.Errorf("got %.300s", shown(a))
	}
}

func TestACountOfAnyFieldKeepsToMinGroup(t *testing.T) {
	silent := router("a", 0).Without("loss")
	a, _ := mix(t, "count(loss), count(firmware), count(signal)", []mesh.Record{router("b", 0.5), silent, silent, silent, silent.Without("firmware").With("model", mesh.Category("m"), time.Time{})}, enough)
	want := `{"count(firmware)":{"status":"ok","value":4,"low":4,"high":4},"count(loss)":{"status":"min_group"},"count(signal)":{"status":"ok","value":0,"low":0,"high":0}}`
	if got := shown(a.Rows[0].Figures); got != want {
		t.Errorf("got %s", got)
	}
}

func TestAFilterIgnoresTheCaseOfUnlistedValuesToo(t *testing.T) {
	records := []mesh.Record{router("Beta", 0), router("beta", 0), router("snapshot", 0), router("gamma", 0)}
	for filter, want := range map[string]float64{"= BETA": 2, "!= beta": 2, "in (Gamma, SNAPSHOT)": 2, "= bet": 0} {
		if a, _ := mix(t, "count where firmware "+filter, records, enough); a.Rows[0].Count.Value != want {
			t.Errorf("%s: got %s", filter, shown(a.Rows))
		}
	}
}

func TestAMeshFilesStricterMinGroupHidesFiguresAndSplitsNoQuestion(t *testing.T) {
	key := mesh.NewSigningKey()
	file := &mesh.File{Name: "test", Revision: &mesh.Revision{Questions: fields}}
	file.Signers = append(file.Signers, key.Signer())
	signed, err := file.Sign(key, 1, 1, fields)
	if err != nil {
		t.Fatal(err)
	}
	file.Revision = &mesh.Revision{Questions: fields.WithMinGroup(5)}
	guarded, err := file.Verify(signed.Document)
	if err != nil {
		t.Fatal(err)
	}
	q, err := Parse("mean(loss)", guarded.Questions)
	if err != nil {
		t.Fatal(err)
	}
	if r := router("a", 0.5); q.Entry(7, r, time.Time{}, 0) != parsed(t, "mean(loss)").Entry(7, r, time.Time{}, 0) {
		t.Error("a router with another file hands in another entry")
	}
	for count, want := range map[float64]string{4: tidepool.StatusMinGroup, 5: tidepool.StatusOK} {
		var column rider.Figures
		column.Count = tidepool.Number{Served: true, Value: count, Low: count, High: count}
		column.Mean = &column.Count
		if got := q.row(rider.Group{Columns: []rider.Figures{column}}).Figures["mean(loss)"].Status; got != want {
			t.Errorf("a group of %v is %q", count, got)
		}
	}
}
