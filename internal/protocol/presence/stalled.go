package presence

import "tidepool.example/tidepool/internal/protocol/wire"

// WithSleep writes into a testimony a pause that has covered no whole slot. Every judge finds it out, whatever the mesh has been through.
func WithSleep(own wire.History) wire.History {
	own[wire.HistorySlots-1] = frozen | oneWay
	return own
}
