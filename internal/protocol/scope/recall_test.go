package scope

import "testing"

func TestRoutersThatASideHadGivenUpMakeUpForNoneOfItsOwn(t *testing.T) {
	all := settled(12)
	moved, stayed := whole(3).repeat(30).from(all), play(all, whole(11).left(1).repeat(9), whole(9).left(2).repeat(9))
	wave := whole(3).joining(6)
	wave.Recalled = stayed
	if err := labeled(play(moved, wave, whole(3).joining(6), whole(9).repeat(4)), true); err != nil {
		t.Error(err)
	}
}

func TestARecalledDiskDoesNotMakeASideForgetItsOwnSize(t *testing.T) {
	early := settled(4)
	came := whole(3).joining(2)
	came.Recalled = whole(5).repeat(4).from(early)
	if err := labeled(play(early, whole(3).joining(3).after(12), came, whole(5).repeat(2)), true); err != nil {
		t.Error(err)
	}
}

func TestARecalledDiskDoesNotMakeAWordForgetItsJoiners(t *testing.T) {
	early := settled(4)
	given := whole(3).joining(2).forgiven()
	given.Recalled = whole(5).repeat(4).from(early)
	if err := labeled(play(early, whole(3).joining(3).after(12), given, whole(5).repeat(2)), true); err != nil {
		t.Error(err)
	}
}

// Two of seven have left, and are among the three that boot first from older disks. Then two more bring the disk that awaits them.
func TestARecalledMemorysLeavesEndNoLabelBeforeTheirRoutersCanAnswer(t *testing.T) {
	old := settled(7)
	recalling := whole(5)
	recalling.Recalled = whole(5).left(2).from(old)
	old.FromDisk, recalling.Recalled.FromDisk = true, true
	recalled := play(old, whole(3).joining(2).after(6), recalling)
	if err := labeled(recalled, true); err != nil {
		t.Error(err)
	}
	if err := labeled(whole(5).from(recalled), false); err != nil {
		t.Errorf("if none says that it is back: %v", err)
	}
}
