package daemon

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/testenv"
)

func TestTwoHubsOfThreeBeginAMesh(t *testing.T) {
	hubs := freeAddresses(t, 3)
	first := run(t, Config{Listen: hubs[0], Join: hubs})
	run(t, Config{Listen: hubs[1], Join: hubs})
	await(t, first, "ran for three epochs", func(s tidepool.Status) bool { return s.UptimeSeconds > 3*s.EpochSeconds })
	var failure error
	if result, refusal := first.Latest(); result == nil && refusal.Reason == protocol.ReasonNotJoined {
		failure = fmt.Errorf("with one hub down, the others refuse: %v", refusal.Reason)
	}
	testenv.KnownBug(t, 58, failure)
}
