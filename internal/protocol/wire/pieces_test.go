package wire

import (
	"bytes"
	"testing"
)

func TestFinePiecesAreNoLongerThanABeatWhileTheyAreFewEnough(t *testing.T) {
	var beat int
	Encode(&Beat{Winner: 2, History: History{2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2}}, func(payload []byte) { beat = len(payload) })
	for size, longest := range map[int]int{1: beat, 45: beat, 1600: beat, 3200: beat + 10} {
		var a Assembler
		var whole []byte
		payload := bytes.Repeat([]byte{1, 2, 3}, size)[:size]
		SplitFinely(payload, func(piece []byte) {
			fragment, ok := Decode(piece).(*Fragment)
			if !ok || len(piece) > longest {
				t.Fatalf("%d bytes have the piece %x", size, piece)
			}
			whole = a.Add(1, fragment)
		})
		if !bytes.Equal(whole, payload) {
			t.Errorf("%d bytes have come back as %d", size, len(whole))
		}
	}
}
