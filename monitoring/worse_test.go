package monitoring

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// figure is a field's history on one scraped node, a minute a sample, in promtool's notation.
type figure struct {
	field, better, unit string
	group               string // of the category firmware, or "" for the whole mesh
	mean                string
	low, high           string // the mean's, unless given
	variance            string // among 100 routers; 0 unless given
}

func (f figure) series() (lines string) {
	const always = "x1600"
	add := func(name, labels, values string) {
		lines += fmt.Sprintf("      - {series: 'tidepool_%s{instance=\"a\",mesh=\"m\",field=%q%s}', values: %s}\n", name, f.field, labels, values)
	}
	kind, labels := "field_", ""
	if f.group != "" {
		kind, labels = "group_", fmt.Sprintf(",by=\"firmware\",category=%q", f.group)
	}
	if f.better != "" {
		add("field_better_info", fmt.Sprintf(",better=%q", f.better), "1"+always)
	}
	if f.unit != "" {
		add("field_unit_info", fmt.Sprintf(",unit=%q", f.unit), "1"+always)
	}
	add(kind+"mean", labels+`,bound="low"`, cmp.Or(f.low, f.mean))
	add(kind+"mean", labels+`,bound="high"`, cmp.Or(f.high, f.mean))
	add(kind+"mean", labels+`,bound="value"`, cmp.Or(f.high, f.mean))
	add(kind+"variance", labels+`,bound="value"`, cmp.Or(f.variance, "0"+always))
	add(kind+"nodes", labels+`,bound="value"`, "100"+always)
	return lines
}

func TestWhichFiguresHaveWorsened(t *testing.T) {
	promtool := testenv.NeedProgram(t, "promtool")
	rules, err := filepath.Abs("alerts.yml")
	check(t, err)
	_, err = os.Stat(rules) // tells the test cache that the file matters
	check(t, err)
	loss := func(mean string) figure { return figure{field: "loss", better: "lower", unit: "fraction", mean: mean} }
	for name, c := range map[string]struct {
		figures []figure
		firing  map[int]string // by minute: the one group that alerts, "mesh", or ""
	}{
		"a rise, until it is over, and again": {
			[]figure{loss("0.01x29 0.1x29 0.01x9 0.1x9")}, map[int]string{29: "", 30: "mesh", 59: "mesh", 60: "", 70: "mesh"},
		},
		"a rise over some minutes":          {[]figure{loss("0.1x29 0.11+0.01x9")}, map[int]string{38: "mesh"}},
		"soon after Prometheus has started": {[]figure{loss("0.01x2 0.1x30")}, map[int]string{2: "", 3: "mesh", 12: "mesh", 30: "mesh"}},
		"its first steps do not end it":     {[]figure{loss("0.1x29 0.14 0.16x60")}, map[int]string{31: "mesh", 60: "mesh"}},
		"in steps, after a start":           {[]figure{loss("0.1x4 0.14 0.18x30")}, map[int]string{6: "mesh", 30: "mesh"}},
		"a day makes it usual":              {[]figure{loss("0.01x29 0.1x1500")}, map[int]string{1400: "mesh", 1500: ""}},
		"no worse than last evening":        {[]figure{loss("0.1x29 0.01x600 0.12x9")}, map[int]string{635: ""}},
		"under a point":                     {[]figure{loss("0x29 0.009x9")}, map[int]string{35: ""}},
		"under a third":                     {[]figure{loss("0.1x29 0.14x9")}, map[int]string{35: ""}},
		"a refusal holds it for a while":    {[]figure{loss("0.01x29 0.1 stale")}, map[int]string{33: "mesh", 37: ""}},
		"wide bounds": {
			[]figure{{field: "loss", better: "lower", low: "0.01x39", high: "0.01x29 0.5x9"}}, map[int]string{35: ""},
		},
		"one router of 100 at 100, then six": {
			[]figure{{field: "delay", better: "lower", mean: "0x29 1 6", variance: "0x29 99 564"}}, map[int]string{30: "", 31: "mesh"},
		},
		"higher is better": {
			[]figure{{field: "uplink", better: "higher", mean: "30x29 90 21 19"}}, map[int]string{30: "", 31: "", 32: "mesh"},
		},
		"no better end": {[]figure{{field: "clients", mean: "1x29 90 0"}}, map[int]string{30: "", 31: ""}},
		"a group that was always bad": {
			[]figure{loss("0.01x39"), {field: "loss", group: "old", mean: "0.2x39"}}, map[int]string{5: "", 11: "", 35: ""},
		},
		"a new firmware, for a day": {
			[]figure{loss("0.01x1530"), {field: "loss", group: "new", mean: "_x30 0.2x1500"}, {field: "loss", group: "fine", mean: "_x30 0.01x1500"}},
			map[int]string{29: "", 30: "new", 60: "new", 1500: ""},
		},
	} {
		t.Run(name, func(t *testing.T) {
			text := fmt.Sprintf("rule_files: [%q]\nevaluation_interval: 1m\ngroup_eval_order: [tidepool-usual, tidepool]\ntests:\n  - interval: 1m\n    input_series:\n", rules)
			for _, f := range c.figures {
				text += f.series()
			}
			text += "    promql_expr_test:\n"
			for minute, group := range c.firing {
				want := map[string]string{"": "", "mesh": "{labels: '{}', value: 1}"}[group]
				if want == "" && group != "" {
					want = fmt.Sprintf("{labels: '{category=%q}', value: 1}", group)
				}
				text += fmt.Sprintf("      - {expr: '%s', eval_time: %dm, exp_samples: [%s]}\n", worseBy("category"), minute, want)
			}
			file := filepath.Join(t.TempDir(), "case.yml")
			check(t, os.WriteFile(file, []byte(text), 0o600))
			if out, err := exec.CommandContext(t.Context(), promtool, "test", "rules", file).CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, out)
			}
		})
	}
}

func worseBy(labels string) string {
	return fmt.Sprintf(`count by (%s) (ALERTS{alertname="TidepoolFigureWorse",alertstate="firing"})`, labels)
}

func TestALiveLossInOneRegionRaisesItsAlertUntilItIsOver(t *testing.T) {
	t.Parallel()
	program := testenv.NeedProgram(t, "prometheus")
	m, dir := startMeshWith(t, strings.NewReplacer("[fields.loss]\n", "[fields.loss]\nby = ['region']\n")), t.TempDir()
	reply, sources := filepath.Join(dir, "reply"), filepath.Join(dir, "sources.toml")
	lose := func(share string) {
		check(t, os.WriteFile(reply+".new", []byte("ping_loss_ratio "+share+"\n"), 0o600))
		check(t, os.Rename(reply+".new", reply))
	}
	lose("0.002")
	check(t, os.WriteFile(sources, fmt.Appendf(nil, "[sources.ping]\nfile = %q\nevery = '1s'\nfields.loss = { series = 'ping_loss_ratio' }", reply), 0o600))
	for _, process := range m.byRegion["west"] {
		process.Leave()
		<-process.Done()
		process.Node.Extra = []string{"--sources", sources}
	}
	m.restart("west")
	p := startPrometheus(t, program, m.address(), m.byRegion["north"][1].Node.HTTP, m.byRegion["south"][0].Node.HTTP)
	p.await(`count(tidepool:badness:usual{field="loss",category="west"})`, "1")
	p.await(worseBy("category"), "")

	lose("0.03") // which leaves the whole mesh's mean under a point worse
	p.await(worseBy("field, category"), "loss west 1")
	lose("0.002")
	p.await(worseBy("category"), "")
}
