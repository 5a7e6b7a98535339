package mesh

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func mustRecord(t *testing.T, q *Questions, text string) Record {
	t.Helper()
	r, err := q.ParseRecord([]byte(text), noon)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func wantJSON(t *testing.T, v any, want string) {
	t.Helper()
	if got, err := json.Marshal(v); err != nil || string(got) != want {
		t.Errorf("got %s (%v), want %s", got, err, want)
	}
}

func TestParseRecord(t *testing.T) {
	q := mustQuestions(t, referenceText())
	wantJSON(t, mustRecord(t, q, `{"uplink_mbps": 18.5, "region": "r1", "loss": -0}`), `{"loss":0,"region":"r1","uplink_mbps":18.5}`)
	wantJSON(t, mustRecord(t, q, "\ufeff{\"loss\": null}\r\n"), `{}`)
	for text, want := range map[string]string{
		`{"loss": 1.5}`:             "loss: 1.5 is above the maximum, 1",
		`{"uplink_mbps": -1}`:       "uplink_mbps: -1 is below the minimum, 0",
		`{"loss": 1e999}`:           `"loss": the number is too large`,
		`{"loss": NaN}`:             "NaN and infinity are not allowed",
		`{"loss": "0.1"}`:           `loss: takes a number, not the text "0.1"`,
		`{"loss": [1]}`:             "a value is a number, a text or null",
		`{"region": 1}`:             `region: takes a text such as "r0"`,
		`{"region": "moon"}`:        `region: unknown value "moon"; expected one of r0, r1`,
		`{"region": "R1"}`:          `did you mean "r1"?`,
		`{"los": 0}`:                `unknown field "los"; did you mean "loss"?`,
		`{"speed": null}`:           `unknown field "speed"`,
		`{"loss": 0, "loss": null}`: `"loss" is given twice`,
		`{"loss": 0`:                "not valid JSON",
		`{"loss": 0,}`:              "not valid JSON",
		`{} {}`:                     "something follows",
		`null`:                      "a record is a JSON object",
		``:                          "a record is a JSON object",
		strings.Repeat(" ", MaxRecordBytes) + "{}": "larger than the limit",
	} {
		_, err := q.ParseRecord([]byte(text), noon)
		wantError(t, err, want)
	}
}

func TestPatchLeavesOtherFieldsAndTheirTimes(t *testing.T) {
	q, later := mustQuestions(t, referenceText()), noon.Add(time.Hour)
	before := mustRecord(t, q, `{"uplink_mbps": 18.5, "loss": 0.1, "region": "r0"}`)
	patch, err := q.Assignments([]string{"Region = R1", "loss="})
	if err != nil {
		t.Fatal(err)
	}
	after, err := q.Patch(before, patch, later)
	if err != nil {
		t.Fatal(err)
	}
	wantJSON(t, StoredRecord(after),
		`{"region":{"value":"r1","set_at":"2027-01-05T13:00:00Z"},"uplink_mbps":{"value":18.5,"set_at":"2027-01-05T12:00:00Z"}}`)
	wantJSON(t, before, `{"loss":0.1,"region":"r0","uplink_mbps":18.5}`)
	for word, want := range map[string]string{
		"loss": "not FIELD=VALUE", "loss=nan": "NaN is not a number", "loss=inf": "above the maximum",
		"loss=0,5": `takes a number, not the text "0,5"`, "speed=1": "unknown field",
	} {
		_, err := q.Assignments([]string{word})
		wantError(t, err, want)
	}
}

func TestAFieldThatTheQuestionsLackCanBeRemovedOnlyIfItIsHeld(t *testing.T) {
	q := mustQuestions(t, referenceText())
	patch, err := q.Assignments([]string{"regoin="})
	if err != nil {
		t.Fatal(err)
	}
	if after, err := q.Patch(NewRecord(map[string]Value{"regoin": Category("r0")}), patch, noon); err != nil || after.Len() != 0 {
		t.Errorf("got %v, %v", after, err)
	}
	_, err = q.Patch(Record{}, patch, noon)
	wantError(t, err, `did you mean "region"`)
}

func TestRecordAheadOfTheQuestionsKeepsAdditionsAndRefusesMistakes(t *testing.T) {
	q := mustQuestions(t, referenceText())
	r, err := q.ParseRecordAhead([]byte(`{"clients": 3, "model": "Archer C7", "region": "isles", "loss": 0.1, "jitter": null}`))
	if err != nil {
		t.Fatal(err)
	}
	wantJSON(t, r, `{"clients":3,"loss":0.1,"model":"Archer C7","region":"isles"}`)
	wantJSON(t, q.Current(r, noon), `{"loss":0.1}`)
	for object, want := range map[string]string{
		`{"loss": 2}`: "above the maximum", `{"loss": "0.1"}`: "takes a number", `{"region": 1}`: "takes a text",
		`{"Loss": 0}`: `did you mean "loss"`, `{"region": "R1"}`: `did you mean "r1"`, `{"region": ""}`: "unknown value",
		`{"a b": 1}`: "unknown field", `{"model": "\u001b[2J"}`: "unknown field", `{"clients": 1e200}`: "unknown field",
		`{"clients": 1, "clients": 2}`: "given twice",
	} {
		_, err := q.ParseRecordAhead([]byte(object))
		wantError(t, err, want)
	}
}

func TestLapses(t *testing.T) {
	r := mustRecord(t, mustQuestions(t, referenceText()), `{"uplink_mbps": 18.5, "loss": 0.1, "region": "r1"}`)
	revised := mustQuestions(t, `
fields.uplink_mbps = {type = "number", max_age = "1d"}
fields.region = {type = "category", values = ["north"]}`)
	want := []tidepool.Lapse{
		{Field: "loss", Why: "the questions in force do not have this field"},
		{Field: "region", Why: `not allowed by the questions in force: unknown value "r1"; expected one of north`},
		{Field: "uplink_mbps", Why: "set at 2027-01-05T12:00:00Z, which is more than its max_age of 1d from now"},
	}
	if got := revised.Lapses(r, noon.Add(25*time.Hour)); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	wantJSON(t, revised.Current(r, noon.Add(24*time.Hour)), `{"uplink_mbps":18.5}`)
}

func TestUnknownTimesAgeOnceDated(t *testing.T) {
	q := mustQuestions(t, `fields.x = {type = "number", max_age = "1h"}`)
	r := NewRecord(map[string]Value{"x": Number(1)})
	wantJSON(t, q.Current(r, noon), `{"x":1}`)
	wantJSON(t, q.Current(r.Dated(Moment{Time: noon}).Dated(Moment{Time: noon.Add(2 * time.Hour)}), noon.Add(2*time.Hour)), `{}`)
}

func FuzzRecord(f *testing.F) {
	q := mustQuestions(f, referenceText())
	f.Add([]byte(`{"uplink_mbps": 18.5, "loss": null, "region": "r1"}`))
	f.Add([]byte(`{"region": {"value": "r1", "set_at": "2027-01-05T13:00:00Z"}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var stored StoredRecord
		if json.Unmarshal(data, &stored) == nil && q.Lapses(q.Current(Record(stored), noon), noon) != nil {
			t.Fatal("a lapsed value is current")
		}
		r, err := q.ParseRecord(data, noon)
		if err != nil {
			return
		}
		var plain Record
		text, _ := json.Marshal(r)
		saved, _ := json.Marshal(StoredRecord(r))
		if err := first(q.Check(r), json.Unmarshal(text, &plain), json.Unmarshal(saved, &stored)); err != nil {
			t.Fatal(err)
		}
		if !r.Equal(Record(stored)) || !r.Equal(plain.Dated(Moment{Time: noon})) {
			t.Fatalf("%s did not come back", saved)
		}
	})
}
