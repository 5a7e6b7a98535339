package mesh

import (
	"errors"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// Each router has the same disk and reads the same clocks as one whose value has expired: the first as one whose clock was
// a month ahead and that lay off for a month, the others as one whose first time was right.
func TestOpenAFreshValueCountsAfterARebootWhateverClockDatedIt(t *testing.T) {
	for bug, a := range map[int]*aged{
		263:  setBy(t, Process{Alone: true}, Moment{Time: noon}).reboot(past(noon, 5)),
		3066: afterARunAlike(t, noon), // here only this router was off, but it has no three peers to keep a stopwatch
		911:  setAt(t, noon).leap(monthLater).run(1).reboot(past(monthLater, 5)),
	} {
		a.process.Alone = false
		var failure error
		if why := a.lapse(); why != "" {
			failure = errors.New(why)
		}
		testenv.KnownBug(t, bug, failure)
	}
}

// The stopwatch had the age when a time service set the clocks. It reads like one that was wrong, after a right date.
func TestOpenAValueThatTheStopwatchHasKeptOutlastsAPowerCutOfAll(t *testing.T) {
	a := setAt(t, monthEarlier).watched(1, 100).run(1).reboot(past(monthEarlier, 20)).watched(1, 120).run(1)
	var failure error
	if why := a.leap(noon).confirmed().run(1).reboot(past(noon, 5)).lapse(); why != "" {
		failure = errors.New(why)
	}
	testenv.KnownBug(t, 3066, failure)
}

// The clocks go back by 20 minutes twice while the router is off, and its peers remember only the second time. Too few keep a stopwatch.
func TestOpenAValueExpiresOnTimeAfterTwoLeapsBackThatItsRouterMissed(t *testing.T) {
	a := setAt(t, noon).reboot(past(noon, 25)).leaptBack(past(noon, 10), 20*time.Minute)
	var failure error
	if a.lapse() == "" {
		failure = errors.New("it counts when it is 65 minutes old")
	}
	testenv.KnownBug(t, 3231, failure)
}

// The router reads the same clocks as one that was off for half an hour, and booted amid clocks that were ahead.
func TestOpenAValueThatExpiredInAPowerCutOfAllStaysSoAfterASetBack(t *testing.T) {
	var failure error
	if setAt(t, noon).reboot(past(noon, 70)).run(1).leap(past(noon, 31)).run(1).lapse() == "" {
		failure = errors.New("it counts when it is 72 minutes old")
	}
	testenv.KnownBug(t, 3350, failure)
}

// The value is 41 minutes old. The router reads the same clocks as one that was off for 55, and whose clocks are then set back.
func TestOpenAFreshValueCountsOnceClocksThatBootedAheadAreRight(t *testing.T) {
	var failure error
	if lapse := setAt(t, noon).reboot(past(noon, 55)).run(1).leap(past(noon, 31)).run(10).lapse(); lapse != "" {
		failure = errors.New(lapse)
	}
	testenv.KnownBug(t, 286, failure)
}
