package daemon

import (
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/tally"
)

// landmark is equal for results of which the history and the disk need only the first. So they cost the same whatever the step,
// and the other results cost nothing until someone asks for them.
type landmark struct {
	// stretch numbers runs of ids that last at most half an epoch, alike on all routers.
	stretch   protocol.EpochID
	partition bool
	revision  *mesh.Revision
}

func landmarkOf(r *protocol.Result, schedule protocol.Schedule) landmark {
	return landmark{r.Epoch / protocol.EpochID(schedule.Steps()/2), r.Partition, r.Revision}
}

// landmarks are the last for which the keeper was nudged, and the last that the history took.
type landmarks struct{ kept, noted landmark }

func (h host) Serving(r *protocol.Result) {
	mark := landmarkOf(r, h.cfg.Mesh.Schedule())
	if mark != h.landmarks.noted && h.noteHistory(r) {
		h.landmarks.noted = mark
	}
	h.server.Announce()
	if mark != h.landmarks.kept {
		h.landmarks.kept = mark
		count := tally.LayoutOf(r.Revision.Questions).Count(r.Totals)
		h.nudgeKeeper(saving.Stagger(h.cfg.Mesh.Epoch, count.Value, h.wire.box.ID()))
	}
}

// noteHistory reports whether the history has taken a result. The caller holds mu.
func (d *Daemon) noteHistory(r *protocol.Result) bool {
	now := d.clock.now()
	meshTime := d.node.MeshTime(now)
	if !d.followMissedLeap(d.timing.watch.Read(now), meshTime, now) {
		return false
	}
	answer := api.AnswerOf(r, d.cfg.Mesh.Schedule())
	d.history.SetClock(meshTime, now)
	confirmed := d.confirms(meshTime)
	d.history.Confirm(confirmed)
	d.year.Add(answer, r.Revision.Questions, confirmed)
	d.history.Add(answer, r.Revision.Questions)
	return answer.Count.Served
}
