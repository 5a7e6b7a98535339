package overlay

import (
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/wire"
)

// datagramsPerPass lets a keeper give a document of the usual size to all its callers at once. It is 32 kB/s at the default step.
const datagramsPerPass = 256

// Allowance paces the datagrams of one purpose, apart from the budget that the entries need. What has been spent is made up for by then.
type Allowance time.Duration

// Spend takes so many datagrams, if there is room for all.
func (a *Allowance) Spend(e *env.Env, datagrams int) bool {
	next := max(time.Duration(*a), e.Now) + e.Period*time.Duration(datagrams)/datagramsPerPass
	if next > e.Now+e.Period {
		return false
	}
	*a = Allowance(next)
	return true
}

// SendWithin is Send, if an allowance has room for the message.
func (n *Net) SendWithin(a *Allowance, to Route, p wire.Pass, m wire.Message) {
	var size int
	withPayload(p, m, func(payload []byte) { size = len(payload) })
	if a.Spend(n.env, 1+size/partBytes*(rowsPerSpare+1)/rowsPerSpare) {
		n.Send(to, p, m)
	}
}
