package mixing

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestAWardMayHideRecordsOnlyIfThreeOfItsFamilyAreSilent(t *testing.T) {
	for name, c := range map[string]struct {
		ward ward
		want bool
	}{
		"one other executor answers": {ward{heard: true, inSeal: wardInSeal{answered: 0b0010}}, true},
		"two do":                     {ward{heard: true, inSeal: wardInSeal{answered: 0b0110}}, false},
		"the ward has pledged":       {ward{heard: true, pledged: true}, false},
		"it never began the pass":    {ward{}, false},
	} {
		if c.ward.executors = make(wire.Executors, wire.MaxExecutors); c.ward.mayHaveHiddenRecords() != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}
