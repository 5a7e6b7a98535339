package presence

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// A winner's floods cross a one-way cut for a slot, so only what it says of the last slot can part it from the others.
func TestAWinnerThatEndedAnEpochAloneNamesItself(t *testing.T) {
	const epoch, own = meshtime.EpochID(10), leastTag | firm
	for alone, want := range map[int]uint16{1: 0, 2: uint16(own)} {
		p := &Presence{slot: epoch.LastSlot() + 1, company: 0xff}
		for slot := range p.tags {
			p.tags[slot] = own
		}
		for ago := 1; ago <= alone; ago++ {
			p.company &^= 1 << ago
		}
		if got := p.AroundEnd(epoch)[0]; got != want {
			t.Errorf("after %d slots alone it names %d, want %d", alone, got, want)
		}
	}
}
