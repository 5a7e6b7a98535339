package envelope

import (
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A router whose replies all come after the window would take itself for cut off. So those are read too, though only as a sign of life.

// A short header's period comes round again after a lap. lateLaps of those cover protocol.LatestReply.
const periodsPerLap, lateLaps = 4, 2 * protocol.LatestReply / periodsPerLap

// lateSearch keeps the cost of junk down: it is tried at one more period, and at all of them once in a tick.
type lateSearch struct {
	// laps is how late the last short datagram was that has opened.
	laps       period
	searchedIn tick
}

// OpenLate reads a Welcome that Open has rejected as misdirected. It may be a recording. The payload is valid until the next call of either.
func (b *Box) OpenLate(at Moment, a Arrival) (Delivery, bool) {
	now, s := b.tick(at.Mesh), &b.late
	l, err := b.open(b.payload[:0], now-tick(s.laps*periodsPerLap*ticksPerPeriod), a.Datagram)
	if err != nil && s.searchedIn != now {
		s.searchedIn = now
		for laps := period(1); laps <= lateLaps && err != nil; laps++ {
			if l, err = b.open(b.payload[:0], now-tick(laps*periodsPerLap*ticksPerPeriod), a.Datagram); err == nil {
				s.laps = laps
			}
		}
	}
	return Delivery{From: a.From, Sender: l.sender, Payload: l.payload}, err == nil && wire.Kind(l.payload[0]) == wire.KindWelcome
}
