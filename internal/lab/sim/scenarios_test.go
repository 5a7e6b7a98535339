package sim

import (
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

const scenarios = "../../../scenarios"

// scaledNodes is the size at which a file meant for any size is tested.
const scaledNodes = 1000

func load(tb testing.TB, name string) scenario.File {
	tb.Helper()
	testenv.Long(tb)
	f, err := scenario.Load(filepath.Join(scenarios, name+".json"))
	if err != nil {
		tb.Fatal(err)
	}
	if f.Scale {
		f.Nodes = min(f.Nodes, scaledNodes)
	}
	return f
}

func simulate(tb testing.TB, f scenario.File, sabotage Sabotage, cores int) Report {
	tb.Helper()
	return simulateAt(tb, f, time.Minute, sabotage, cores)
}

func simulateAt(tb testing.TB, f scenario.File, epoch time.Duration, sabotage Sabotage, cores int) Report {
	tb.Helper()
	testenv.Long(tb)
	plan, err := scenario.Expand(f, epoch)
	if err != nil {
		tb.Fatal(err)
	}
	shipped, err := Shipped(plan, sabotage)
	if err != nil {
		tb.Fatal(err)
	}
	report, err := Run(tb.Context(), plan, shipped, Options{Cores: cores})
	if err != nil {
		tb.Fatal(err)
	}
	return report
}

func needFloor(t *testing.T, f scenario.File) {
	t.Helper()
	if f.MinAnswered == 0 {
		t.Error("without a min_answered, refusing nearly everything would pass")
	}
}

// TestScenario has a subtest for each file in and below scenarios/, but for those of TestBadDay and the replayed machines.
func TestScenario(t *testing.T) {
	t.Parallel()
	for _, name := range scenarioNames(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := load(t, name)
			needFloor(t, f)
			report := simulate(t, f, NoSabotage, 1)
			if err := report.Verdict(f); err != nil || report.AnswersChecked == 0 {
				t.Errorf("%s\n%v\nreplay: go run ./cmd/tidepool-lab sim scenarios/%s.json --nodes %d", f.Why, err, name, f.Nodes)
			}
		})
	}
}

// A slot of such an epoch outlasts a NAT's mappings, and E/30 outlasts any mixing that follows the round trip.
func TestTheRealDayWithALongEpoch(t *testing.T) {
	t.Parallel()
	f := load(t, "real-day")
	f.Nodes, f.Epochs = 400, 4
	report := simulateAt(t, f, 10*time.Minute, NoSabotage, 1)
	if err := report.Verdict(f); err != nil {
		t.Error(err)
	}
}

func TestJoinersDoNotAllMixBecauseTheLastCountIsSmall(t *testing.T) {
	t.Parallel()
	f, err := scenario.Parse([]byte(`{"seed": 1, "nodes": 100, "epochs": 3, "min_answered": 0.99,
		"records": {"uplink": {"dist": "lognormal", "median": 18}}, "network": {"delay_ms": 20, "jitter_ms": 40},
		"events": [{"at": 0.6, "do": "join", "nodes": "random:100%", "spread": 0.02, "repeat": 20, "every": 0.02}]}`))
	if err != nil {
		t.Fatal(err)
	}
	report := simulate(t, f, NoSabotage, 1)
	if err := report.Verdict(f); err != nil || report.MixerShare > 0.15 {
		t.Errorf("%.0f%% of the routers mixed in a pass: %v", 100*report.MixerShare, err)
	}
}

func TestBreakingARuleGivesWrongAnswers(t *testing.T) {
	t.Parallel()
	for _, rule := range mixers.sabotages {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			f := load(t, "crash-in-pass")
			f.Nodes = 100
			if wrong := simulate(t, f, rule, 1).WrongByKind; wrong[check.KindCoverage]+wrong[check.KindInconsistent] == 0 {
				t.Error("with a piece of the bound broken, the checker found no wrong figure")
			}
		})
	}
}

func TestTheResultIsTheSameOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	f := load(t, "crash-pairs")
	f.Nodes, f.Epochs, f.CalmAfter, f.Churn = 3*nodesPerShard, 1, 0, scenario.Churn{Leave: 0.01, Join: 0.01, Restart: 0.01}
	if one, many := simulate(t, f, NoSabotage, 1), simulate(t, f, NoSabotage, 3); !reflect.DeepEqual(one, many) {
		t.Errorf("on one core:\n%+v\non three:\n%+v", one, many)
	}
}

func BenchmarkLanternmesh(b *testing.B) {
	f := load(b, "lanternmesh")
	for b.Loop() {
		simulate(b, f, NoSabotage, 1)
	}
}

// scenarioNames lists the files of scenarios/, but for the large ones.
func scenarioNames(t *testing.T) (names []string) {
	t.Helper()
	err := fs.WalkDir(os.DirFS(scenarios), ".", func(path string, entry fs.DirEntry, err error) error {
		if path == badDays || path == replays {
			return fs.SkipDir
		}
		if err == nil && !entry.IsDir() {
			names = append(names, strings.TrimSuffix(path, ".json"))
		}
		return err
	})
	if err != nil || len(names) == 0 {
		t.Fatal("no scenario files were found", err)
	}
	return names
}
