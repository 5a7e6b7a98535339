package daemon

import (
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/saving"
)

// life follows which mesh times the router has been through before this process. A packet to its address from those may be a recording.
type life struct {
	// earlier and historyAt are as the disk had them at the start, and latest is what the state is to hold.
	earlier, latest saving.Lived
	historyAt       time.Time
}

// noteLife tells the envelope how far those times reach, by what the node now knows. The caller holds mu.
func (d *Daemon) noteLife(now protocol.Instant) {
	moment, l := d.node.Moment(now), &d.life
	process := saving.Lived{
		At: moment.Time.Add(-now), Run: moment.Run.Since, Boot: d.ages.Process.Boot, SinceBoot: d.clock.started,
		Confirmed: d.confirms(moment.Time),
	}
	if process.Confirmed {
		d.node.ConfirmTime()
	}
	until := l.earlier.Until(process, l.historyAt)
	d.wire.box.SetLived(until)
	if !saving.Isolated(d.node.Status(now)) { // or its time is only its own clock's
		process.At, process.SinceBoot = moment.Time, d.clock.started+d.clock.trueTime(now)
		l.latest = process.Repeating(until)
	}
}
