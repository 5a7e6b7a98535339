package saving

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol"
)

func TestASmallSideWritesAtOnce(t *testing.T) {
	for id := range protocol.NodeID(100) {
		if wait := Stagger(48*time.Second, 100, id); wait != 0 {
			t.Fatalf("router %d of 100 waits %v", id, wait)
		}
	}
}

func TestALargeSideSpreadsItsWritesOverAQuarterEpoch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var bySecond [12]int
	for range 2400 {
		bySecond[Stagger(48*time.Second, 4e6, protocol.NodeID(random.Uint64()))/time.Second]++
	}
	if slices.Min(bySecond[:]) < 150 || slices.Max(bySecond[:]) > 250 {
		t.Errorf("writes in each second: %v, want about 200", bySecond)
	}
}
