package mixing

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestAFallIsAtLeastWhatTheCountHasLost(t *testing.T) {
	m := Mixer{epoch: 2}
	m.council.Memory.Epoch, m.council.Memory.Count = 1, 100
	for measured, want := range map[uint8]uint8{5: 5, 71: 102, 150: 150} {
		if got := m.fallsOf(&wire.Candidate{Falls: wire.Falls{3: measured}}, 60)[3]; got != want {
			t.Errorf("with 40%% missing, %d 255ths of the links are taken for %d, want %d", measured, got, want)
		}
	}
}
