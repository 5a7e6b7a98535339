package presence

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// inSlot is a node whose last slots had these winners, with company in all but those of its own, b.
func inSlot(slots string) *Presence {
	e := env.New(1, time.Minute, nil, 0)
	p := New(&e, nil)
	p.slot = 1000
	for i, tag := range history(slots) {
		if p.tags[slotIn(p.slot, i)%keptSlots], p.company = tag, p.company<<1; slots[i] == 'a' {
			p.company |= 1
		}
	}
	return &p
}

func TestNoRouterKeepsTheTagOfItsWinner(t *testing.T) {
	p := inSlot("..............")
	p.drawLot()
	twin := p.lot ^ 1<<40
	if p.record(p.slot, winner{rank: twin}); p.lot.Tag() == twin.Tag() {
		t.Error("a spell alone would look like one with that winner")
	}
}

// seen is a node at an epoch's last slot whose six links had so many clean in each slot. With none it had no company.
func seen(clean string) (*Presence, meshtime.EpochID) {
	const epoch = 200
	p := inSlot("..............")
	p.slot = meshtime.EpochID(epoch).LastSlot()
	for i, n := range clean {
		slot := slotIn(p.slot, i)
		if p.company <<= 1; n == '.' {
			continue
		}
		p.tags[slot%keptSlots], *p.evidenceOf(slot) = history("a")[0], evidence{links: 6, clean: uint16(n - '0')}
		if n != '0' {
			p.company |= 1
		}
	}
	return p, epoch
}

func TestWhatAMixerMakesOfItsLinks(t *testing.T) {
	for _, c := range []struct {
		name, clean string
		loss        bool
		unsound     Slots
	}{
		{"a calm mesh", "66566666665666", false, 0},
		{"a cut that takes half", "66663356666666", false, 0},
		{"one bad slot", "66660666666666", false, 0},
		{"a burst of loss", "66661266666666", true, 0b110000},
		{"a burst that ended as the epoch began", "00666666666666", true, 0b11},
		{"a late start", "..666666666666", false, 0b11},
		{"alone throughout", "00000000000000", false, 1<<13 - 1},
	} {
		p, epoch := seen(c.clean)
		if loss, unsound := p.SawLoss(epoch), p.unsound(epoch); loss != c.loss || unsound != c.unsound {
			t.Errorf("%s: loss %v in slots %b, want %v in %b", c.name, loss, unsound, c.loss, c.unsound)
		}
	}
}
