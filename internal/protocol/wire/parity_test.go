package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestParityStandsInForAnyOneFragment(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var a Assembler
	for _, size := range []int{2*fragmentBytes + 1, 4*fragmentBytes + 7, 9000} {
		for lost := range Datagrams(size) + 1 {
			whole := make([]byte, size)
			_, _ = random.Read(whole)
			var got []byte
			sent := 0
			SplitSurely(whole, func(payload []byte) {
				m, ok := Decode(payload).(*Fragment)
				if !ok || len(payload) > MaxPayload {
					t.Fatalf("a fragment of %d bytes is too long or malformed", len(payload))
				}
				if sent++; sent != lost {
					got = append(got, a.Add(1, m)...)
				}
			})
			if !bytes.Equal(got, whole) {
				t.Errorf("%d bytes without fragment %d came as %d bytes", size, lost, len(got))
			}
		}
	}
	if len(a.open) > len(a.spare) {
		t.Errorf("the spare fragments of %d messages are still held", len(a.open))
	}
}
