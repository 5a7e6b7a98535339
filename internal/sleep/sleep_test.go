package sleep

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestASleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if live := Until(ctx, start.Add(time.Second)); !live || time.Since(start) != time.Second {
			t.Errorf("a short sleep returned %v after %v", live, time.Since(start))
		}
		if live := For(ctx, time.Hour); live || time.Since(start) != time.Minute {
			t.Errorf("a long sleep returned %v after %v", live, time.Since(start))
		}
	})
}
