package history

import (
	"testing"
	"time"

	"tidepool.example/tidepool"
)

// inACut has had an hour of partial answers.
func inACut(t *testing.T) *feed {
	f := newFeed(t, time.Minute, 2)
	f.run(time.Hour, 40, 8)
	f.fall(48)
	f.run(time.Hour, 40, 0)
	return f
}

func TestAnAnswerThatComesAfterTheNextSplitsNoCutAndIsNotTheNewest(t *testing.T) {
	f := inACut(t)
	f.run(f.epoch, 40, 0)
	f.skip(f.epoch / 2)
	f.run(f.epoch/2, 40, 0)
	newest := f.now
	f.now = newest.Add(-f.epoch)
	f.run(f.epoch/2, 40, 0)
	if f.now = newest; f.Age(newest.Sub(start)) != 0 {
		t.Errorf("the age is %v", f.Age(newest.Sub(start)))
	}
	f.run(f.epoch/2, 40, 0)
	if cuts := f.trend(tidepool.Hour).Cuts; len(cuts) != 1 {
		t.Errorf("%+v", cuts)
	}
}

func TestAShortAbsenceJoinsNoCutsAndDatesNoEnd(t *testing.T) {
	for how, leave := range map[string]func(*feed){
		"a restart": func(f *feed) { f.restart(f.saved()) },
		"a pause":   func(f *feed) { f.Paused(f.epoch) },
		"refusals":  func(*feed) {},
	} {
		for _, meanwhile := range []string{"nothing", "the end", "another cut"} {
			f := inACut(t)
			lastSeen := f.now
			leave(f)
			f.skip(f.epoch)
			switch meanwhile {
			case "the end":
				f.heal()
			case "another cut":
				f.fall(48)
			}
			f.run(f.epoch, 40, 0)
			cuts := f.trend(tidepool.Day).Cuts
			unseen := meanwhile == "another cut" || meanwhile == "the end" && how != "refusals"
			if (len(cuts) == 2) != (meanwhile == "another cut") || cuts[0].EndUnseen != unseen || cuts[0].Until.Equal(lastSeen) != unseen {
				t.Errorf("%s during %s: %+v", meanwhile, how, cuts)
			}
		}
	}
}
