package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/testenv"
)

// expect compares the losses, with times in minutes from the start.
func (f *feed) expect(want string) {
	f.t.Helper()
	when := func(since, until time.Time, undated bool) string {
		text := fmt.Sprintf(" since %g", since.Sub(start).Minutes())
		if undated {
			text = " undated"
		}
		if !until.IsZero() {
			text += fmt.Sprintf(" until %g", until.Sub(start).Minutes())
		}
		return text
	}
	var parts []string
	losses := f.Losses()
	for _, l := range append(losses.Current, losses.Past...) {
		size := fmt.Sprintf("of %.0f", l.Before.Value)
		if l.Partial {
			size = "more"
		}
		text := fmt.Sprintf("%s %.0f-%.0f %s%s", l.Group, l.Missing.Low, l.Missing.High, size, when(l.Since, l.Until, l.Undated))
		if !l.LastSeen.IsZero() {
			text += fmt.Sprintf(" or from %g", l.LastSeen.Sub(start).Minutes())
		}
		if l.StillMissing != nil {
			text += fmt.Sprintf(" less %.0f", l.StillMissing.Low)
		}
		for _, fall := range l.Later {
			text += fmt.Sprintf(", %.0f%s", fall.Missing.Low, when(fall.Since, time.Time{}, fall.Since.IsZero()))
		}
		parts = append(parts, text)
	}
	if losses.Unplaced != nil {
		parts = append(parts, fmt.Sprintf("%.0f unplaced, late %v", losses.Unplaced.Low, losses.Late))
	}
	if len(losses.Empty) > 0 {
		parts = append(parts, fmt.Sprint("none in ", losses.Empty))
	}
	for _, c := range losses.CutOff {
		parts = append(parts, fmt.Sprintf("on a side of %.0f%s", c.Fewest.Value, when(c.Since, c.Until, c.Undated)))
	}
	if got := strings.Join(parts, "; "); got != want {
		f.t.Errorf("got %q, want %q", got, want)
	}
}

// threeRegions has run whole for ten minutes, with an answer every minute.
func threeRegions(t *testing.T) *feed {
	f := newFeed(t, 2*time.Minute, 3)
	f.run(10*time.Minute, 20, 16, 12)
	return f
}

func (f *feed) skip(length time.Duration) { f.now = f.now.Add(length) }

func TestLossesNameTheRegionAndTheLabelsTimeAcrossRefusals(t *testing.T) {
	f := threeRegions(t)
	f.skip(time.Minute)
	f.fall(48)
	f.skip(8 * time.Minute)
	f.run(time.Minute, 20, 15, 5)
	f.run(10*time.Minute, 20, 15, 0)
	f.expect("r2 12-12 of 12 since 12; r1 1-1 of 16 since 12")
	f.run(10*time.Minute, 20, 16, 6)
	f.expect("r2 6-6 of 12 since 12")
	f.heal() // as after accept-losses
	f.run(10*time.Minute, 20, 16, 6)
	f.expect("r2 12-12 of 12 since 12 until 41 less 6")
}

func TestAFallThatShowsBeforeTheLabelTakesItsTime(t *testing.T) {
	f := newFeed(t, 2*time.Minute, 2)
	f.run(10*time.Minute, 1000, 30)
	f.run(time.Minute, 1000, 20)
	f.fall(1030)
	f.run(10*time.Minute, 1000, 0)
	f.expect("r1 30-30 of 30 since 12")
}

func TestEachLaterFallHasItsOwnRegionAndTime(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 6)
	f.run(10*time.Minute, 19, 16, 6)
	f.run(10*time.Minute, 19, 16, 4)
	f.expect("r2 8-8 of 12 since 11, 2 since 31; r0 1-1 of 20 since 21")
	f.run(10*time.Minute, 20, 16, 6)
	f.expect("r2 6-6 of 12 since 11")
	f.skip(time.Hour)
	f.run(10*time.Minute, 20, 12, 3)
	f.expect("r2 9-9 of 12 undated; r1 4-4 of 16 undated")
}

func TestAFurtherFallDuringAShortAbsenceHasNoTime(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 6)
	f.run(3*time.Minute, 1, 0, 0)
	f.run(10*time.Minute, 20, 12, 3)
	f.expect("r2 9-9 of 12 since 11, 3 undated; r1 4-4 of 16 undated; on a side of 1 since 21 until 24")
}

func TestARouterThatWasCutOffJoinsNoTwoOutages(t *testing.T) {
	for _, labelEnded := range []bool{false, true} {
		f := threeRegions(t)
		f.fall(48)
		f.run(10*time.Minute, 20, 16, 0)
		f.run(30*time.Minute, 1, 0, 0)
		first := ""
		if labelEnded {
			f.fall(48)
			first = "r2 12-12 of 12 since 11 until 51 or from 20; "
		}
		f.run(10*time.Minute, 20, 16, 0)
		f.expect("r2 12-12 of 12 undated; " + first + "on a side of 1 since 21 until 51")
	}
}

func TestRegionsThatFailedTogetherAreListedThoughTheyReturnInTurn(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(time.Minute, 18, 16, 12)
	f.run(9*time.Minute, 18, 14, 10)
	f.run(10*time.Minute, 20, 14, 10)
	f.run(2*time.Minute, 19, 14, 10) // a reboot
	f.run(8*time.Minute, 20, 14, 10)
	f.run(10*time.Minute, 20, 16, 10)
	f.heal()
	f.run(time.Minute, 20, 16, 12)
	f.expect("r2 2-2 of 12 since 11 until 51; r1 2-2 of 16 since 11 until 41; r0 2-2 of 20 since 11 until 21")
}

func TestARegionTooSmallToMoveTheLabelIsALossForADay(t *testing.T) {
	f := newFeed(t, 2*time.Minute, 2)
	f.doubt = 0.002
	f.run(10*time.Minute, 3_995_000, 5000)
	f.run(day, 3_996_000, 0)
	f.expect("r1 4990-5010 of 5000 since 11")
	f.run(time.Hour, 3_996_000, 0)
	f.expect("r1 4990-5010 of 5000 since 11 until 1452 less 4990")
}

func TestChurnDoubtAndMovesBetweenRegionsAreNoLoss(t *testing.T) {
	f := newFeed(t, 2*time.Minute, 2)
	for n := 1000.0; n > 500; n -= 5 {
		f.run(time.Minute, n, 10)
	}
	f.run(10*time.Minute, 500, 8)
	f.run(10*time.Minute, 250, 258)
	f.fall(508)
	f.doubt = 0.04
	f.run(10*time.Minute, 243, 258)
	f.expect("")
}

func TestARestartInAnOutageComparesOnlyWithAMeshOfTheUsualSize(t *testing.T) {
	for usual, want := range map[int64]string{48: "r1 8-8 of 8 undated", 53: "13 unplaced, late true; none in [r1]"} {
		f := newFeed(t, 20*time.Minute, 2)
		f.run(day, 40, 8)
		saved, _ := f.Due(f.now, day)
		f.restart(saved)
		f.skip(time.Hour)
		f.fall(usual)
		f.skip(2 * time.Hour)
		f.run(time.Hour, 40, 0)
		f.expect(want)
	}
}

func TestAJoinerInAnOutageClaimsOnlyWhatItSaw(t *testing.T) {
	f := newFeed(t, 2*time.Minute, 3)
	f.fall(48)
	f.skip(10 * time.Minute)
	f.run(10*time.Minute, 20, 16, 1)
	f.expect("11 unplaced, late true")
	f.run(10*time.Minute, 20, 16, 0)
	f.expect("r2 1-1 more since 21; 11 unplaced, late true")
	f.heal()
	f.run(10*time.Minute, 20, 16, 12)
	f.expect("")
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 0)
	f.expect("r2 12-12 of 12 since 41")
}

func TestAJoinerInAnOutageNamesTheRegionsThatHaveNoRouter(t *testing.T) {
	f := newFeed(t, 2*time.Minute, 3)
	f.fall(48)
	f.skip(10 * time.Minute)
	f.run(10*time.Minute, 20, 16, 0)
	f.expect("12 unplaced, late true; none in [r2]")
	f.heal()
	f.run(10*time.Minute, 20, 16, 0)
	f.expect("")
}

func TestARouterAloneBlamesNoRegion(t *testing.T) {
	for _, back := range [][]float64{{20, 16, 12}, {1, 0, 0}} { // a heal, and a forced accept-losses
		f := threeRegions(t)
		f.fall(48)
		f.run(10*time.Minute, 1, 0, 0)
		f.expect("on a side of 1 since 11")
		f.heal()
		f.run(10*time.Minute, back...)
		f.expect("on a side of 1 since 11 until 21")
	}
}

func TestARouterThatWasAloneKeepsWhatItKnewAndDatesNothingThatItMissed(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 6)
	f.run(3*time.Minute, 1, 0, 0)
	f.expect("on a side of 1 since 21")
	f.run(10*time.Minute, 20, 10, 6)
	f.expect("r1 6-6 of 16 undated; r2 6-6 of 12 since 11; on a side of 1 since 21 until 24")
}

func TestASmallSideRemembersItsOwnCutAndNotAnOutageOfEveryRegion(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 2, 0, 0)
	f.expect("r0 18-18 of 20 since 11; r1 16-16 of 16 since 11; r2 12-12 of 12 since 11; on a side of 2 since 11")
	f.fall(48) // it returns to a side that has lost a region meanwhile
	f.scope.Since = start.Add(15 * time.Minute)
	f.run(10*time.Minute, 20, 16, 0)
	f.expect("r2 12-12 of 12 undated; on a side of 2 since 11 until 21")
}

func TestACutOfTheSmallerOfTwoRegionsIsNoLossOfTheLarger(t *testing.T) {
	f := newFeed(t, 2*time.Minute, 2)
	f.run(10*time.Minute, 10, 40)
	f.fall(50)
	f.run(10*time.Minute, 10, 0)
	f.heal()
	f.run(10*time.Minute, 10, 40)
	f.expect("on a side of 10 since 11 until 21")
}

func TestAFallIsNamedThoughOthersComeInTheSameAnswer(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(9*time.Minute, 8, 16, 12)
	f.scope.Joining = 12
	f.run(time.Minute, 8, 16, 12)
	f.scope.Joining = 0
	f.run(10*time.Minute, 20, 16, 0)
	f.expect("r2 12-12 of 12 since 21; r0 12-12 of 20 since 11 until 21")
}

func TestAPastLossKeepsTheTimeOfEachFall(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 11)
	f.run(2*time.Minute, 20, 16, 0)
	f.heal()
	f.run(time.Minute, 20, 16, 12)
	f.expect("r2 12-12 of 12 since 11 until 23, 11 since 21")
}

func TestAReturnThatTheRouterMissedHasARange(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(5*time.Minute, 20, 16, 0)
	f.run(30*time.Minute, 1, 0, 0)
	f.heal()
	f.run(time.Minute, 20, 16, 12)
	f.expect("r2 12-12 of 12 since 11 until 46 or from 15; on a side of 1 since 16 until 46")
}

func TestARestartBlamesNoRegionThatMayOnlyHaveShrunkSinceTheSave(t *testing.T) {
	f := newFeed(t, 20*time.Minute, 3)
	f.run(day, 9, 3, 6)
	saved, _ := f.Due(f.now, day)
	f.restart(saved)
	f.skip(3 * time.Hour)
	f.fall(18)
	f.run(time.Hour, 11, 1, 0)
	f.expect("r2 6-6 of 6 undated")
}

func TestARouterThatChangesRegionInAnOutageIsNotMissing(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(2*time.Minute, 20, 16, 6)
	f.run(10*time.Minute, 22, 15, 5)
	f.expect("r2 6-6 of 12 since 11")
}

func TestRegionsThatReturnTogetherAreAllListed(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 17, 14, 11)
	f.heal()
	f.run(time.Minute, 20, 16, 12)
	f.expect("r0 3-3 of 20 since 11 until 21; r1 2-2 of 16 since 11 until 21; r2 1-1 of 12 since 11 until 21")
}

func TestAnOutageOfOverHalfKeepsItsRegions(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(9*time.Minute, 20, 0, 0)
	f.scope.Joining = 28 // they have restarted, so they were not merely out of reach
	f.run(time.Minute, 20, 0, 0)
	f.heal()
	f.run(time.Minute, 20, 16, 12)
	f.expect("r1 16-16 of 16 since 11 until 21; r2 12-12 of 12 since 11 until 21; on a side of 20 since 11 until 21")
}

func TestAFewJoinersDoNotMakeOwnCutAnOutage(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(9*time.Minute, 20, 0, 0)
	f.scope.Joining = 5
	f.run(time.Minute, 20, 0, 0)
	f.heal()
	f.run(time.Minute, 25, 16, 12)
	f.expect("on a side of 20 since 11 until 21")
}

func TestAMoveBesideAJoinerIsNoLoss(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 6)
	f.scope.Joining = 1
	f.run(time.Minute, 20, 16, 6)
	f.run(time.Minute, 21, 15, 6)
	f.scope.Joining = 0
	f.run(10*time.Minute, 22, 15, 6)
	f.expect("r2 6-6 of 12 since 11")
}

func TestAHealHidesNoOutage(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 6)
	f.run(10*time.Minute, 20, 10, 12)
	f.expect("r1 6-6 of 16 since 21; r2 6-6 of 12 since 11 until 21")
}

func TestLeavesThatARouterMissedAreNoLoss(t *testing.T) {
	f := threeRegions(t)
	f.skip(time.Hour) // two leave r1, two join r2, and then r2 fails
	f.fall(48)
	f.run(time.Minute, 20, 14, 0)
	var failure error
	if current := f.Losses().Current; len(current) > 1 {
		failure = fmt.Errorf("the losses are %+v", current)
	}
	testenv.KnownBug(t, 257, failure)
}

func TestAReturnHidesNoSmallFallAndUndoesNoMove(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 16, 16, 6)
	f.run(10*time.Minute, 16, 18, 4)
	f.run(10*time.Minute, 14, 18, 10)
	f.expect("r0 6-6 of 20 since 11, 2 since 31; r2 6-6 of 12 since 11 until 31")
}

func TestRebootsInTurnEndNoOutage(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	for range 4 {
		f.run(10*time.Minute, 20, 16, 9)
		f.run(2*time.Minute, 19, 16, 9)
		f.run(2*time.Minute, 20, 16, 8)
	}
	f.run(10*time.Minute, 20, 16, 9)
	f.expect("r2 3-3 of 12 since 11")
}

func TestRoutersThatComeBackToTheirRegionEndNoOutage(t *testing.T) {
	for _, elsewhere := range []float64{3, 0} { // or else in no region
		for _, refusals := range []time.Duration{0, 3 * time.Minute} {
			f := threeRegions(t)
			f.fall(48)
			f.run(10*time.Minute, 20, 16, 9)
			f.regionless = 3 - elsewhere
			f.run(10*time.Minute, 20+elsewhere, 16, 6)
			f.regionless = 0
			f.skip(refusals)
			f.run(10*time.Minute, 20, 16, 9)
			f.expect("r2 3-3 of 12 since 11")
		}
	}
}

func TestAHealHidesNoOutageFromALatecomer(t *testing.T) {
	f := newFeed(t, 2*time.Minute, 3)
	f.fall(48)
	f.skip(10 * time.Minute)
	f.run(10*time.Minute, 20, 16, 0)
	f.run(10*time.Minute, 20, 10, 12)
	f.expect("r1 6-6 more since 21")
}

func TestWideBoundsEndNoLoss(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	for _, f.doubt = range []float64{0, 0.04, 0} {
		f.run(10*time.Minute, 19, 16, 6)
	}
	f.expect("r2 6-6 of 12 since 11; r0 1-1 of 20 since 11")
}

func TestAnOldMoveLetsNoHealHideAnOutage(t *testing.T) {
	f := threeRegions(t)
	f.run(10*time.Minute, 26, 16, 6)
	f.fall(48)
	f.run(10*time.Minute, 26, 16, 0)
	f.run(10*time.Minute, 26, 10, 6)
	f.expect("r1 6-6 of 16 since 31; r2 6-6 of 6 since 21 until 31")
}

func TestALatecomerTakesNoJoinerForAReturn(t *testing.T) {
	f := newFeed(t, 2*time.Minute, 3)
	f.fall(48)
	f.skip(10 * time.Minute)
	f.scope.Joining = 1
	f.run(10*time.Minute, 20, 16, 2)
	f.scope.Joining = 0
	f.run(10*time.Minute, 22, 15, 2)
	f.expect("9 unplaced, late true")
}

func TestRoutersThatPassThroughARegionShrinkNoOutage(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 9)
	f.run(10*time.Minute, 18, 16, 11)
	f.run(10*time.Minute, 20, 16, 9)
	f.expect("r2 3-3 of 12 since 11")
}

func TestRoutersThatMovedInBeforeAnOutageAreOfItsRegion(t *testing.T) {
	f := threeRegions(t)
	f.run(time.Minute, 20, 16, 11)
	f.run(time.Minute, 18, 16, 13)
	f.fall(47)
	f.run(10*time.Minute, 18, 16, 10)
	f.expect("r2 3-3 of 13 since 13")
}

func TestAStaggeredReturnHidesNoSmallOutage(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 8)
	f.scope.Joining = 2
	f.run(2*time.Minute, 20, 16, 8)
	f.run(2*time.Minute, 18, 16, 10)
	f.expect("r0 2-2 of 20 since 23; r2 2-2 of 12 since 11")
}

func TestARouterThatKeepsRestartingMakesNoMoveALoss(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.scope.Joining = 1
	f.run(10*time.Minute, 20, 16, 8)
	f.run(10*time.Minute, 19, 17, 8)
	f.expect("r2 4-4 of 12 since 11")
}

func TestALaterLabelOfASmallerMeshShowsNoReturn(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 0)
	f.run(30*time.Minute, 1, 0, 0)
	f.fall(36)
	f.run(10*time.Minute, 20, 12, 0)
	if past := f.regions.ended(); !slices.ContainsFunc(past, func(l tidepool.Loss) bool { return l.Group == "r2" && l.StillMissing != nil }) {
		t.Errorf("the past losses are %+v", past)
	}
}

func TestALaterLabelAfterGrowthElsewhereShowsNoReturn(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 0)
	f.run(30*time.Minute, 1, 0, 0)
	f.fall(48)
	f.run(10*time.Minute, 32, 12, 0)
	var failure error
	if past := f.regions.ended(); !slices.ContainsFunc(past, func(l tidepool.Loss) bool { return l.Group == "r2" && l.StillMissing != nil }) {
		failure = fmt.Errorf("the past losses are %+v", past)
	}
	testenv.KnownBug(t, 371, failure)
}
