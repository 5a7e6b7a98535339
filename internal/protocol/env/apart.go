package env

import (
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// SendPaced sends a whole message, or none of it, on the caller's own budget: so many packets an epoch, and of those burst at once.
func (e *Env) SendPaced(paidUntil *time.Duration, perEpoch, burst int, to wire.Address, m wire.Message) {
	*paidUntil = max(*paidUntil, e.Now+time.Duration(perEpoch-burst)*e.Schedule.Part(perEpoch))
	e.sendApart(paidUntil, perEpoch, to, m)
}
