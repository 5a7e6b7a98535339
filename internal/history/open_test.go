package history

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

func TestChurnUnderTheLabelIsNoLoss(t *testing.T) {
	f := newFeed(t, 2*time.Minute, 2)
	f.run(10*time.Minute, 50, 55)
	f.fall(105)
	f.run(10*time.Minute, 50, 53)
	f.run(10*time.Minute, 48, 20)
	f.run(10*time.Minute, 48, 15)
	current := f.Losses().Current
	if len(current) == 0 || current[0].Group != "r1" || current[0].Missing.Low != 40 {
		t.Fatalf("the losses are %+v", current)
	}
	var failure error
	if len(current) > 1 {
		failure = fmt.Errorf("%s is listed too, with %v missing", current[1].Group, current[1].Missing.Low)
	}
	testenv.KnownBug(t, 80, failure)
}

func TestALatecomerNamesAnOutageThatAHealMakesUpFor(t *testing.T) {
	f := newFeed(t, 2*time.Minute, 3)
	f.fall(48)
	f.skip(10 * time.Minute)
	f.run(10*time.Minute, 20, 16, 0)
	f.run(10*time.Minute, 20, 4, 12)
	var failure error
	if len(f.Losses().Current) == 0 {
		failure = errors.New("no loss is listed")
	}
	testenv.KnownBug(t, 355, failure)
}

func TestThreeRoutersThatMoveToAFailedRegionAreNoOutage(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 9)
	f.run(10*time.Minute, 17, 16, 12)
	var failure error
	if current := f.Losses().Current; len(current) > 0 && current[0].Group == "r0" {
		failure = errors.New("the region that they left is listed")
	}
	testenv.KnownBug(t, 355, failure)
}

func TestAnOutageThatEndsDuringARestartIsListed(t *testing.T) {
	f := threeRegions(t)
	f.fall(48)
	f.run(10*time.Minute, 20, 16, 0)
	f.restart(f.saved(f.month.points))
	f.heal()
	f.run(10*time.Minute, 20, 16, 12)
	var failure error
	if len(f.Losses().Past) == 0 {
		failure = errors.New("no past loss is listed")
	}
	testenv.KnownBug(t, 774, failure)
}
