package monitoring

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// lostMajority has the north fall from 12 to 0 in the fifth minute. The other scraped node's series are left to fill in.
const lostMajority = `rule_files: [%q]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'tidepool_converged{instance="other",mesh="m"}', values: %s}
      - {series: 'tidepool_answer_minority{instance="other",mesh="m"}', values: 0x4 stale}
      - {series: 'tidepool_converged{instance="a",mesh="m"}', values: 1x10}
      - {series: 'tidepool_answer_minority{instance="a",mesh="m"}', values: 0x4 1x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="low"}', values: 12x4 0x5}
      - {series: 'tidepool_category_nodes{instance="a",mesh="m",field="region",category="north",bound="high"}', values: 12x4 0x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TidepoolRegionDrop"})', eval_time: %s, exp_samples: [{labels: '{}', value: 1}]}
`

// The other node dies with the region, or first refuses for two minutes.
func TestOpenAnOutageThatTakesAScrapedNodeAlertsAtOnce(t *testing.T) {
	promtool := testenv.NeedProgram(t, "promtool")
	rules, err := filepath.Abs("alerts.yml")
	check(t, err)
	alerts := func(converged, at string) bool {
		file := filepath.Join(t.TempDir(), "case.yml")
		check(t, os.WriteFile(file, fmt.Appendf(nil, lostMajority, rules, converged, at), 0o600))
		out, err := exec.CommandContext(t.Context(), promtool, "test", "rules", file).CombinedOutput()
		if err != nil && !bytes.Contains(out, []byte("got: nil")) {
			t.Fatalf("%v: %s", err, out)
		}
		return err == nil
	}
	const dies, refuses = "1x4 stale", "1x4 0 0 stale"
	late := func(converged, at string) error {
		if !alerts(converged, "9m") {
			t.Fatal("the alert never comes")
		}
		if alerts(converged, at) {
			return nil
		}
		return errors.New("at " + at + " there is no alert")
	}
	failure := late(dies, "5m")
	testenv.KnownBug(t, 268, failure)
	testenv.KnownBug(t, 352, failure)
	testenv.KnownBug(t, 39, late(refuses, "7m"))
}
