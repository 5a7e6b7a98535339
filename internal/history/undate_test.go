package history

import (
	"fmt"
	"testing"
	"time"
)

func TestALossKeepsItsDateForFourEpochsUnseen(t *testing.T) {
	// Answers come a minute apart, so with seven missed, the two on either side are four epochs apart.
	for missed, want := range map[int]string{7: "r2 6-6 of 12 since 11", 8: "r2 6-6 of 12 undated"} {
		for _, cutOff := range []bool{false, true} {
			f, ownCut := threeRegions(t), ""
			f.fall(48)
			f.run(10*time.Minute, 20, 16, 6)
			if cutOff {
				f.run(time.Duration(missed)*time.Minute, 1, 0, 0)
				ownCut = fmt.Sprintf("; on a side of 1 since 21 until %d", 21+missed)
			} else {
				f.skip(time.Duration(missed) * time.Minute)
			}
			f.run(10*time.Minute, 20, 16, 6)
			f.expect(want + ownCut)
		}
	}
}
