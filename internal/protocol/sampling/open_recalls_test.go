package sampling

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// Half of a router's contacts are behind NAT. It asks none of the others in this slot, so it has learned nothing about its line.
func TestOpenProbesOfContactsKnownToBeSilentCountAgainstTheLine(t *testing.T) {
	s := samplerOf(Side{Size: 20, Usual: 20}, 2*mostRecalls)
	for port := range mostRecalls {
		s.Probe(contactAt(port+1).Addr, 0)
	}
	s.env.Now, s.env.Probes = s.env.Now+s.env.Schedule.SlotLength(), 0
	var failure error
	if s.recall(false); s.env.Probes != 0 {
		failure = fmt.Errorf("%d probes count as asked in vain", s.env.Probes)
	}
	testenv.KnownBug(t, 1223, failure)
}
