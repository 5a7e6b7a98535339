package wire

import (
	"encoding/hex"
	"reflect"
	"testing"

	"tidepool.example/tidepool/internal/protocol/scope"
)

func TestTheMarksOfALateRevisionKeepTheirBytes(t *testing.T) {
	m := &HandIn{Epoch: 7, Record: Record{Entry: []byte("e"), Revised: true}, News: scope.News{Revised: true}}
	if got := hex.EncodeToString(encoded(m)); got != "0d0700000000000000000012016502000100020102" || !reflect.DeepEqual(Decode(encoded(m)), m) {
		t.Errorf("it is sent as %s", got)
	}
}
