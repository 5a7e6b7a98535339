package saving

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

func TestAStepOfTheMonthIsSavedAfterLabelsHaveSpentTheBudget(t *testing.T) {
	saved := func(flaps bool) bool {
		disk, whole := openStore(t), stateOf(1, 20, 100, 100)
		s := restarted(disk)
		for now := time.Duration(0); now < 11*time.Hour; now += 10 * time.Minute {
			if now == 5*time.Hour {
				if err := json.Unmarshal([]byte(`{"month": [{"end": "2027-01-05T05:00:00Z"}]}`), &whole.Month); err != nil {
					t.Fatal(err)
				}
			}
			current := whole
			if flaps && now < 2*time.Hour && now%(20*time.Minute) != 0 {
				current = shortOf(110, whole)
			}
			s.Consider(current, now, someDay.Add(now))
		}
		return !whole.Month.Outdates(restarted(disk).OnDisk().Month)
	}
	if !saved(false) {
		t.Fatal("the step is not saved on a calm day")
	}
	if !saved(true) {
		t.Error("a restart six hours into the step finds no point of it")
	}
}

func TestAPoliteStopSavesAnOutageThatHasJustEnded(t *testing.T) {
	disk, current := openStore(t), stateOf(1, 20, 100, 100)
	s := restarted(disk)
	for range 3 { // which spends what is not kept for labels
		s.Consider(shortOf(110, current), 0, someDay)
		s.Consider(current, 0, someDay)
	}
	if err := json.Unmarshal([]byte(`{"past_losses": [{"group": "west", "until": "2027-01-05T05:00:00Z"}]}`), &current.Month); err != nil {
		t.Fatal(err)
	}
	s.Hurry()
	s.Consider(current, time.Minute, someDay.Add(time.Minute))
	var failure error
	if past := restarted(disk).OnDisk().Month.Past; len(past) != 1 {
		failure = fmt.Errorf("the disk has the losses %+v", past)
	}
	testenv.KnownBug(t, 774, failure)
}
