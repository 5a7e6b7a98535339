package saving

import (
	"time"

	"tidepool.example/tidepool/internal/protocol"
)

const (
	// A side of up to promptSide routers writes at once: any of its disks may be the first up after a power cut.
	promptSide = 100
	// roomPerWrite is a few times the CPU that a write takes on a shared core.
	roomPerWrite = 40 * time.Millisecond
)

// Stagger is how long after a result that counts so many routers this one offers its state, at most a Period.
// A result reaches all of them together, and those that share a core or a disk would stall it for seconds.
func Stagger(epoch time.Duration, routers float64, id protocol.NodeID) time.Duration {
	const places, golden = 1 << 10, 0x9E3779B97F4A7C15
	span := min(Period(epoch), time.Duration(max(routers-promptSide, 0))*roomPerWrite)
	return span / places * time.Duration(uint64(id)*golden/(1<<64/places))
}
