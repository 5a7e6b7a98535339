package seat

import (
	"maps"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// latestReply, in epochs, is for how long a reply shows a slow line. A recording of one does so for as long.
	latestReply = 32
	// maxLate is as many as a router has contacts.
	maxLate = 256
)

// slowLines is what replies that took over a pass have shown. A slow line is no cut, so a ring is no side if more routers lie beyond such lines than it has (invariant 6).
type slowLines struct {
	// senders has the time of each one's last such reply.
	senders map[wire.ID]time.Duration
	// The ring is held back from first to until. The longer replies take, and the longer they have been coming, the longer it waits for more.
	first, until time.Duration
}

// NoteLate takes the time that a reply took, and the size of its sender's ring if that is known to work. It reports whether the reply is too late to act on.
func (s *Seat) NoteLate(from wire.ID, trip time.Duration, routers uint32) (late bool) {
	e, own, slow := s.env, s.router.Ring(), &s.slow
	// A reply to a call from just before the ring fell may only have been held up, or replayed.
	fresh := trip > e.Epoch || e.Mesh.Add(-trip) > e.Time(own.Fell-2)
	if trip <= e.Period || trip > latestReply*e.Epoch || !fresh {
		return trip > e.Period
	}
	maps.DeleteFunc(slow.senders, func(_ wire.ID, at time.Duration) bool { return e.Since(at) > 2*e.Epoch })
	if slow.senders == nil {
		slow.senders = map[wire.ID]time.Duration{}
	}
	if len(slow.senders) < maxLate {
		slow.senders[from] = e.Now
	}
	if routers > own.Size+own.Size/16 || len(slow.senders) > int(own.Size) {
		if e.Since(slow.until) > e.Epoch {
			slow.first = e.Now
		}
		slow.until = max(slow.until, e.Now+min(trip+e.Since(slow.first), e.Epoch))
	}
	return true
}
