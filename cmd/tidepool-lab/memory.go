package main

import (
	"os"
	"runtime/debug"
)

// tuneCollector spends memory on speed in small runs and speed on memory in large ones, unless GOGC is set.
func tuneCollector(nodes int) {
	if os.Getenv("GOGC") != "" {
		return
	}
	switch {
	case nodes > 1_000_000:
		debug.SetGCPercent(25)
	case nodes <= 10_000:
		debug.SetGCPercent(800)
	}
}
