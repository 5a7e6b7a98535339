//go:build !linux

package daemon

import "time"

var processStart = time.Now()

// sinceBoot reads a monotonic clock. Only differences between readings mean anything.
func sinceBoot() time.Duration { return time.Since(processStart) }

// timeServiceRuns is false where the system does not tell.
func timeServiceRuns() bool { return false }
