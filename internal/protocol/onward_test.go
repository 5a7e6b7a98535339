package protocol

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// The first router sends on a doubt and then its withdrawal, and the second gets only the latter, or that first.
func TestAWithdrawalWithoutItsDoubtIsSentOnAsAWithdrawal(t *testing.T) {
	doubt := wire.Doubt{Stray: true, Record: wire.Record{Name: 7, Entry: []byte{1}}}
	var first, second errands
	first.addDoubt(&doubt)
	first.addDoubt(&wire.Doubt{Withdrawn: true, Record: wire.Record{Name: 7}})
	second.addDoubt(first[0].message.(*wire.Doubt))
	second.addDoubt(&doubt)
	if sent := second[0].message.(*wire.Doubt); len(second) != 1 || !sent.Withdrawn {
		t.Errorf("it has %d errands, and sends %+v, which a mixer takes for malformed", len(second), sent)
	}
}
