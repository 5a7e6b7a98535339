package sim

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/saving"
)

// A crash loop offers the saver a hundred new starts, and churn ever new contacts.
func TestARestartFindsOnlyWhatTheDaemonsBudgetAllowed(t *testing.T) {
	f := smallPlan(t, 20, `{"at": 1, "do": "restart", "nodes": 5, "for": 0.05, "every": 0.3, "repeat": 100}`).File
	f.Epochs, f.Churn = 30, scenario.Churn{Leave: 0.2, Join: 0.2}
	plan, err := scenario.Expand(f, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	shipped, err := Shipped(plan, NoSabotage)
	if err != nil {
		t.Fatal(err)
	}
	disks := &diskReader{Protocol: shipped}
	if _, err := Run(t.Context(), plan, disks, Options{}); err != nil {
		t.Fatal(err)
	}
	if disks.restarts != 100 || slices.Max(disks.owed) > 25*time.Hour || slices.Min(disks.owed) == 0 {
		t.Errorf("%d restarts found disks whose budgets owe %v; want 100, and each charged at most a day and a write", disks.restarts, disks.owed)
	}
}

// diskReader notes what the budgets owe on the disks that restarts find.
type diskReader struct {
	Protocol
	restarts int
	owed     []time.Duration
}

func (d *diskReader) Start(boot Boot, host *Host, now time.Duration) Process {
	if state, ok := boot.Disk.(saving.State); ok {
		d.restarts++
		d.owed = append(d.owed, max(state.Budget.Owed, state.ContactBudget.Owed))
	}
	return d.Protocol.Start(boot, host, now)
}
