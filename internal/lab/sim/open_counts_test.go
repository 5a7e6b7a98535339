package sim

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// twins gives nodes 1 and 2 the same id.
type twins struct{ Protocol }

func (p twins) Start(boot Boot, host *Host, now time.Duration) Process {
	if boot.Node == 1 || boot.Node == 2 {
		boot.ID, host.id = 1<<63, 1<<63
	}
	return p.Protocol.Start(boot, host, now)
}

func TestOpenRoutersThatDrawOneIDAreBothCounted(t *testing.T) {
	t.Parallel()
	testenv.KnownBug(t, 24, miscountsEight(t, "", func(p Protocol) Protocol { return twins{p} }))
}

// The promises allow this as a blur, though the router runs and is heard throughout.
func TestOpenARouterOnAPoorLineIsCounted(t *testing.T) {
	t.Parallel()
	const poorLine = `{"at": 0, "do": "set_loss", "nodes": 7, "value": 0.9, "for": 9}`
	testenv.KnownBug(t, 70, miscountsEight(t, poorLine, func(p Protocol) Protocol { return p }))
}

// miscountsEight looks for a graded epoch in which eight routers that all keep running serve a count of seven.
func miscountsEight(t *testing.T, events string, alter func(Protocol) Protocol) error {
	t.Helper()
	for seed := 1; seed <= 40; seed++ {
		f, err := scenario.Parse(fmt.Appendf(nil, `{"seed": %d, "nodes": 8, "epochs": 4, "records": {"uplink": {"dist": "lognormal", "median": 18}},
			"network": {"delay_ms": 20, "jitter_ms": 40}, "events": [%s]}`, seed, events))
		if err != nil {
			t.Fatal(err)
		}
		plan, err := scenario.Expand(f, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		p, err := Shipped(plan, NoSabotage)
		if err != nil {
			t.Fatal(err)
		}
		report, err := Run(t.Context(), plan, alter(p), Options{Cores: 1})
		if err != nil {
			t.Fatal(err)
		}
		for _, a := range p.(*shipped).served {
			if a.Epoch.ID >= report.Epochs[0].ID && a.Count.Served && a.Count.Low > 6 && a.Count.High < 8 {
				return fmt.Errorf("seed %d: epoch %d counts %v of 8", seed, a.Epoch.ID, a.Count.Value)
			}
		}
	}
	return nil
}
