package daemon

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
)

func found(t *testing.T, d *Daemon) {
	t.Helper()
	if err := d.Found(0); err != nil {
		t.Fatal(err)
	}
}

func namesTheCommand(s tidepool.Status) bool {
	return !s.Joined && strings.Contains(fmt.Sprint(s.Problems), "tidepool found")
}

func isCounted(s tidepool.Status) bool { return s.Counted && !hasProblem("no_peers")(s) }

func TestTwoHubsOfThreeRefuseAndSaySoUntilOneFounds(t *testing.T) {
	t.Parallel()
	hubs := freeAddresses(t, 3)
	all := []*Daemon{run(t, Config{Listen: hubs[0], Join: hubs}), run(t, Config{Listen: hubs[1], Join: hubs}), run(t, Config{Join: hubs})}
	for _, d := range all {
		await(t, d, "named the command after three epochs", func(s tidepool.Status) bool { return s.UptimeSeconds > 3*s.EpochSeconds && namesTheCommand(s) })
		if result, refusal := d.Latest(); result != nil || !strings.Contains(refusal.Reason.String(), "tidepool found") {
			t.Errorf("before the founding, a router serves %+v, or refuses because %v", result, refusal.Reason)
		}
	}
	found(t, all[0])
	for _, d := range all {
		await(t, d, "was counted", isCounted)
		if err := d.Found(0); !errors.Is(err, api.ErrInMesh) {
			t.Errorf("a second founding gave %v", err)
		}
	}
}
