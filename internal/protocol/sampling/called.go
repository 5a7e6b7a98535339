package sampling

import (
	"encoding/binary"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// natMemory is about the longest that a NAT lets in replies to one packet.
const natMemory = 2 * time.Minute

// called holds a bit for each address that the router has sent to within one or two natMemory.
// A collision only passes a stranger off as known, and the proof of reach then takes a few more probes.
type called struct {
	fresh, old [4]uint64
	since      time.Duration
}

func (c *called) bit(a wire.Address, now time.Duration) (word int, mask uint64) {
	if age := now - c.since; age >= 2*natMemory {
		*c = called{since: now}
	} else if age >= natMemory {
		*c = called{old: c.fresh, since: now}
	}
	h := wire.Hash(binary.BigEndian.Uint64(a.IP[:]), binary.BigEndian.Uint64(a.IP[8:]), uint64(a.Port))
	return int(h >> 62), 1 << (h % 64)
}

func (c *called) has(a wire.Address, now time.Duration) bool {
	word, mask := c.bit(a, now)
	return (c.fresh[word]|c.old[word])&mask != 0
}

// Sent notes a packet of any kind, since each opens a way back through a NAT.
func (s *Sampler) Sent(to wire.Address) {
	word, mask := s.called.bit(to, s.env.Now)
	s.called.fresh[word] |= mask
}
