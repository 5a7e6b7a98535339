package pick

import (
	"encoding/json"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
)

func path(t testing.TB, text string) Selector {
	t.Helper()
	p, err := ParsePath(text)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func series(t testing.TB, text, label string) Selector {
	t.Helper()
	s, err := ParseSeries(text)
	if err != nil {
		t.Fatal(err)
	}
	s.Label = label
	return s
}

func describe(reply io.Reader, s Selector) string {
	found, err := All(reply, []Selector{s})
	if err != nil {
		return "error: " + err.Error()
	}
	var parts []string
	for _, m := range found[0].Matches {
		parts = append(parts, m.Text+string(m.Shape))
	}
	if found[0].Vacant {
		parts = append(parts, "(vacant)")
	}
	return strings.Join(parts, "|")
}

// expect reads the reply whole, a byte at a time, and as an editor on Windows would save it.
func expect(t *testing.T, reply string, s Selector, want string) {
	t.Helper()
	for _, r := range []io.Reader{
		strings.NewReader(reply), iotest.OneByteReader(strings.NewReader(reply)),
		strings.NewReader(byteOrderMark + strings.ReplaceAll(reply, "\n", "\r\n")),
	} {
		if got := describe(r, s); got != want {
			t.Errorf("%s: got %q, want %q", s, got, want)
		}
	}
}

const nested = `{"load": [1, 2.50, 3e2], "eth0.2": {"up": true, "peer": null}, "release": {"version": "24.10"}, "*": 7,
	"radios": {"a": {"clients": {"x": {"signal": -50}, "y": {"signal": -70}}}, "b": {"clients": {}}}, "idle": {}, "big": 18446744073709551615}`

func TestPaths(t *testing.T) {
	for text, want := range map[string]string{
		"release.version": "24.10", ".release.version": "24.10", "@.release['version']": "24.10", `$["release"].version`: "24.10",
		"load[1]": "2.50", "load.2": "3e2", "load[]": "1|2.50|3e2", "load[*]": "1|2.50|3e2", "load[3]": "", "big": "18446744073709551615",
		`"eth0.2".up`: "true", `."eth0.2".peer`: "null", `"*"`: "7", "release": string(Nested), ".": string(Nested), "version": "", "release.version.x": "",
		"radios.*.clients.*.signal": "-50|-70", "radios.b.clients.*": "(vacant)", "idle.*.clients.*": "(vacant)",
		"radios.*.clients.*.noise": "", "radios.*.stations.*": "", "absent.*": "",
	} {
		expect(t, nested, path(t, text), want)
	}
	expect(t, `{"n": 1}{"n": 2}`+"\n"+`{}`, path(t, "n"), "1|2")
	expect(t, `{"n": "`+strings.Repeat("1", maxText+1)+`"}`, path(t, "n"), string(Long))
	for _, bad := range []string{"", "a..b", "a.", "a[0", "a]", `a."b`, "hostapd*", "a | length", `a[@.b="c"]`, `"a"b`} {
		if _, err := ParsePath(bad); err == nil {
			t.Errorf("%q passed for a path", bad)
		}
	}
}

const exposition = `# HELP bytes_total Bytes, as in bytes_total 9
# TYPE bytes_total counter
bytes_total{device="wan",kind="a,b}"} 1.5e+09 1799600000000
  bytes_total { kind = "say \"hi\"\\" , device="lan", } 7 # {trace="x"} 1
bytes_total_created 3

odd{ line of another collector
# TYPE stations gauge
load1 0.25
os_info{release="24.10.0"} 1
`

func TestSeries(t *testing.T) {
	for text, want := range map[string]string{
		"load1": "0.25", "load": "", "bytes_total": "1.5e+09|7", `bytes_total{device="wan"}`: "1.5e+09", `bytes_total{device!='wan'}`: "7",
		`bytes_total{kind="a,b}",absent=""}`: "1.5e+09", `bytes_total{kind="say \"hi\"\\"}`: "7", `bytes_total{device="wna"}`: "",
		"stations": "(vacant)", "odd": "error: line 7 of the reply: it is no sample of odd",
	} {
		expect(t, exposition, series(t, text, ""), want)
	}
	expect(t, exposition, series(t, "os_info", "release"), "24.10.0")
	expect(t, "load1 0.2", series(t, "load1", ""), "error: line 1 of the reply: it lacks its line break, so it may be cut short")
	for _, bad := range []string{"", `{a="b"}`, `a{b=~"c"}`, "a{b=c}", `a{b="c"`, `a{b="c" d="e"}`, "rate(a[5m])", "a b"} {
		if _, err := ParseSeries(bad); err == nil {
			t.Errorf("%q passed for a series", bad)
		}
	}
}

func TestAKeyFollowsItsPlaceThroughAnyOrder(t *testing.T) {
	for s, replies := range map[*Selector][2]string{
		new(path(t, "*.n")):     {`{"a": {"n": 1}, "b": {"n": 2}}`, `{"c": {"n": 3}, "b": {"n": 2}, "a": {"n": 1}}`},
		new(series(t, "n", "")): {"n{x='a',y='b'} 1\nn{x='b',y='a'} 2\n", "n{x='c'} 3\nn{y='a',x='b'} 2\nn{y='b',x='a'} 1\n"},
	} {
		texts := map[uint64]string{}
		for _, reply := range replies {
			found, err := All(strings.NewReader(reply), []Selector{*s})
			if err != nil {
				t.Fatal(err)
			}
			for _, m := range found[0].Matches {
				if was, seen := texts[m.Key]; seen && was != m.Text {
					t.Errorf("%s: %s has the key of %s", *s, m.Text, was)
				}
				texts[m.Key] = m.Text
			}
		}
		if len(texts) != 3 {
			t.Errorf("%s: three places have %d keys", *s, len(texts))
		}
	}
}

func TestWords(t *testing.T) {
	const text = "\n0.25 0.10 1/58\ncpu  10 20\ncpu0 1 2\n  eth0:123 4\nMemFree:  61000 kB\nNAME='Open Wrt'"
	for w, want := range map[Word]string{
		{}: "0.25 0.10 1/58", {Number: 2}: "0.10", {Number: 4}: "", {"cpu", 2}: "20", {"eth0:", 1}: "123",
		{"MemFree:", 1}: "61000", {"NAME=", 0}: "Open Wrt", {"Mem", 1}: "",
	} {
		expect(t, text, w, want)
	}
}

// endless repeats a text for ever.
type endless struct {
	text string
	read int
}

func (e *endless) Read(p []byte) (int, error) {
	for i := range p {
		p[i] = e.text[(e.read+i)%len(e.text)]
	}
	e.read += len(p)
	return len(p), nil
}

func TestABadReplyGivesItsCauseAndNoValue(t *testing.T) {
	after := func(head, repeated string) io.Reader {
		return io.MultiReader(strings.NewReader(head), &endless{text: repeated})
	}
	n := path(t, "n")
	for _, c := range []struct {
		reply io.Reader
		s     Selector
		want  string
	}{
		{strings.NewReader(""), n, "is empty"},
		{strings.NewReader(`{"n": 12`), n, "ends too soon"},
		{strings.NewReader(`{"n": 1, "m": [`), n, "ends too soon"},
		{strings.NewReader(`{"n": 1} Command failed`), n, "not JSON"},
		{strings.NewReader(`{"n": NaN}`), n, "not JSON"},
		{io.MultiReader(strings.NewReader("n 1\n"), iotest.ErrReader(io.ErrUnexpectedEOF)), series(t, "n", ""), "unexpected EOF"},
		{after(`{"n": 1, "m": "`, "x"), n, "a string of over 64 KiB"},
		{after(`{"n": 1, "m": `, "["), n, "nested over 64"},
		{after(`{"n": 1, "m": [`, `"`+strings.Repeat("x", 999)+`",`), n, "limit of 4 MiB"},
		{after(`{"n": [`, "1,"), path(t, "n.*"), "over 2048 values"},
		{after("n 1\n", "x"), series(t, "n", ""), "a line or a string"},
		{after("1\n", "y\n"), Word{}, "limit of 4 MiB"},
	} {
		if got := describe(c.reply, c.s); !strings.HasPrefix(got, "error: ") || !strings.Contains(got, c.want) {
			t.Errorf("got %q, want an error with %q", got, c.want)
		}
	}
}

func TestALongExpositionIsNotHeld(t *testing.T) {
	reply := strings.NewReader(strings.Repeat("other{a=\"b\"} 1\n", 200_000) + "n 1\n")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got := describe(reply, series(t, "n", ""))
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; got != "1" || bytes > 32<<10 {
		t.Errorf("got %q for %d bytes of memory", got, bytes)
	}
}

// FuzzReplies also holds the walk to the library's judgement of what is JSON.
func FuzzReplies(f *testing.F) {
	f.Add(nested, "radios.*.clients.*")
	f.Add(exposition, `bytes_total{device="wan"}`)
	f.Fuzz(func(t *testing.T, reply, selector string) {
		if p, err := ParsePath(selector); err == nil && len(reply) < maxMatches {
			got := describe(strings.NewReader(reply), p)
			if json.Valid([]byte(reply)) && strings.HasPrefix(got, "error: the reply is not JSON") && !strings.Contains(reply, "error") {
				t.Error(got)
			}
		}
		if s, err := ParseSeries(selector); err == nil {
			describe(strings.NewReader(reply), s)
		}
		describe(strings.NewReader(reply), Word{selector, 2})
	})
}

func BenchmarkAll(b *testing.B) {
	for _, copies := range []int{1, 2000} {
		for s, reply := range map[*Selector]string{
			new(path(b, "[0].load[1]")): "[" + strings.Repeat(nested+",", copies) + "0]",
			new(series(b, "n", "")):     strings.Repeat(exposition, copies) + "n 1\n",
		} {
			b.Run(fmt.Sprint((*s).Format(), "/", len(reply)), func(b *testing.B) {
				b.SetBytes(int64(len(reply)))
				b.ReportAllocs()
				for b.Loop() {
					if _, err := All(strings.NewReader(reply), []Selector{*s}); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
