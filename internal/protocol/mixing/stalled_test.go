package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestOneStalledRouterCostsNoAnswer(t *testing.T) {
	stall := func(who role) fault { return fault{Do: pause, Who: who, For: epoch / 40} }
	// With these two, the flood of the slot after the epoch is lost, and the record is read when that slot is over.
	noFlood := func(who role) fault { return start.drop(anyone, who, only(wire.KindBeat, wire.KindWelcome), epoch/7) }
	late := func(to role, hold time.Duration) fault {
		return fault{At: step{Plus: -epoch / 100}, Do: delay, Who: client, To: to, Kinds: only(wire.KindHandIn), Hold: hold, For: epoch / 8}
	}
	for name, faults := range map[string][]fault{
		"it gets no record through": {stall(client), start.drop(client, anyone, only(wire.KindHandIn), epoch)},
		"it would be doubted":       {stall(client), noFlood(ward), late(ward, epoch/8), start.drop(client, executors, only(wire.KindHandIn), epoch)},
		"it would doubt another":    {stall(executor0), noFlood(executor0), late(executor0, epoch/12), start.drop(client, ward, only(wire.KindHandIn), epoch), start.drop(anyone, client, only(wire.KindReceipt), epoch/20)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				// No first attempt is sealed, as on busy machines.
				h := hardCase{faults: append(faults, start.drop(anyone, anyone, only(wire.KindSeal), epoch/8))}.on(seed)
				h.Routers, h.Turn = 48, 4
				if o := mustBeRight(t, h); o.complete < h.Routers*3/4 {
					t.Errorf("seed %d: %d of %d routers have an answer", seed, o.complete, h.Routers)
				}
			}
		})
	}
}

func TestTheLateRecordOfAStalledRouterCostsNoAttempt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		h := hardCase{faults: []fault{
			{Do: pause, Who: client, For: epoch / 40},
			start.hold(delay, client, anyone, only(wire.KindHandIn), epoch/10),
		}}.on(seed)
		h.Routers, h.Turn = 48, 4
		if o := mustBeRight(t, h); o.complete < h.Routers*3/4 || o.attempts() > 1 {
			t.Errorf("seed %d: %d of %d routers have an answer, after %d attempts", seed, o.complete, h.Routers, o.attempts())
		}
	}
}
