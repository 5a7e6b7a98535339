package env

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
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

func TestAProcessIsTardyForTwiceItsWait(t *testing.T) {
	for late, want := range map[time.Duration]time.Duration{epoch / 200: 0, epoch / 100: epoch / 50, epoch / 15: epoch / 12, epoch / 4: 0} {
		e := calmEnv(1000)
		if wake(e, late); max(e.TardyUntil()-e.Now, 0) != want {
			t.Errorf("%v late: it is tardy for %v, want %v", late, e.TardyUntil()-e.Now, want)
		}
	}
}

func TestATardyProcessSendsOneRequestAndWaits(t *testing.T) {
	e := calmEnv(1000)
	if wake(e, epoch/60); !e.MayRetry() {
		t.Fatal("it may send none")
	}
	if e.pace(&wire.HandIn{}); e.MayRetry() || e.MayAsk() || e.Spare() {
		t.Error("it may send a second at once")
	}
	if e.Now = e.TardyUntil(); !e.MayRetry() {
		t.Error("it is held back for longer")
	}
}
