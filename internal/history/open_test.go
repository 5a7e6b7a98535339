package history

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// The clocks are an hour slow before a reboot and after it. The router sees the same as after a power cut of an hour, through which right clocks stood still.
func TestSettingTheClocksMovesATimeThatWasSavedByThemBeforeAReboot(t *testing.T) {
	f := threeRegions(t)
	f.run(day, 20, 16, 12)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 0)
	want := f.scope.Since.Add(time.Hour)
	f.restart(f.saved())
	f.SetClock(f.now, 0)
	f.cuts.note(census{At: f.now.Add(f.epoch), Scope: f.scope}, f.epoch)
	f.SetClock(f.now.Add(time.Hour+2*f.epoch), 2*f.epoch)
	var failure error
	if since := f.cuts.all[0].Since; !since.Equal(want) {
		failure = fmt.Errorf("the cut is dated %v early", want.Sub(since))
	}
	testenv.KnownBug(t, 2287, failure)
}

func TestRoutersThatOnlyChangeTheirRegionAreNoLoss(t *testing.T) {
	var failure error
	if listed := played(t, "10: 20 16 12, 10: 17 16 15").Losses().Current; len(listed) > 0 {
		failure = fmt.Errorf("it lists %s", brief(listed[0]))
	}
	testenv.KnownBug(t, 355, failure)
}

func TestOpenTwoOutagesAroundAMissedLeapKeepTheirDates(t *testing.T) {
	absent, ran := missedALeap(t, time.Hour, "heal, 10: 20 16 12, fall 48, 5: 20 16 0", "3: 20 16 0")
	want := ran.Losses().Current[0].Since
	connect(1, absent, ran).run(time.Hour)
	var failure error
	if since := absent.Losses().Current[0].Since; !since.Equal(want) {
		failure = fmt.Errorf("the second is dated %v early", want.Sub(since))
	}
	testenv.KnownBug(t, 3471, failure)
}

func TestOpenAnOutageThatEndedAtALeapReachesARouterThatWasOff(t *testing.T) {
	absent, ran := played(t, "skip 20"), played(t, whole+", fall 48, 10: 20 16 0, heal")
	for _, f := range []*feed{absent, ran} {
		f.leap(time.Hour)
		f.play("3: 20 16 12")
	}
	connect(1, absent, ran).run(2 * ran.epoch)
	var failure error
	if len(ran.Losses().Past) != 1 {
		t.Fatalf("the witness lists %+v", ran.Losses())
	} else if len(absent.Losses().Past) == 0 {
		failure = fmt.Errorf("after two epochs it lists %+v", absent.Losses())
	}
	testenv.KnownBug(t, 3472, failure)
}

// The router misses four ids, and is then under half for only one.
func TestOpenALargeOutageThatARouterMissedIsNotTakenForItsOwnCut(t *testing.T) {
	const afterwards = ", 1: 2 16 0, 3: 20 16 0"
	f, peer := played(t, whole+", fall 48, skip 4"+afterwards), played(t, whole+", fall 48, 4: 2 16 12"+afterwards)
	connect(1, f, peer).run(time.Hour)
	var failure error
	if own, peers := f.Losses().Past, peer.Losses().Past; len(own) != len(peers) {
		failure = fmt.Errorf("it lists %d past losses, and its peer %d", len(own), len(peers))
	}
	testenv.KnownBug(t, 4011, failure)
}
