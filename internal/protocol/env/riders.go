package env

import "tidepool.example/tidepool/internal/protocol/meshtime"

// One-off questions may be why an id went without an answer, if their long halves met queues in its pass. At a router that saw those,
// they then rest for one id, and if that happens again within forgivenIDs, for twice as long and one more, up to longestRest.
const longestRest, forgivenIDs = 15, 32

type ridersRest struct {
	queuedIn, restFrom, restIDs meshtime.EpochID
}

// NoteRidersQueued says that a long half of a pass got through, but late. One that is lost shows no lack of room.
func (r *ridersRest) NoteRidersQueued(id meshtime.EpochID) { r.queuedIn = id }

// BeginRidden begins a pass in which a question is asked. answered is the last id with an answer.
func (r *ridersRest) BeginRidden(id, answered meshtime.EpochID) {
	if r.queuedIn == id-1 && answered < r.queuedIn {
		if id > r.restFrom+r.restIDs+forgivenIDs {
			r.restIDs = 0
		}
		r.restFrom, r.restIDs = id, min(2*r.restIDs+1, longestRest)
	}
}

// RidersRest reports whether a pass is to go without long halves.
func (r *ridersRest) RidersRest(id meshtime.EpochID) bool {
	return r.restFrom <= id && id < r.restFrom+r.restIDs
}
