package scenario

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

const base = `"name": "test", "seed": 1, "nodes": 100, "epochs": 8, "min_answered": 0.5,
	"records": {"regions": 4, "region_zipf": 1, "uplink": {"dist": "lognormal", "median": 18, "sigma": 1},
		"loss": {"zero_share": 0.5, "mean_of_rest": 0.01}, "outliers": [{"node": 7, "times_median": 10000}]},
	"network": {"loss": 0.25, "duplicate": 0.1, "delay_ms": 2, "jitter_ms": 4}`

func withEvents(events string) string { return `{` + base + `, "events": [` + events + `]}` }

func TestParseNamesTheMistake(t *testing.T) {
	for text, want := range map[string]string{
		``:                                "the file is empty",
		`{` + base:                        "ends before its last }",
		`{` + base + ",\n}":               "line 5: invalid character '}'",
		`[]`:                              "line 1: a scenario must be an object",
		withEvents(`{"at": "1"}`):         "line 4: events.at must be a number, without quotes",
		`{` + base + `} {}`:               "text follows",
		`{` + base + `, "nodez": 3}`:      `unknown key "nodez"`,
		`{` + base + `, "nodes": 0}`:      "nodes is 0",
		`{` + base + `, "nodes": 1e3}`:    "line 4: nodes must be a whole number",
		`{"nodes": 1, "epochs": 1}`:       "lognormal, pareto or tiers",
		withEvents(`{"do": "explode"}`):   "events[0] (explode): unknown",
		withEvents(`{"do": "kill"}`):      "nodes is missing",
		withEvents(`{"do": "partition"}`): "either nodes or at least two sides",
		withEvents(`{"do": "partition", "sides": [0, 0]}`):                       "not all zero",
		withEvents(`{"do": "kill", "nodes": "9-3"}`):                             `nodes is "9-3"`,
		withEvents(`{"do": "kill", "nodes": "random:NaN%"}`):                     "nodes is",
		withEvents(`{"do": "kill", "nodes": 3, "at": -1}`):                       "at is -1",
		withEvents(`{"do": "set_loss", "value": 2}`):                             "value is 2",
		withEvents(`{"do": "join", "nodes": "leader"}`):                          "cannot be aimed",
		withEvents(`{"do": "set_record", "nodes": 1, "value": {"speed": 1}}`):    `unknown key "speed"`,
		withEvents(`{"do": "set_record", "nodes": 1, "value": {"region": 4}}`):   "value.region is 4",
		withEvents(`{"do": "set_record", "nodes": 1, "value": {"region": "x"}}`): "value.region",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("Parse(%.60s...%s) = %v, want an error with %q", text, text[max(len(text)-70, 0):], err, want)
		}
	}
}

func TestRunawayGrowthIsRefused(t *testing.T) {
	f := parse(t, withEvents(`{"do": "join", "nodes": "random:16000000"}`))
	if _, err := Expand(f, time.Minute); err == nil {
		t.Fatal("a plan past the limit on nodes was made")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(withEvents(`{"at": 1, "do": "partition", "sides": [0.7, 0.3], "for": 2}, {"at": 2, "do": "join", "nodes": "random:10%"}`))
	f.Add(withEvents(`{"at": 4, "do": "restart_old_disk", "nodes": 7, "for": 0.2}, {"do":"set_record","nodes":"region:1","value":{"uplink":null}}`))
	f.Fuzz(func(t *testing.T, text string) {
		file, err := Parse([]byte(text))
		if err != nil {
			return
		}
		again, err := Parse(file.Text())
		if err != nil || !reflect.DeepEqual(again.Text(), file.Text()) {
			t.Fatalf("%s does not read back: %v", file.Text(), err)
		}
		small := file.Nodes <= 200 && file.Epochs <= 10
		for _, e := range file.Events {
			small = small && e.Repeat <= 10 && e.Nodes.countOf(file.Nodes) <= 1000
		}
		if small && file.Churn.Join < 0.1 {
			if _, err := Expand(file, time.Minute); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func parse(t *testing.T, text string) File {
	t.Helper()
	f, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestExecutorsAreBackups(t *testing.T) {
	for _, name := range []string{"backups", "executors"} {
		if s, err := ParseSelector(name); err != nil || s.Aim() != AimBackups {
			t.Errorf("%s aims at %q: %v", name, s.Aim(), err)
		}
	}
}
