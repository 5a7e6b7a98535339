package saving

import (
	"syscall"
	"testing"
	"time"
)

func TestAFailedWriteIsTriedAgainSoonAndThenRarely(t *testing.T) {
	for _, c := range []struct {
		fault            error
		lasts, writtenBy time.Duration
		mostAttempts     int
	}{
		{syscall.ENOSPC, time.Second, 2 * time.Second, 2},
		{syscall.EIO, time.Second, 2 * time.Second, 2},
		{syscall.ENOSPC, time.Minute, 2 * time.Minute, 7},
		{syscall.EIO, 22 * time.Hour, 24 * time.Hour, 22},
	} {
		var now time.Duration
		attempts := 0
		s := New(State{}, false, 0, func(State) error {
			if attempts++; now < c.lasts {
				return c.fault
			}
			return nil
		})
		for cut := shortOf(100, stateOf(1, 1, 30)); now <= c.writtenBy; now += time.Second {
			s.Consider(cut, now, someDay.Add(now))
		}
		if len(s.OnDisk().Contacts) == 0 || attempts > c.mostAttempts {
			t.Errorf("%+v: after %d attempts the disk has %+v", c, attempts, s.OnDisk())
		}
	}
}
