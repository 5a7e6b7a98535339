package mixing_test

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// loneDoubt loses a router's hand-ins. For a while its doubts reach only one executor, which is then cut off.
func loneDoubt(while time.Duration) hardCase {
	return hardCase{faults: []fault{
		start.drop(client, anyone, only(wire.KindHandIn), long),
		start.drop(client, anyone&^executor0, only(wire.KindDoubt), while),
		at(client, wire.KindDoubt).plus(hop/2).cut(executor0, long),
	}}
}

func TestTheFirstDoubtsReachOneExecutorThatIsCutOff(t *testing.T) {
	for seed := range 3 * *seedsPerCase {
		mustBeRight(t, loneDoubt(20*hop).on(seed))
	}
}

func TestAllDoubtsReachOneExecutorThatIsCutOff(t *testing.T) {
	for seed := range 3 * *seedsPerCase {
		mustBeRight(t, loneDoubt(long).on(seed))
	}
}
