package wire

import (
	"bytes"
	"math"
	"math/bits"
	"testing"
)

func TestALongListIsLostNoMoreOftenThanADatagram(t *testing.T) {
	for size := MaxPayload + 1; size <= 5*(fragmentBytes-lengthBytes); size += 101 {
		var fragments []*Fragment
		SplitSurely(bytes.Repeat([]byte{7}, size), func(payload []byte) {
			m, _ := Decode(bytes.Clone(payload)).(*Fragment)
			fragments = append(fragments, m)
		})
		for _, loss := range []float64{0.02, 0.1} {
			var chance float64
			for lost := range uint(1) << len(fragments) {
				var a Assembler
				whole := false
				for i, m := range fragments {
					whole = whole || lost>>i&1 == 0 && a.Add(1, m) != nil
				}
				if n := bits.OnesCount(lost); !whole {
					chance += math.Pow(loss, float64(n)) * math.Pow(1-loss, float64(len(fragments)-n))
				}
			}
			if chance > loss {
				t.Errorf("at a loss of %v, %.3f of the payloads of %d bytes are lost", loss, chance, size)
			}
		}
	}
}
