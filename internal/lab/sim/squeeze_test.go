package sim

import "testing"

// The squeeze lies in the epochs that end from 1 to 2, which bug 2521 may cost. It must cost no other.
func TestASqueezeCostsNoIDAfterItsEpochs(t *testing.T) {
	t.Parallel()
	f := openBug{file: underLoad + "squeezed-hand-in", epochs: 3}.load(t)
	for range 3 {
		for _, e := range simulateAt(t, f, rigEpoch, NoSabotage, 1).Epochs {
			if e.End > 2 && majorityLoses(e) {
				t.Errorf("seed %d loses the id that ends at %v", f.Seed, e.End)
			}
		}
		f.Seed++
	}
}
