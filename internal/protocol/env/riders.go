package env

import "tidepool.example/tidepool/internal/protocol/meshtime"

// One-off questions may be why an id went without an answer. So their long halves then rest for one id, and if that
// happens again within forgivenIDs, for twice as long and one more, up to longestRest. All routers see the same refusals.
const longestRest, forgivenIDs = 15, 32

type ridersRest struct {
	// rodeIn is the last pass that had a question and no rest.
	rodeIn, restFrom, restIDs meshtime.EpochID
}

// BeginRidden begins a pass in which a question is asked. answered is the last id with an answer.
func (r *ridersRest) BeginRidden(id, answered meshtime.EpochID) {
	if r.rodeIn == id-1 && answered < r.rodeIn {
		if id > r.restFrom+r.restIDs+forgivenIDs {
			r.restIDs = 0
		}
		r.restFrom, r.restIDs = id, min(2*r.restIDs+1, longestRest)
	}
	if !r.RidersRest(id) {
		r.rodeIn = id
	}
}

// RidersRest reports whether a pass is to go without long halves.
func (r *ridersRest) RidersRest(id meshtime.EpochID) bool {
	return r.restFrom <= id && id < r.restFrom+r.restIDs
}
