package monitoring

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestPromtoolAcceptsTheConfigurationAndRules(t *testing.T) {
	promtool := testenv.NeedProgram(t, "promtool")
	for _, args := range [][]string{{"check", "config", "prometheus.yml"}, {"check", "rules", "alerts.yml"}, {"test", "rules", "alerts_test.yml"}} {
		_, err := os.Stat(args[2]) // also tells the test cache that the file matters
		check(t, err)
		if out, err := exec.CommandContext(t.Context(), promtool, args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, out)
		}
	}
}

func TestKillingARegionRaisesItsAlertsAndRestartingClearsThem(t *testing.T) {
	t.Parallel()
	program := testenv.NeedProgram(t, "prometheus")
	m := startMesh(t)
	north, south, stray := m.byRegion["north"][1].Node.HTTP, m.byRegion["south"][0].Node.HTTP, m.startStray().Node.HTTP
	p := startPrometheus(t, program, m.address(), north, south, stray)
	const (
		drop      = `count by (category) (ALERTS{alertname="TidepoolRegionDrop",alertstate="firing"})`
		partition = `count(ALERTS{alertname="TidepoolPartition",alertstate="firing"})`
		stale     = `count by (instance) (ALERTS{alertname="TidepoolAnswerStale",alertstate="firing"})`
		mean      = `round(tidepool_field_mean{field="uplink_mbps",bound="value"}, 0.001)`
	)

	p.await(`sum(tidepool_nodes{bound="low"})`, "32")
	p.await("avg("+mean+")", "85")
	p.await(stale, stray+" 1")
	p.await(fmt.Sprintf(`count({instance=%q,bound!=""})`, stray), "")
	p.await(drop, "")
	p.await(partition, "")

	p.awaitDashboard()

	m.kill("west")
	p.await(drop, "west 1")
	p.await(partition, "2")
	p.await("avg("+mean+")", "65")
	p.await(`count(tidepool_group_mean{category="west"})`, "")

	m.restart("west")
	p.await(`sum(tidepool_nodes{bound="low"})`, "32")
	p.await(drop, "")
	p.await(partition, "")
	p.await(stale, stray+" 1")
}

type prometheus struct {
	t    *testing.T
	addr string
}

// startPrometheus runs the shipped configuration and rules, with other targets and a shorter interval.
func startPrometheus(t *testing.T, program, addr string, targets ...string) prometheus {
	t.Helper()
	dir := t.TempDir()
	adapt := strings.NewReplacer("127.0.0.1:7441", strings.Join(targets, `", "`), "_interval: 15s", "_interval: 1s")
	for _, name := range []string{"prometheus.yml", "alerts.yml"} {
		text, err := os.ReadFile(name)
		check(t, err)
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(adapt.Replace(string(text))), 0o600))
	}
	cmd := exec.CommandContext(t.Context(), program, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+addr, "--log.level=warn")
	cmd.Dir, cmd.Stderr = dir, t.Output()
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test's context has killed it
	return prometheus{t, addr}
}

// await waits until a query gives want: each series as its labels' values and then its value.
func (p prometheus) await(query, want string) {
	p.t.Helper()
	eventually(p.t, query, want, func() string { return p.query(query) })
}

func (p prometheus) query(query string) string {
	response, err := http.Get("http://" + p.addr + "/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	var reply struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil || response.StatusCode != http.StatusOK {
		return fmt.Sprint(response.Status, err)
	}
	var lines []string
	for _, series := range reply.Data.Result {
		lines = append(lines, strings.Join(append(slices.Sorted(maps.Values(series.Metric)), fmt.Sprint(series.Value[1])), " "))
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}
