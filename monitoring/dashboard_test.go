package monitoring

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// dashboardQueries returns the queries of the Grafana dashboard, under their panel's title and their letter.
func dashboardQueries(t *testing.T) map[string]string {
	t.Helper()
	text, err := os.ReadFile("dashboard.json")
	check(t, err)
	var dashboard struct {
		Panels []struct {
			Title, Type string
			Targets     []struct{ RefID, Expr string }
		}
	}
	check(t, json.Unmarshal(text, &dashboard))
	variables := strings.NewReplacer("$mesh", "lanternmesh", "$category", "region", "$field", "uplink_mbps", "$__rate_interval", "1m")
	queries := map[string]string{}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries[fmt.Sprintf("%s (%s %s)", panel.Title, panel.Type, target.RefID)] = variables.Replace(target.Expr)
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	return queries
}

// awaitDashboard waits until each query has a result.
func (p prometheus) awaitDashboard() {
	p.t.Helper()
	for _, query := range dashboardQueries(p.t) {
		p.await("count("+query+") > bool 0", "1")
	}
}

// scraped is the series of one node that counts so many routers of 20, all in the north and with this uplink.
func scraped(instance string, routers, uplink, partition, alone float64) map[string]float64 {
	series := map[string]float64{fmt.Sprintf(`up{job="tidepool",instance=%q}`, instance): 1}
	for name, value := range map[string]float64{
		`answer_minority{`: map[bool]float64{true: partition}[routers < 10],
		`converged{`:       1, `answer_partition{`: partition, `alone{`: alone, `nodes{bound="value",`: routers, `nodes{bound="low",`: routers, `nodes{bound="high",`: routers,
		`category_nodes{field="region",category="north",bound="value",`:              routers,
		`category_nodes{field="region",category="north",bound="low",`:                routers,
		`category_nodes{field="region",category="north",bound="high",`:               routers,
		`group_mean{field="uplink_mbps",by="region",category="north",bound="value",`: uplink,
		`field_percentile{field="uplink_mbps",percentile="50",bound="low",`:          uplink,
		`field_percentile{field="uplink_mbps",percentile="50",bound="high",`:         uplink,
	} {
		series[fmt.Sprintf(`tidepool_%sjob="tidepool",instance=%q,mesh="lanternmesh"}`, name, instance)] = value
	}
	return series
}

func inTheWest(series map[string]float64) map[string]float64 {
	moved := map[string]float64{}
	for name, value := range series {
		moved[strings.Replace(name, "north", "west", 1)] = value
	}
	return moved
}

func TestDashboardShowsOneSideAndIsNeverGreenForLackOfData(t *testing.T) {
	promtool := testenv.NeedProgram(t, "promtool")
	const problems, answering, scope = "Problems (stat A)", "Scraped nodes with an answer (stat A)", "Scope (stat A)"
	down := map[string]float64{`up{job="tidepool",instance="down"}`: 0}
	whole, alone := scraped("a", 16, 20, 0, 0), scraped("c", 1, 5, 1, 1)
	noneInTheWest := map[string]float64{`tidepool_category_nodes{field="region",category="west",bound="high",job="tidepool",instance="a",mesh="lanternmesh"}`: 0}
	for name, c := range map[string]struct {
		targets []map[string]float64
		want    map[string]float64
	}{
		"all is well":    {[]map[string]float64{whole}, map[string]float64{problems: 0, answering: 1, scope: 0}},
		"one is down":    {[]map[string]float64{whole, down}, map[string]float64{problems: 1, answering: 0.5}},
		"all are down":   {[]map[string]float64{down}, map[string]float64{problems: 1, answering: 0}},
		"one is alone":   {[]map[string]float64{whole, alone}, map[string]float64{scope: 0}},
		"only one alone": {[]map[string]float64{alone}, map[string]float64{scope: 2}},
		"a region cut off": {[]map[string]float64{whole, inTheWest(scraped("b", 4, 100, 1, 0)), noneInTheWest}, map[string]float64{
			"Routers missing, by $category (timeseries A)": 4,
		}},
		"a cut": {[]map[string]float64{scraped("a", 12, 20, 1, 0), scraped("b", 4, 100, 1, 0), alone}, map[string]float64{
			scope: 1, "Routers by $category (timeseries A)": 12, "Mean $field by $category (timeseries A)": 20,
			"Percentiles of $field (timeseries A)": 20, "Percentiles of $field (timeseries B)": 20,
		}},
	} {
		text := "tests:\n- interval: 1m\n  input_series:\n"
		for _, target := range c.targets {
			for series, value := range target {
				text += fmt.Sprintf("  - {series: %q, values: '%v'}\n", series, value)
			}
		}
		text += "  promql_expr_test:\n"
		for panel, value := range c.want {
			text += fmt.Sprintf("  - {expr: %q, exp_samples: [{labels: '{}', value: %v}]}\n", "sum("+dashboardQueries(t)[panel]+")", value)
		}
		if out, err := testRules(t, promtool, text); err != nil {
			t.Errorf("%s: %v\n%s", name, err, out)
		}
	}
}

func TestNoSmallerSideSpeaksWhileTheLargerRefuses(t *testing.T) {
	promtool := testenv.NeedProgram(t, "promtool")
	rules, err := filepath.Abs("alerts.yml")
	check(t, err)
	for _, c := range []struct {
		small, minutes int
		speaks, gone   bool
		labeled        float64 // 0 if the larger side has accepted its losses
	}{
		{4, 1, false, false, 1},
		{4, 1, false, true, 1},
		{4, 1, false, true, 0},
		{4, 60, false, false, 1},
		{8, 6, false, false, 1},
		{8, 12, false, false, 1},
		{8, 3, true, true, 1},
	} {
		text := fmt.Sprintf("rule_files: [%q]\ntests:\n- interval: 1m\n  input_series:\n", rules)
		add := func(series, values string) { text += fmt.Sprintf("  - {series: %q, values: %q}\n", series, values) }
		for series, value := range scraped("large", 12, 20, c.labeled, 0) {
			if c.gone || strings.Contains(series, "bound=") {
				add(series, fmt.Sprint(value, " stale"))
			} else {
				add(series, fmt.Sprint(value, "x60"))
			}
		}
		for series, value := range scraped("small", float64(c.small), 20, 1, 0) {
			add(series, fmt.Sprint(value, "x60"))
		}
		text += "  promql_expr_test:\n"
		panels := dashboardQueries(t)
		for _, query := range []string{panels["Routers (stat A)"], panels["Routers by $category (timeseries A)"], `ALERTS{alertname="TidepoolRegionDrop"}`} {
			text += fmt.Sprintf("  - {expr: %q, eval_time: %dm, exp_samples: [%s]}\n", "count("+query+")", c.minutes, map[bool]string{true: "{labels: '{}', value: 1}"}[c.speaks])
		}
		if out, err := testRules(t, promtool, text); err != nil {
			t.Errorf("%+v: %v\n%s", c, err, out)
		}
	}
}

func testRules(t *testing.T, promtool, text string) ([]byte, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "test.yml")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return exec.CommandContext(t.Context(), promtool, "test", "rules", path).CombinedOutput()
}
