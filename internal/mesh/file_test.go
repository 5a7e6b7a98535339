package mesh

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

var testKey = Key{1, 2, 3}

func mustParse(t testing.TB, text []byte) *File {
	t.Helper()
	f, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func mustQuestions(t testing.TB, text string) *Questions {
	t.Helper()
	q, err := ParseQuestions([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return q
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got error %v, want %q", err, want)
	}
}

func referenceText() string { return string(Reference(2, time.Minute, testKey)) }

func TestReference(t *testing.T) {
	f := mustParse(t, Reference(16, time.Minute, testKey))
	q := f.Revision.Questions
	if f.Name != "lanternmesh" || f.Key != testKey || f.Epoch != time.Minute || f.Revision.Number != 0 || f.Revision.Document != nil {
		t.Errorf("file = %+v", f)
	}
	if q.Numbers() != 279 || q.Field("region").Values[15] != "r15" || q.Field("uplink_mbps").Range != (Range{0, 1e7}) {
		t.Errorf("%d numbers in %s", q.Numbers(), q.Text())
	}
	// Routers compare digests, so a build that changed this one could not join a running mesh.
	if q.Digest() != 0xe06b9cc49433937c {
		t.Errorf("digest = %#x", q.Digest())
	}
}

func TestTemplateKeepsWhatItIsGiven(t *testing.T) {
	name, contacts, signer := `Zoë's "mesh" \ 100%`, []string{"gw.example:7946", "[fd00::1]:7946"}, NewSigningKey().Signer()
	f := mustParse(t, Template(name, testKey, 1500*time.Millisecond, contacts, signer))
	if f.Name != name || f.Epoch != 1500*time.Millisecond || !slices.Equal(f.Contacts, contacts) || !f.Signers[0].Equal(signer) {
		t.Errorf("file = %+v", f)
	}
	if again := mustParse(t, f.Text()); !reflect.DeepEqual(again, f) {
		t.Errorf("%s does not parse back to %+v", f.Text(), f)
	}
}

func TestTemplateLetsMeasurementsLapseAndRanksFinely(t *testing.T) {
	q := mustParse(t, Template("m", testKey, time.Minute, nil)).Revision.Questions
	// Log-normal lines, with medians of 20 Mbit/s and 0.05% loss.
	for _, c := range []struct {
		field         string
		median, sigma float64
	}{{"uplink_mbps", 20, 1.2}, {"loss", 0.0005, 1.5}} {
		if age := q.Field(c.field).MaxAge; age <= 48*time.Hour {
			t.Errorf("%s has a max_age of %v, and a feeder's runs can be 48 hours apart", c.field, age)
		}
		features := q.Models[0].Features
		below := 0.0
		for _, edge := range append(slices.Clone(features[slices.IndexFunc(features, func(f Feature) bool { return f.Field == c.field })].Edges), math.Inf(1)) {
			share := (1 + math.Erf(math.Log(edge/c.median)/c.sigma/math.Sqrt2)) / 2
			if share-below > 0.15 {
				t.Errorf("the bin of %s below %g holds %.0f%% of lines", c.field, edge, 100*(share-below))
			}
			below = share
		}
	}
	if q.Numbers() > 200 {
		t.Errorf("the template keeps %d numbers", q.Numbers())
	}
}

func TestHistogramSharesTheModelsCounts(t *testing.T) {
	declared := strings.Replace(referenceText(), "max  = 10_000_000", `max = 1e7
by = ["region"]
histogram = [1, 5, 10, 20, 50, 100, 500]`, 1)
	const meansByRegion, wholeHistogram = 2 * 3, 8
	if extra := mustQuestions(t, declared).Numbers() - mustQuestions(t, referenceText()).Numbers(); extra != meansByRegion+wholeHistogram {
		t.Errorf("the breakdown adds %d numbers", extra)
	}
}

func TestSameFileWrittenDifferently(t *testing.T) {
	text := referenceText()
	tables := strings.Split(text, "\n\n")
	slices.Reverse(tables[1:])
	for name, variant := range map[string]string{
		"CRLF":            strings.ReplaceAll(text, "\n", "\r\n"),
		"byte-order mark": "\ufeff" + text,
		"spaces":          strings.NewReplacer("\n", " \n\n\t", `"r0"`, `" r0 "`, `"60s"`, `"1 M"`).Replace(text),
		"letter case":     strings.NewReplacer("type", "Type", "number", "NUMBER", "fields", "Fields", `"region"`, `"Region"`, "loss =", "LOSS =").Replace(text),
		"order of tables": strings.Join(tables, "\n\n"),
		"floats":          strings.NewReplacer("10_000_000", "1e7", "= 0\n", "= -0.0\n").Replace(text),
	} {
		if got, err := Parse([]byte(variant)); err != nil || !reflect.DeepEqual(got, mustParse(t, []byte(text))) {
			t.Errorf("%s: %+v, %v", name, got, err)
		}
	}
}

func TestFaultsNameTheLineAndTheCause(t *testing.T) {
	for _, c := range []struct{ old, replacement, want string }{
		{"epoch", "epoc", `line 3: epoc: unknown key "epoc"; did you mean "epoch"?`},
		{"max  = 1\n", "mxa = 1\n", `line 13: fields.loss.mxa: unknown key "mxa"`},
		{"[fields.loss]", "[field.loss]", `line 10: field: unknown key "field"; did you mean "fields"?`},
		{"name ", "My mesh\nname ", "line 1: "},
		{"name ", "Name = 'a'\nname ", `"name" is given twice`},
		{"name ", "name = 'a'\nname ", "line 2: "},
		{"epoch = ", "epoch =\u00a0", "line 3: the character U+00A0 cannot stand here"},
		{`"60s"`, "“60s”", "line 3: the character U+201C '“' cannot stand here"},
		{"epoch = ", "epoch\u00a0= ", "line 3: the character U+00A0 cannot stand here"},
		{"name ", "#", "name: is missing"},
		{`"lanternmesh"`, `""`, "line 1: name: must not be empty"},
		{`"AQID`, `"`, "line 2: key: must be 32 bytes in base64, and holds 29"},
		{`"60s"`, "60", "line 3: epoch: must be a time with its unit"},
		{`"60s"`, `"999ms"`, "line 3: epoch: 999ms is not a whole number of milliseconds from 1s to 1h"},
		{`"60s"`, `"61m"`, "from 1s to 1h"},
		{"epoch", "contacts = ['a:1', 'b']\nepoch", `line 3: contacts: item 2 is "b", not HOST:PORT`},
		{"epoch", "contacts = ['10.0.0.1/24:1']\nepoch", `line 3: contacts: item 1 is "10.0.0.1/24:1", not HOST:PORT`},
		{"epoch", "contacts = ['[fe80::1%eth0]:1']\nepoch", `line 3: contacts: item 1 is "[fe80::1%eth0]:1", a link-local address`},
		{"epoch", "signers = ['!']\nepoch", "line 3: signers: item 1 must be 32 bytes in base64"},
		{"max  = 1\n", "max = -1\n", "line 13: fields.loss.max: -1 is below min, 0"},
		{"max  = 1\n", "max = inf\n", "line 13: fields.loss.max: +Inf is not a number between"},
		{"max  = 1\n", "max = '1'\n", "line 13: fields.loss.max: must be a number"},
		{"max  = 1\n", "values = ['a']\n", "line 13: fields.loss.values: only a category field has this key"},
		{"max  = 1\n", "by = ['uplink_mbps']\n", `line 13: fields.loss.by: "uplink_mbps" is a number field`},
		{"max  = 1\n", "trim = 50\n", "line 13: fields.loss.trim: 50 is not between 0 and 50"},
		{"epoch", "min_group = 0\nepoch", "line 3: min_group: must be a whole number from 1"},
		{"max  = 1\n", "histogram = [1]\npercentiles = [100]\n", "line 14: fields.loss.percentiles: 100 is not between 0 and 100"},
		{"max  = 1\n", "max = 1\nplausible_max = 2\n", "line 14: fields.loss.plausible_max: must lie between min and max"},
		{"max  = 1\n", "max_age = '1M'\n", `line 13: fields.loss.max_age: "M" could be minutes or months`},
		{"max  = 1\n", "max_age = '-1h'\n", "line 13: fields.loss.max_age: must be at least 1s"},
		{"fields.loss", `fields."packet loss"`, "line 10: fields.packet loss: a name is"},
		{`"r1"`, `"R0"`, `line 17: fields.region.values: "R0" is given twice`},
		{`"r1"`, `"a\nb"`, "holds a control character"},
		{"values", "min = 1\nvalues", "line 17: fields.region.min: only a number field has this key"},
		{"naive_bayes", "forest", `line 20: models.region_by_link.type: unknown type "forest"`},
		{`class = "region"`, `class = "regoin"`, `line 21: models.region_by_link.class: unknown field "regoin"; did you mean "region"?`},
		{"1, 5, 10", "1, 5, 5", "line 22: models.region_by_link.bins.uplink_mbps: edges must ascend, but 5 follows 5"},
		{"bins ", "categories = ['region']\nbins ", "is the class, so it cannot be a feature too"},
		{"bins ", "smoothing = 0\nbins ", "line 22: models.region_by_link.smoothing: must be above 0"},
		{"bins ", "#", "line 19: models.region_by_link: has no features"},
	} {
		_, err := Parse([]byte(strings.Replace(referenceText(), c.old, c.replacement, 1)))
		wantError(t, err, c.want)
	}
}

func TestLimits(t *testing.T) {
	if n := mustParse(t, Reference(205, time.Minute, testKey)).Revision.Questions.Numbers(); n != 3492 {
		t.Errorf("205 regions need %d numbers", n)
	}
	_, err := Parse(Reference(206, time.Minute, testKey))
	wantError(t, err, "need 3509 numbers and the limit is 3500")
	_, err = Parse(bytes.Repeat([]byte("#"), MaxFileBytes+1))
	wantError(t, err, "larger than the limit")
}

func TestLoadNamesTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mesh.toml")
	if err := os.WriteFile(path, []byte("nme = 'a'"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := Load(path)
	wantError(t, err, path+": line 1: nme: unknown key")
}

func TestEdgesPutATieInTheBinAbove(t *testing.T) {
	for x, want := range map[float64]int{0.9: 0, 1: 1, 4.9: 1, 5: 2, 1e9: 2} {
		if got := (Edges{1, 5}).Bin(x); got != want {
			t.Errorf("%v is in bin %d, want %d", x, got, want)
		}
	}
}

func TestAcceptKeys(t *testing.T) {
	accepting := func(keys ...Key) []byte {
		return []byte("accept_keys = " + formatList(keys, quoteKey) + "\n" + referenceText())
	}
	if got := mustParse(t, accepting(Key{9}, testKey)).Keys(); !slices.Equal(got, []Key{testKey, {9}}) {
		t.Errorf("keys = %v", got)
	}
	_, err := Parse(accepting(Key{4}, Key{5}, Key{6}, Key{7}))
	wantError(t, err, "line 1: accept_keys: at most 3 are allowed")
}

func TestTheManualsExampleParses(t *testing.T) {
	manual, err := os.ReadFile("../../docs/mesh-file.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(manual), "```toml\n")
	example, _, _ = strings.Cut(example, "```")
	example = strings.ReplaceAll(example, `"..."`, quoteKey(testKey))
	numbers := mustParse(t, []byte(example)).Revision.Questions.Numbers()
	if claim := fmt.Sprintf("example above keeps %d", numbers); !bytes.Contains(manual, []byte(claim)) {
		t.Errorf("the manual should say that the %s", claim)
	}
}

func TestKeysStayOutOfMessages(t *testing.T) {
	key := NewKey()
	text := string(Reference(2, time.Minute, key))
	_, cutShort := Parse([]byte(strings.Replace(text, key.Base64(), key.Base64()[:40], 1)))
	_, unquoted := Parse([]byte(strings.Replace(text, quoteKey(key), key.Base64(), 1)))
	if shown := fmt.Sprintf("%v %v %+v", cutShort, unquoted, mustParse(t, []byte(text))); strings.Contains(shown, key.Base64()[:8]) {
		t.Errorf("the key appears in %s", shown)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(referenceText()))
	f.Add(Template("m", testKey, time.Minute, []string{"a:1"}))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := Parse(data)
		if err != nil {
			return
		}
		if again := mustParse(t, file.Text()); !bytes.Equal(again.Text(), file.Text()) {
			t.Fatalf("%s\nbecame\n%s", file.Text(), again.Text())
		}
	})
}
