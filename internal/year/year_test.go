package year

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// The longest epoch makes a year short.
const epoch = time.Hour

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// router plays a node: it serves an answer every half epoch, and keeps its year on a real disk.
type router struct {
	t testing.TB
	*Year
	dir, identity string
	questions     *mesh.Questions
	now           time.Time
	uptime        time.Duration
	confirmed     bool
	// writes and worn are of all its processes.
	writes, worn int
}

func newRouter(t testing.TB, fields, districts int) *router {
	r := &router{t: t, dir: t.TempDir(), identity: "m", now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(-epoch / 2)}
	r.ask(fields, districts, "s")
	r.start()
	t.Cleanup(func() { r.disk.Close() })
	return r
}

// ask has the fields n0, n1 and so on, each by the districts d0, d1 and so on.
func (r *router) ask(fields, districts int, unit string) {
	values := make([]string, districts)
	for i := range values {
		values[i] = fmt.Sprintf("'d%d'", i)
	}
	text := fmt.Sprintf("[fields.region]\ntype = 'category'\nvalues = [%s]\n", strings.Join(values, ","))
	for i := range fields {
		text += fmt.Sprintf("[fields.n%d]\ntype = 'number'\nby = ['region']\nunit = %q\n", i, unit)
	}
	var err error
	r.questions, err = mesh.ParseQuestions([]byte(text))
	must(r.t, err)
}

func (r *router) start() {
	disk, err := store.Open(r.dir)
	must(r.t, err)
	r.Year, r.uptime = New(disk, r.identity, epoch), 0
	r.keep(false)
}

func (r *router) keep(stopping bool) {
	before := r.disk.Writes()
	if r.Keep(r.uptime, r.now, stopping); r.disk.Writes() > before {
		r.writes++
		r.worn += store.SaveWear(r.open.snapshot())
	}
}

func (r *router) powerCut() {
	must(r.t, r.disk.Close())
	r.start()
}

func (r *router) restart() {
	r.keep(true)
	r.powerCut()
}

func within(x, doubt float64) *tidepool.Number {
	return &tidepool.Number{Value: x, Low: x - doubt, High: x + doubt, Served: true}
}

// answer has 3 routers in each district, and for each field some mean, which is i more in the i-th district.
func (r *router) answer(mean *tidepool.Number) *tidepool.Answer {
	districts := r.questions.Field("region").Values
	counts, groups := map[string]tidepool.Number{}, map[string]tidepool.FieldFigures{}
	for i, d := range districts {
		counts[d] = *within(3, 0)
		groups[d] = tidepool.FieldFigures{Mean: &tidepool.Number{Value: mean.Value + float64(i), Low: mean.Low + float64(i), High: mean.High + float64(i), Served: mean.Served}}
	}
	a := &tidepool.Answer{Figures: tidepool.Figures{Count: *within(3*float64(len(districts)), 0), Fields: map[string]tidepool.FieldFigures{}}}
	for _, f := range r.questions.Fields {
		a.Fields[f.Name] = tidepool.FieldFigures{Mean: mean, Sum: within(100, 0), By: map[string]map[string]tidepool.FieldFigures{"region": groups}}
	}
	a.Fields["region"] = tidepool.FieldFigures{Counts: counts}
	return a
}

func (r *router) serveAnswer(a *tidepool.Answer) {
	r.now, r.uptime = r.now.Add(epoch/2), r.uptime+epoch/2
	a.Epoch.End = r.now
	r.Add(a, r.questions, r.confirmed)
	r.keep(false)
}

func (r *router) serve(mean float64, length time.Duration) {
	a := r.answer(within(mean, 0))
	for range length / (epoch / 2) {
		r.serveAnswer(new(*a))
	}
}

func (r *router) tryReport(q tidepool.ReportQuery) (report tidepool.Report, err error) {
	err = r.Fetch(r.t.Context(), q.Month, func(m *Fetched) (err error) {
		report, err = m.Report(q)
		return err
	})
	return report, err
}

func (r *router) report(q tidepool.ReportQuery) tidepool.Report {
	r.t.Helper()
	report, err := r.tryReport(q)
	must(r.t, err)
	return report
}

func describe(s *tidepool.Summary) string {
	if s == nil {
		return "none"
	}
	return fmt.Sprint(s.Lowest, " ", s.Mean.Value, " ", s.Highest)
}

// expect checks the hours that a month has answers for, and the mean of n0 over them.
func (r *router) expect(month string, hours float64, want string) {
	r.t.Helper()
	report := r.report(tidepool.ReportQuery{Month: month})
	if got := describe(report.Series[1].Whole); got != want || report.Whole.AnsweredSeconds != hours*3600 {
		r.t.Errorf("%s has %s over %v h, want %s over %v h", month, got, report.Whole.AnsweredSeconds/3600, want, hours)
	}
}

func TestABadSpellShowsInItsDayAndMonthAYearLater(t *testing.T) {
	r := newRouter(t, 2, 4)
	r.serve(0.02, 9*day)
	r.serve(0.3, 6*time.Hour)
	r.restart()
	r.serve(0.02, 18*time.Hour+(21+365)*day-31*day)
	r.serve(0.02, 31*day)
	r.restart()
	r.expect("2027-01", 744, "0.02 0.022258 0.3")
	r.expect("2027-02", 672, "0.02 0.02 0.02")
	january := r.report(tidepool.ReportQuery{Month: "2027-01", By: "region", Group: "d2", Steps: true})
	counts, means := january.Series[0], january.Series[1]
	if got := fmt.Sprint(len(january.Months), len(january.Steps), january.Steps[9].From.Day(), "|", describe(counts.Whole), "|", describe(means.Steps[8]), "|", describe(means.Steps[9])); got != "13 31 10|3 3 3|2.02 2.02 2.02|2.02 2.09 2.3" {
		t.Error(got)
	}
	r.serve(0.02, day)
	if _, err := r.tryReport(tidepool.ReportQuery{Month: "2027-01"}); !errors.Is(err, ErrNoMonth) || !strings.Contains(err.Error(), "it has 2027-02, ") {
		t.Errorf("the 14th month back: %v", err)
	}
}

func TestBoundsHoldThroughRoundingAndRestarts(t *testing.T) {
	random := rand.New(rand.NewPCG(68, 4))
	for range 30 {
		r, size := newRouter(t, 1, 1), math.Pow(10, 60*random.Float64()-30)
		least, most, total, served := math.Inf(1), math.Inf(-1), 0.0, 0.0
		const answers = 200
		for range answers {
			truth, doubt := size*(random.Float64()-0.3), size*random.Float64()/1000
			n := within(truth+doubt*(2*random.Float64()-1), doubt)
			if n.Served = random.IntN(10) > 0; n.Served {
				least, most, total, served = min(least, truth), max(most, truth), total+truth, served+1
			}
			if r.serveAnswer(r.answer(n)); random.IntN(20) == 0 {
				r.restart()
			}
		}
		s := r.report(tidepool.ReportQuery{}).Series[1].Whole
		holds := s.Lowest <= least && most <= s.Highest && s.Mean.Low <= total/served && total/served <= s.Mean.High
		tight := least-s.Lowest < size/100 && s.Highest-most < size/100 && s.Mean.High-s.Mean.Low < size/100
		if !holds || !tight && size > 1e-28 || math.Abs(s.Share-served/answers) > 0.001 {
			t.Errorf("got %+v, and the truth is %g, %g, %g in %v answers", *s, least, total/served, most, served)
		}
	}
}

func TestDecimalsAreRoundedAsAsked(t *testing.T) {
	random := rand.New(rand.NewPCG(68, 5))
	for range 100_000 {
		x := (random.Float64() - 0.5) * math.Pow(10, 75*random.Float64()-40)
		if low, high := rounded(x, down), rounded(x, up); low > x || high < x || high-low > max(math.Abs(x)*1.001e-4, 1.001e-32) {
			t.Fatalf("%g lies between %g and %g", x, low, high)
		}
	}
	for _, x := range []float64{0, 0.02, -0.3, 99_999, 100_000, 4_000_100, 1e-5} {
		if rounded(x, down) != x || rounded(x, up) != x {
			t.Errorf("%g does not stay", x)
		}
	}
}

func TestEveryMeshFitsItsRoomAndItsRationOrNamesWhatDoesNot(t *testing.T) {
	for _, c := range []struct{ fields, districts, steps, omitted int }{{2, 4, 31, 0}, {3, 30, 12, 0}, {10, 8, 15, 0}, {3, 400, 1, 0}, {5, 400, 1, 773}} {
		r := newRouter(t, c.fields, c.districts)
		r.serve(1, 31*day)
		report := r.report(tidepool.ReportQuery{By: "region", Steps: true})
		omitted := 0
		for _, o := range report.Omitted {
			omitted += o.Count
		}
		file, err := os.Stat(filepath.Join(r.dir, string(r.open.Month.file())))
		must(t, err)
		t.Logf("%d fields by %d: %d steps, %d bytes, a day %.1f writes and %d bytes", c.fields, c.districts, len(report.Steps), file.Size(), float64(r.writes)/31, r.worn/31)
		if len(report.Steps) != c.steps || omitted != c.omitted || len(report.Series)+omitted != (c.fields+1)*c.districts || report.Whole.AnsweredSeconds != (31*day).Seconds() {
			t.Errorf("%+v: %d steps, %d series and %+v", c, len(report.Steps), len(report.Series), report.Omitted)
		}
		if file.Size() > 60<<10 || r.worn > 32*int(ration) || r.writes < 2*31 {
			t.Errorf("%+v: the file has %d bytes, and %d writes took %d", c, file.Size(), r.writes, r.worn)
		}
	}
}

func TestARevisionAddsSeriesAndTakesNone(t *testing.T) {
	r := newRouter(t, 1, 2)
	r.serve(1, 20*day)
	r.ask(1, 3, "ms") // as an earlier release could sign
	r.serve(1000, day)
	r.restart()
	r.ask(4, 400, "ms") // for which no step of its own has room
	r.serve(1000, 10*day)
	report := r.report(tidepool.ReportQuery{Steps: true})
	var got []string
	for _, s := range report.Series {
		if s.Figure == mean && s.Field == "n0" {
			got = append(got, fmt.Sprint(s.Unit, " ", describe(s.Whole), " ", s.Whole.Share))
		}
	}
	if want := []string{"s 1 1 1 0.645", "ms 1000 1000 1000 0.355"}; !slices.Equal(got, want) || report.Whole.AnsweredSeconds != (31*day).Seconds() || len(report.Omitted) == 0 {
		t.Errorf("got %q over %+v, without %+v", got, report.Whole, report.Omitted)
	}
}

func TestOnlyAnswersOfAMeshCount(t *testing.T) {
	r := newRouter(t, 1, 2)
	r.serve(1, time.Hour)
	for _, count := range []tidepool.Number{{}, *within(1, 0), *within(2, 0)} {
		a := r.answer(within(count.Value+2, 0))
		a.Count, a.Scope.Kind = count, tidepool.ScopePartition
		r.serveAnswer(a)
	}
	founder := r.answer(within(99, 0))
	founder.Count, founder.Scope.Joining = *within(1, 0), 5
	r.serveAnswer(founder)
	r.serveAnswer(r.answer(within(1e100, 0)))
	r.expect("", 2, "1 2 4")
	if whole := r.report(tidepool.ReportQuery{}).Whole; whole.PartitionSeconds != 1800 {
		t.Errorf("got %+v", whole)
	}
}

func TestAPowerCutLosesHoursAndNoLoopWearsTheFlash(t *testing.T) {
	r := newRouter(t, 3, 400)
	r.serve(1, 3*time.Hour)
	r.restart()
	r.serve(5, time.Hour)
	r.powerCut()
	r.expect("2027-01", 3, "1 1 1")

	r.worn = 0
	for range 4 * 48 {
		r.serve(1, epoch/2)
		r.restart()
	}
	for range 2 * 48 { // the clock jumps between two months
		r.serve(1, epoch/2)
		r.now = r.now.AddDate(0, 1, 0)
		r.serve(1, epoch/2)
		r.now = r.now.AddDate(0, -1, 0)
	}
	if days := 8; r.worn > (days+3)*int(ration) { // a day saved up, the first leap, which passes for time off, and the last write
		t.Errorf("%d writes took %d bytes", r.writes, r.worn)
	}
}

func TestAWrongClockOrMeshFileSpoilsNoMonth(t *testing.T) {
	r := newRouter(t, 1, 1)
	r.serve(1, 40*day)
	present := r.now
	for _, months := range []int{-1, -store.Months} {
		r.now = present.AddDate(0, months, 0)
		r.serve(9, 5*time.Hour)
		r.now = present
		r.restart()
	}
	r.identity = "another"
	r.restart()
	r.serve(9, 5*time.Hour)
	r.expect("2027-02", 5, "9 9 9")
	r.identity, r.now = "m", present
	r.restart()
	r.expect("2027-01", 744, "1 1 1")
	r.expect("2027-02", 216, "1 1 1")

	r.now = present.AddDate(0, 0, 5)
	r.serve(9, day)
	r.now = present
	r.serve(9, time.Hour) // which looks like a clock that has gone back
	r.confirmed = true
	r.serve(1, 4*time.Hour)
	r.expect("2027-02", 220, "1 1 1")
}

func TestADamagedMonthCostsOnlyItself(t *testing.T) {
	r := newRouter(t, 1, 1)
	r.serve(1, 70*day)
	must(t, os.WriteFile(filepath.Join(r.dir, string(monthOf(r.now.AddDate(0, -1, 0)).file())), []byte("junk"), 0o600))
	if _, err := r.tryReport(tidepool.ReportQuery{Month: "2027-02"}); err == nil || len(r.disk.Faults()) != 1 {
		t.Errorf("got %v and %v", err, r.disk.Faults())
	}
	r.restart()
	if months := r.report(tidepool.ReportQuery{}).Months; !slices.Equal(months, []string{"2027-01", "2027-03"}) || len(r.disk.Faults()) != 0 {
		t.Errorf("got %v and %v", months, r.disk.Faults())
	}
}

func TestABadQuerySaysWhatThereIs(t *testing.T) {
	r := newRouter(t, 1, 2)
	if _, err := r.tryReport(tidepool.ReportQuery{}); !errors.Is(err, ErrNoMonth) {
		t.Error(err)
	}
	r.serve(1, time.Hour)
	for q, want := range map[tidepool.ReportQuery]string{
		{Month: "January"}: "like 2027-01", {By: "n0"}: "those of 2027-01 are: region", {By: "region", Group: "d7"}: `region had no value "d7"`, {Group: "d0"}: "by a category",
	} {
		if _, err := r.tryReport(q); !errors.Is(err, ErrQuery) || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v", q, err)
		}
	}
}

func BenchmarkYear(b *testing.B) {
	for _, districts := range []int{4, 400} {
		r := newRouter(b, 3, districts)
		r.serve(1, 40*day)
		a := r.answer(within(1, 0))
		a.Epoch.End = r.now
		b.Run(fmt.Sprint("add/", districts), func(b *testing.B) {
			for b.Loop() {
				a.Epoch.End = a.Epoch.End.Add(time.Millisecond)
				r.Add(a, r.questions, false)
			}
		})
		b.Run(fmt.Sprint("report/", districts), func(b *testing.B) {
			for b.Loop() {
				r.report(tidepool.ReportQuery{Month: "2027-01", By: "region", Steps: true})
			}
		})
	}
}
