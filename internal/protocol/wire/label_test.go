package wire

import (
	"encoding/hex"
	"reflect"
	"testing"

	"tidepool.example/tidepool/internal/protocol/scope"
)

func TestWhatABeatAddsForTheLabelKeepsItsBytes(t *testing.T) {
	for want, m := range map[string]*Beat{
		"0307000000000000200a0305a70201050000d00f": {Slot: 7, Heard: scope.TagsOf(5).With(scope.TagsOf(300)), Restart: &scope.Move{Tag: 5, From: 1000}},
		"030700000000000020050004563412":           {Slot: 7, Vouch: 0x123456},
		"03070000000000001d050000d00f04020301cc0f": {Slot: 7, Bye: true, Picked: true, Leave: &scope.Move{Tag: 5, From: 1000, Until: 1002, Joined: 998}},
	} {
		if got := hex.EncodeToString(encoded(m)); got != want || !reflect.DeepEqual(Decode(encoded(m)), m) {
			t.Errorf("%+v is sent as %s", m, got)
		}
	}
}
