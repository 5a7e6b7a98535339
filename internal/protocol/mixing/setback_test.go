package mixing_test

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/protocol/mixing"
	"tidepool.example/tidepool/internal/testenv"
)

func causesOf(h history) (causes []mixing.Cause, o outcome) {
	o = run(h, func(_ *judge, r *router) {
		if m := r.mixer(); m != nil && m.Turn != nil {
			for _, s := range m.Turn.Setbacks {
				if !slices.Contains(causes, s.Cause) {
					causes = append(causes, s.Cause)
				}
			}
		}
	})
	return causes, o
}

func TestSomeMixerNamesWhyAPassWasLost(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	lost := 0
	for seed := range uint64(4) {
		if causes, _ := causesOf(amongMany(seed)); slices.Contains(causes, "unaudited") || slices.Contains(causes, "silent_ward") {
			t.Errorf("seed %d: a calm pass has the setbacks %v", seed, causes)
		}
		if causes, o := causesOf(amongMany(seed, wardReceipt.kill(family))); o.boundless > 0 {
			if lost++; !slices.Contains(causes, "unaudited") {
				t.Errorf("seed %d: a family crashed, and the setbacks are %v", seed, causes)
			}
		}
	}
	if lost == 0 {
		t.Error("no pass was lost")
	}
}
