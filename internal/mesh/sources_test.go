package mesh

import (
	"strings"
	"testing"
)

func TestABadSourcesFileGivesTheLineAndTheCause(t *testing.T) {
	const head = "[sources.a]\nfile = '/x'\n"
	for text, want := range map[string]string{
		"[source.a]":                                               `line 1: source: unknown key "source"; did you mean "sources"?`,
		"[sources.a]\nfields.n = {}":                               "line 1: sources.a: needs just one of command, file and url",
		head + "command = 'x'\nfields.n = {}":                      "line 1: sources.a: needs just one of",
		head:                                                       "line 1: sources.a: fills no field",
		head + "every = 10":                                        "line 3: sources.a.every: must be a time with its unit",
		head + "every = '1ms'":                                     "line 3: sources.a.every: must be from 100ms to",
		"[sources.a]\ncommand = []":                                "line 2: sources.a.command: must name a program",
		"[sources.a]\ncommand = 'x'\nmax_age = '1m'":               "line 3: sources.a.max_age: goes only with file",
		"[sources.a]\nurl = 'http://192.0.2.1/metrics'":            `line 2: sources.a.url: "192.0.2.1" is not this router`,
		"[sources.a]\nurl = 'http://127.0.0.1.example/'":           "is not this router",
		"[sources.a]\nurl = '127.0.0.1:9100'":                      "line 2: sources.a.url: must look like",
		head + "fields.n = 'a.b'":                                  "line 3: sources.a.fields.n: must be a table",
		head + "fields.n = { jsno = 'a' }":                         `line 3: sources.a.fields.n.jsno: unknown key "jsno"; did you mean "json"?`,
		head + "[sources.a.fields.n]\n\njson = 'a..b'":             `line 5: sources.a.fields.n.json: "a..b" is not a path`,
		head + "fields.n = { series = 'a{b=~\"c\"}' }":             "line 3: sources.a.fields.n.series: a label can be compared with = and != only",
		head + "fields.n = { json = 'a', word = 1 }":               "word: does not go with json",
		head + "fields.n = { json = 'a', label = 'b' }":            "label: goes only with series",
		head + "fields.n = { word = 0 }":                           "word: counts the words of a line from 1",
		head + "fields.n = { over = 0 }":                           "over: must not be 0",
		head + "fields.n = { times = nan }":                        "times: NaN is not a number",
		head + "fields.n = { json = 'a', over = ['b', 'c..'] }":    `over: item 2 "c.." is not a path`,
		head + "fields.n = { combine = 'summ' }":                   `did you mean "sum"?`,
		head + "fields.n = { combine = 'count', rate = true }":     "a count has no rate",
		head + "fields.m = { json = 'a' }\nfields.n = {}":          "line 4: sources.a.fields.n: reads the reply as plain text, and m reads it as JSON",
		head + "fields.n = {}\n[sources.b]\nfile='y'\nfields.N={}": "line 6: sources.b.fields.N: the source a fills this field too",
	} {
		if _, err := ParseSources(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngot %v, want %s", text, err, want)
		}
	}
}

func TestASourceNeedsOnlyAPlaceAndAField(t *testing.T) {
	sources, err := ParseSources("[Sources.a]\nURL = ' http://[::1]:9100/metrics '\nfields.load = { series = 'node_load1' }")
	if err != nil || len(sources) != 1 {
		t.Fatal(sources, err)
	}
	if s := sources[0]; s.URL != "http://[::1]:9100/metrics" || s.Every != defaultEvery || s.Timeout != defaultTimeout || !s.Fields[0].IsPlain() {
		t.Errorf("got %+v", s)
	}
}
