package query

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

var fields = func() *mesh.Questions {
	q, err := mesh.ParseQuestions([]byte(`
[fields]
uplink_mbps = {type = "number", min = 0}
loss        = {type = "number", min = 0, max = 1}
signal      = {type = "number"}
region      = {type = "category", values = ["north", "south"]}
firmware    = {type = "category", values = ["23.05.5", "Snapshot"], open = true}
model       = {type = "category", values = ["wr841"], open = true}
`))
	if err != nil {
		panic(err)
	}
	return q
}()

func parsed(t testing.TB, text string) *Query {
	t.Helper()
	q, err := Parse(text, fields)
	if err != nil {
		t.Fatal(err)
	}
	return q
}

func TestAMistakeIsNamedWithItsPlace(t *testing.T) {
	for marked, cause := range map[string]string{
		`»`:                                 "expected a figure",
		`count,»`:                           "found the end of the question",
		`»meen(loss)`:                       `did you mean "mean"`,
		`mean(»los)`:                        `did you mean "loss"`,
		`mean »loss`:                        "expected `(`",
		`mean(»region)`:                     "try `count by region`",
		`»p100(loss)`:                       "below 100",
		`trimmed_mean(loss, »50)`:           "below 50",
		`top »loss`:                         "from 1 to 50",
		`top »51 loss`:                      "from 1 to 50",
		`top 3 loss by »region`:             "takes no `by`",
		`count, »count`:                     "asked twice",
		`count »mean(loss)`:                 "expected a comma",
		`count by »loss`:                    "takes a category",
		`count by region, »region`:          "named twice",
		`count by region, model, »firmware`: "at most 2",
		`count where region = »"nörth"`:     `did you mean "north"`,
		`count where model = "é" and region »< "a"`: "no order",
		`count where model = »"wr841`:               "never closed",
		`count where loss > »5`:                     "write a percentage",
		`count where loss > »nan`:                   "takes a number",
		`count where uplink_mbps < »20mbps`:         "without a unit",
		`count where uplink_mbps < 20»%`:            "no fraction",
		`count where uplink_mbps < 18»,5`:           "expected `and`",
		`count where loss > 0 »&& loss < 1`:         "`and` or `or`",
		`count where (loss > 0»`:                    "expected `)`",
		`count where loss»`:                         "expected =",
		`p1(loss),p2(loss),p3(loss),p4(loss),p5(loss),p6(loss),p7(loss),p8(loss),»count`: "at most 8",
		strings.Repeat("(", mesh.MaxAskBytes) + "»(":                                     "the limit is 1000",
	} {
		before, after, _ := strings.Cut(marked, "»")
		_, err := Parse(before+after, fields)
		if e, ok := errors.AsType[*Error](err); !ok || e.Column != len([]rune(before))+1 || !strings.Contains(e.Cause, cause) {
			t.Errorf("%.80s: got %v, want %s", marked, err, cause)
		}
	}
	_, err := Parse("count,\nmean(los)", fields)
	if want := "\n  count, mean(los)\n              ^"; !strings.HasSuffix(err.Error(), want) {
		t.Errorf("got %v, want it to end in %s", err, want)
	}
}

func TestFiltersAsPeopleTypeThem(t *testing.T) {
	record := mesh.NewRecord(map[string]mesh.Value{
		"loss": mesh.Number(0.07), "signal": mesh.Number(-70), "region": mesh.Category("north"), "firmware": mesh.Category("24.10.1"), "model": mesh.Category(`a "b"`),
	})
	for filter, want := range map[string]truth{
		`firmware = "24.10.1"`:                              yes,
		`firmware == 24.10.1`:                               yes,
		"Firmware\u00a0= “24.10.1”\r\n":                     yes,
		`firmware = "24.10"`:                                no,
		`firmware = other`:                                  yes,
		`model = "a \"b\""`:                                 yes,
		`region = 'North' AND signal<-60`:                   yes,
		`region in (south, north)`:                          yes,
		`region not in (south, north)`:                      no,
		`loss = 7% and loss >= 0.07 and loss <= 7e-2`:       yes,
		`loss > 7% or loss <> 0.07`:                         no,
		`region = north or loss = 0 and signal = 0`:         yes,
		`(region = north or loss = 0) and signal = 0`:       no,
		`uplink_mbps < 20`:                                  unknown,
		`not uplink_mbps < 20`:                              unknown,
		`uplink_mbps < 20 or loss > 0`:                      yes,
		`uplink_mbps is missing and loss is not missing`:    yes,
		`uplink_mbps is not missing or not loss is missing`: yes,
	} {
		got := parsed(t, "count where "+filter).filter(func(f *mesh.Field) (mesh.Value, bool) { return f.Current(record, time.Time{}) })
		if got != want {
			t.Errorf("%s: got %d, want %d", filter, got, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(`count, mean(loss), p95(uplink_mbps) where firmware = "24.10.1" and not (loss in (1%, 0) or signal is missing) by model, region`)
	f.Add(`top 10 loss, bottom 2 (signal), trimmed_mean(loss, 5%), trimmed_mean(loss), median(loss), p50(loss), count(*)`)
	f.Fuzz(func(t *testing.T, text string) {
		q, err := Parse(text, fields)
		if err == nil && q.Entry(1, mesh.Record{}, time.Time{}, 1) == "" || err != nil && !strings.HasSuffix(err.Error(), "^") {
			t.Errorf("%q has neither an entry nor an error with a place: %v", text, err)
		}
	})
}

func TestAFilterThatWasSignedWithoutAUnitIsReadUnderNoUnit(t *testing.T) {
	key := mesh.NewSigningKey()
	file := &mesh.File{Name: "test", Revision: &mesh.Revision{Questions: fields}}
	file.Signers = append(file.Signers, key.Signer())
	q, err := Parse("count where signal < 25", fields)
	if err != nil {
		t.Fatal(err)
	}
	ask, err := file.SignAsk(key, q.Text, q.Units(), 0, time.Unix(3600, 0))
	if err != nil {
		t.Fatal(err)
	}
	for settings, read := range map[string]bool{"": true, "unit = 'mW'": false} {
		revised, err := mesh.ParseQuestions([]byte("[fields.signal]\ntype = 'number'\n" + settings))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := ParseSigned(ask, revised); (err == nil) != read {
			t.Errorf("under %q: %v", settings, err)
		}
	}
}
