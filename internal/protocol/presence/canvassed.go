package presence

import "tidepool.example/tidepool/internal/protocol/meshtime"

// Canvassed keeps what a pass seemed to count, which outlasts it even if it gave no answer.
type Canvassed [2]struct {
	epoch meshtime.EpochID
	count uint16
}

// Note takes the count of a canvass, if it has one. The latest has had the most mixing.
func (c *Canvassed) Note(e meshtime.EpochID, count uint16) {
	if count > 0 {
		c[e%2].epoch, c[e%2].count = e, count
	}
}

// In is the count of a pass, or 0 if none was heard.
func (c *Canvassed) In(e meshtime.EpochID) int {
	if c[e%2].epoch != e {
		return 0
	}
	return int(c[e%2].count)
}
