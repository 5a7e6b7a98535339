// Package sleep waits for a time, but no longer than a context lasts.
package sleep

import (
	"context"
	"time"
)

// For returns after d, or as soon as ctx ends. It reports whether ctx is still live.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Until is For with a moment.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }
