package submit

import "tidepool.example/tidepool/internal/engine/wire"

// lossyAfter is the number of sends that shows heavy loss. A path that loses 60% needs that many more often than not, and one that loses 10% seldom.
const lossyAfter = 4

// Lossy estimates how many of the seat's routers have had to be acknowledged, or copied to keepers that do answer, again and again.
func (d *Desk) Lossy(routers int) int {
	lossy := 0
	for _, c := range d.callers {
		if c.acks >= lossyAfter || c.batch.held && c.batch.sends >= lossyAfter {
			lossy++
		}
	}
	return lossy * routers / max(len(d.callers), 1)
}

// troubled reports whether the seat's own packets have fared so badly that a router's silence shows nothing.
func (d *Desk) troubled(rows []wire.Row) bool {
	late := 0
	for _, row := range rows {
		if row.Receipt == wire.Overdue {
			late++
		}
	}
	return d.readAt-d.closedAt > 2*d.net.Timeout() || 4*max(late, d.Lossy(len(rows))) > len(rows)
}
