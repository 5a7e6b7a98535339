package env

import (
	"testing"
	"time"
)

func wake(e *Env, late time.Duration) {
	e.Next = e.Now + e.Schedule.SlotLength()
	e.NoteWake(e.Next + late)
	e.Now = e.Next + late
}

func TestOnlyAProcessThatIsKeptWaitingSlowsItsTurns(t *testing.T) {
	for late, want := range map[time.Duration]time.Duration{0: 0, epoch / 500: 0, epoch / 100: epoch / AffordableTrip, epoch / 4: 0} {
		e := calmEnv(1000)
		if wake(e, late); e.TurnPace() != want {
			t.Errorf("%v late: its turns go by %v, want %v", late, e.TurnPace(), want)
		}
	}
}

func TestLateTimersDoNotProlongTheSlowerPaceOfAJam(t *testing.T) {
	e := calmEnv(1000)
	e.SlowTurns(epoch)
	for until := e.Now + (easedEpochs+1)*epoch; e.Now < until; {
		wake(e, epoch/100)
	}
	if want := epoch / AffordableTrip; e.TurnPace() != want {
		t.Errorf("its turns go by %v, want %v", e.TurnPace(), want)
	}
}
