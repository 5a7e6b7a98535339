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
