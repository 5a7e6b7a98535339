package sim

import (
	"net/netip"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
)

// seatSaboteur is a subverted member under seats. What comes in fragments or by a carrier is left as it is.
type seatSaboteur struct{ *member }

func (s seatSaboteur) Receive(now time.Duration, from netip.AddrPort, sender uint64, payload []byte) {
	if message, pass := wire.Decode(payload, 0); message != nil {
		falsify(message, s.shipped.sabotage)
		payload = wire.Append(nil, pass, message)
	}
	s.member.Receive(now, from, sender, payload)
}

func falsify(message wire.Message, sabotage Sabotage) {
	switch m := message.(type) {
	case *wire.Submit:
		if sabotage == SabotageDoubts && (m.Stray || m.Entry.Standing == wire.InDoubt) {
			m.Entry.Standing = wire.Out
		}
	case *wire.Sync:
		for i := 0; i < len(m.Batch.Rows) && sabotage == SabotageRows; i++ {
			m.Batch.Rows[i].Entry.Standing = wire.Out
		}
		if sabotage == SabotageRows { // a brief batch has a checksum, so it is lost, and sent again whole
			m.Brief = nil
		}
	case *wire.Half:
		if m.Mass != nil && sabotage == SabotageHalf {
			m.Mass.Sure = nil
		}
	}
}
