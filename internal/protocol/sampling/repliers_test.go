package sampling

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/coverage"
)

func TestAProofByFewRepliersAsksEveryContactOnce(t *testing.T) {
	for name, c := range map[string]struct {
		size, repliers int
		probes         uint8
	}{
		"three of a thousand":    {1000, 3, 1},
		"three before any count": {0, 3, 1},
		"twelve of a thousand":   {1000, 12, 0},
		"twelve of millions":     {4e6, 12, 1},
		"enough for a fall":      {20, 3, 0},
	} {
		s := samplerOf(Side{Size: c.size, Usual: c.size}, leastContacts)
		for port := range c.repliers {
			s.repliers.note(contactAt(port + 1).Addr)
		}
		for range 2 {
			for range coverage.AimedAsks {
				s.Replier()
			}
			if asked := s.contacts.count(func(k contact) bool { return k.silences() == c.probes }); asked != leastContacts || s.env.Probes != 0 {
				t.Errorf("%s: %d contacts have had %d probes, and %d count towards the proof", name, asked, c.probes, s.env.Probes)
			}
		}
	}
}
