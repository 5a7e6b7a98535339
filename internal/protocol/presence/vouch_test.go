package presence

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestAHubAwaitsEachOfHundredsOfLinks(t *testing.T) {
	p := &Presence{slot: 5, links: make([]link, 300)}
	for i := range p.links {
		p.links[i].heard = 2
	}
	if p.awaitVouchers(); int(p.evidenceOf(p.slot).unvouched) != len(p.links) {
		t.Errorf("it awaits %d", p.evidenceOf(p.slot).unvouched)
	}
}

func TestOneLinkOnTheMeasuresSideVouchesForASlotAlone(t *testing.T) {
	for name, c := range map[string]struct {
		winner wire.Tag
		want   Verdict
	}{
		"no word":                    {0, Doubt},
		"a link behind the same cut": {history("b")[0], Doubt},
		"a link that had the winner": {history("a")[0], In},
	} {
		p, epoch := seen("66666606666666")
		slot := slotIn(p.slot, 6)
		p.tags[slot%keptSlots], *p.evidenceOf(slot) = history("b")[0], evidence{links: 3, vouching: vouching{unvouched: 2, denied: true}}
		measure := history("aaaaaaaaaaaaaa")
		p.winners[(p.slot-1)%openSlots] = winner{rank: wire.Rank(measure[0]), history: measure}
		p.noteVouch(slot, c.winner)
		if own := p.Testimony(epoch, false); Judge(&own, &measure, Hearing{}) != c.want {
			t.Errorf("%s: the verdict is %d, want %d", name, Judge(&own, &measure, Hearing{}), c.want)
		}
	}
}

// A packet that comes after the slot's end may be a copy of one that a cut had stopped.
func TestALinkVouchesOnlyForWhatItHadHeardWhenTheSlotEnded(t *testing.T) {
	for heard, vouches := range map[uint8]bool{0b001: true, 0b010: true, 0b100: false} {
		p, _ := seen("66666666666666")
		p.inOffice, p.links = 1, []link{{heard: heard}}
		p.awaitVouchers()
		p.slot, p.company, p.inOffice, p.links[0].heard = p.slot+1, p.company<<1, p.inOffice<<1, 0b111
		if got := p.vouchFor(&p.links[0]); (got == history("a")[0]) != vouches {
			t.Errorf("having heard %03b, it vouches with %x", heard, got)
		}
	}
}

func TestALinkVouchesForAWinnerThatCameAfterItsSlot(t *testing.T) {
	p, _ := seen("66666666666666")
	p.tags[p.slot%keptSlots], p.links = history("b")[0], []link{{heard: 1}}
	p.awaitVouchers()
	p.tags[p.slot%keptSlots] = history("a")[0]
	p.slot, p.company, p.inOffice = p.slot+1, p.company<<1, 0b10
	if got := p.vouchFor(&p.links[0]); got != history("a")[0] {
		t.Errorf("it vouches with %x", got)
	}
}

func TestALineThatHoldsPacketsIsOutAndNotInDoubt(t *testing.T) {
	for _, slowAtTheEnd := range []bool{false, true} {
		p, epoch := seen("66666600666666")
		measure := history("aaaaaaaaaaaaaa")
		p.tags[slotIn(p.slot, 6)%keptSlots], p.tags[slotIn(p.slot, 7)%keptSlots] = history("b")[0], history("b")[0]
		p.winners[(p.slot-1)%openSlots] = winner{rank: wire.Rank(measure[0]), history: measure}
		p.line.held, p.env.Lag, p.evidenceOf(p.slot-1).slow = 0xffff, p.env.Schedule.Part(10), slowAtTheEnd
		own := p.Testimony(epoch, false)
		if calm := Judge(&own, &measure, Hearing{}); (calm == Out) != slowAtTheEnd {
			t.Errorf("slow at the end: %v, and the verdict is %d", slowAtTheEnd, calm)
		}
		if swamped := Judge(&own, &measure, Hearing{Unsound: 1 << (wire.HistorySlots - 1)}); swamped != Doubt {
			t.Errorf("a swamped judge's verdict is %d", swamped)
		}
	}
}

// Its own rank has no mark, since a queue kept it from noticing the cut in time. The cut may heal for a late hand-in.
func TestALastSlotAloneIsMarkedIfLinksDenyHavingHeardTheRouter(t *testing.T) {
	p, epoch := seen("66666666666660")
	last, measure := p.slot, history("aaaaaaaaaaaaaa")
	p.tags[last%keptSlots], *p.evidenceOf(last) = history("b")[0], evidence{links: 6, vouching: vouching{unvouched: 6, denied: true}}
	p.winners[(last-1)%openSlots] = winner{rank: wire.Rank(measure[0]), history: measure}
	p.slot, p.company = last+1, p.company<<1
	if own := p.Testimony(epoch, false); Judge(&own, &measure, Hearing{}) == In {
		t.Error("the router is in")
	}
}
