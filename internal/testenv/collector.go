package testenv

import (
	"runtime"
	"runtime/debug"
	"testing"
)

// RunSimulations is a TestMain that spends memory on collecting garbage seldom. See journal/ci-time.md.
func RunSimulations(m *testing.M) {
	// The ballast counts as live. A few small meshes keep so little that the collector would hardly rest.
	ballast := make([]byte, 32<<20)
	debug.SetGCPercent(400)
	m.Run()
	runtime.KeepAlive(ballast)
}
