package coverage

import (
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// side is a Log as it was when the router left a ring that had settled apart. For that side's own answer, time with the present ring carries it on.
type side struct {
	past       past
	size       uint32
	out, doubt meshtime.Time
	// leftAt is when the router came to the other.
	leftAt meshtime.Time
}

// leave notes that the router has come from a side to a ring that is no kin of it.
func (l *Log) leave(s env.Schedule, now meshtime.Time) {
	l.left = &side{l.past, l.crowd, l.out, l.doubt, now}
	if time.Duration(now-s.Closes(l.past.newest())) > s.LongGap() {
		l.left.doubt = now
	}
}

// recall goes back to the side that the router has left, if a ring is that one after all. Else it would be out of its own side's answer.
func (l *Log) recall(s env.Schedule, r wire.Ring, now meshtime.Time) {
	switch left := l.left; {
	case left == nil:
	case time.Duration(now-s.Closes(left.past.newest())) > s.Epoch+s.Part(2):
		l.left = nil
	case !l.past.kin(r) && left.past.kin(r):
		l.past, l.size, l.out, l.doubt, l.left = left.past, left.size, left.out, left.doubt, nil
	}
}

// Return is the router's part in the answer of the side that it has left, if any.
func (l *Log) Return(s env.Schedule, p wire.Pass) wire.Return {
	if l.left == nil {
		return wire.Return{}
	}
	there := *l
	there.out, there.doubt = l.left.out, l.left.doubt
	standing, _ := there.Standing(s, p)
	return wire.Return{Side: l.left.past.name, Standing: standing, Left: l.left.past.settled}
}

// Gathered reports whether a pass in which so many routers had the same Return is an answer for that side.
// All of them must have had time to come, and the epoch must begin while the side's ring still took in every router that started there.
func (l *Log) Gathered(s env.Schedule, p wire.Pass, routers uint32) bool {
	left := l.left
	if left == nil || s.Time(p).Add(-s.Epoch) >= s.Time(left.past.settled) {
		return false
	}
	off := max(routers, left.size) - min(routers, left.size)
	return s.Closes(p) >= left.leftAt.Add(s.Part(6)) && 50*off <= left.size
}
