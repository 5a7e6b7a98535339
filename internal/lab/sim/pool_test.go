package sim

import "testing"

func TestThePoolKeepsOnlyAsManyPacketsAsWereLatelyNeeded(t *testing.T) {
	pool := packetPool{limit: 1000}
	burst := func(size int) {
		inFlight := make([]*packet, size)
		for i := range inFlight {
			inFlight[i] = pool.copyOf(&packet{payload: []byte{1}})
		}
		for _, p := range inFlight {
			pool.recycle(p)
		}
	}
	for _, size := range []int{100, 7, 30, 0} {
		burst(size)
		if pool.trim(); len(pool.free[0]) != size {
			t.Errorf("after a burst of %d, it keeps %d", size, len(pool.free[0]))
		}
	}
}
