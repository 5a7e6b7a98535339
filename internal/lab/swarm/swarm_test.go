package swarm

import (
	"bytes"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/lab/sim"
	"tidepool.example/tidepool/internal/testenv"
)

func options(epochs, cores int, sabotage sim.Sabotage) Options {
	return Options{
		FirstSeed: 1, Epochs: epochs, Epoch: time.Minute, Cores: cores,
		Protocol: func(plan *scenario.Plan) (sim.Protocol, error) { return sim.Shipped(plan, sabotage) },
	}
}

func run(t *testing.T, o Options) *Summary {
	t.Helper()
	testenv.Long(t)
	summary, err := Run(t.Context(), o)
	if err != nil || summary.EpochsChecked < o.Epochs && summary.Failures[KindPanic] == nil {
		t.Fatalf("%d epochs were checked: %v", summary.EpochsChecked, err)
	}
	return summary
}

func TestASliceOfTheSwarm(t *testing.T) {
	summary := run(t, options(1500, runtime.GOMAXPROCS(0), sim.NoSabotage))
	if err := summary.Verdict(); err != nil {
		t.Error(err)
	}
	if summary.Odd.Pairs == 0 || summary.LargeNodeEpochs == 0 {
		t.Errorf("the slice does not check what odd routers cost a large mesh: %v", summary.Odd)
	}
	t.Log(summary.Odd)
	for kind, group := range summary.Failures {
		first := group.Examples[0]
		t.Errorf("%d scenarios failed with %s; replay: go run ./cmd/tidepool-lab sim swarm:%d\n%s", group.Scenarios, kind, first.Seed, first.Detail)
	}
}

func TestAFailureIsFoundOnAnyNumberOfCoresAndShrinks(t *testing.T) {
	o := options(300, 1, sim.SabotageRollCall)
	o.MaxNodes = 50
	summary := run(t, o)
	o.Cores = 3
	if again := run(t, o); !reflect.DeepEqual(summary, again) {
		t.Fatalf("on one core %+v, on three %+v", summary, again)
	}
	found := summary.Failures[check.KindCoverage]
	if found == nil {
		t.Fatal("the swarm did not notice a broken rule")
	}
	largest := Scenario(found.Examples[len(found.Examples)-1].Seed)
	shrunk, err := Shrink(t.Context(), largest, o)
	if err != nil {
		t.Fatal(err)
	}
	if result, _ := o.play(t.Context(), shrunk); result.kind != check.KindCoverage || len(shrunk.Events) >= len(largest.Events) {
		t.Errorf("%s shrank to %s, which gives %q", largest.Text(), shrunk.Text(), result.kind)
	}
}

func TestAScenarioThatNeverEndsFailsWithItsSeed(t *testing.T) {
	o := options(1, 1, sim.NoSabotage)
	o.FirstSeed, o.Patience = 7, time.Millisecond
	o.Protocol = func(*scenario.Plan) (sim.Protocol, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	}
	summary, err := Run(t.Context(), o)
	if found := summary.Failures[KindEndless]; err != nil || found == nil || found.Examples[0].Seed != 7 || summary.Verdict() == nil {
		t.Errorf("the summary is %+v, with the error %v", summary, err)
	}
}

func TestAPanicInTheLabFailsOnlyItsOwnScenario(t *testing.T) {
	o := options(1, 2, sim.NoSabotage)
	o.Only = []uint64{9, 5, 7}
	sound := o.Protocol
	o.Protocol = func(plan *scenario.Plan) (sim.Protocol, error) {
		if plan.File.Seed != 5 {
			panic("broken")
		}
		return sound(plan)
	}
	summary, err := Run(t.Context(), o)
	failed := summary.BySeed()
	if err != nil || len(failed) != 2 || failed[0].Seed != 7 || failed[1].Kind != KindPanic || !strings.HasPrefix(summary.Rate(), "3 scenarios: 2 wrong (66.67%), 0 endless, 0 failed otherwise") {
		t.Errorf("%s: %+v, with the error %v", summary.Rate(), failed, err)
	}
}

func TestScenariosAreValidFilesThatEndCalmly(t *testing.T) {
	for i := range uint64(1000) {
		seed := i/2 + i%2*FirstUpkeepSeed
		f := Scenario(seed)
		read, err := scenario.Parse(f.Text())
		if err != nil || !bytes.Equal(read.Text(), f.Text()) {
			t.Fatalf("%s does not read back: %v", f.Text(), err)
		}
		plan, err := scenario.Expand(read, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		if n := len(plan.Steps); n > 0 && plan.Steps[n-1].At > plan.Time(f.CalmAfter)+time.Millisecond {
			t.Errorf("seed %d: %q comes after the calm", seed, plan.Describe(plan.Steps[n-1]))
		}
	}
}
