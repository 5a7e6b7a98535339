package protocol

import (
	"cmp"

	"tidepool.example/tidepool/internal/mesh"
)

type (
	// Schedule turns ids into times, and times into ids.
	Schedule = mesh.Schedule
	// Date counts half epochs, as disks and signed documents do.
	Date = mesh.Date
)

// Schedule is the one that the engine's ids follow.
func (c *Config) Schedule() Schedule {
	return Schedule{Epoch: c.Epoch, Step: cmp.Or(c.Step, c.Epoch/2)}
}
