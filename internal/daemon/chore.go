package daemon

import (
	"context"
	"time"
)

// chore paces work that is done once a period, and when asked for.
type chore struct {
	period time.Duration
	timer  *time.Timer
	asked  chan struct{}
}

func newChore(period time.Duration) chore {
	return chore{period, time.NewTimer(period), make(chan struct{}, 1)}
}

// in moves the next turn. One that was asked for at once is not taken back.
func (c chore) in(wait time.Duration) {
	if wait > 0 {
		c.timer.Reset(wait)
		return
	}
	select {
	case c.asked <- struct{}{}:
	default:
	}
}

// await waits for the next turn, and is false once ctx has ended.
func (c chore) await(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-c.timer.C:
		c.timer.Reset(c.period)
	case <-c.asked:
	}
	return true
}
