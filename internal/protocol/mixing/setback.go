package mixing

import (
	"slices"

	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/tally"
)

// Setback is something that a mixer saw go wrong in one attempt. Those of all mixers together explain a refusal. Nothing is decided by them.
type Setback struct {
	Attempt uint8
	Cause   Cause
}

// Cause is a setback's word in the status.
type Cause string

const (
	unmixed     Cause = "unmixed"      // the balance was still far from the candidate
	lateRecord  Cause = "late_record"  // a record or an estate came after the ledger was frozen
	openLine    Cause = "open_line"    // a partner did not confirm an exchange
	silentWard  Cause = "silent_ward"  // a ward neither cleared itself nor got an heir
	strayRecord Cause = "stray_record" // a record may be in no balance
	unaudited   Cause = "unaudited"    // a sketch that had to come did not
	outsiders   Cause = "outsiders"    // routers that may belong to the side are not in the pass
	strained    Cause = "strained"     // too many mixers had trouble during the hand-in
	stayedAway  Cause = "stayed_out"   // the executors did not let the mixer in
	lostTouch   Cause = "dropped_out"  // others did not answer it in time
)

// notableTerms of one size cost the count, a mean or a fraction.
const notableTerms = 10

func (m *Mixer) noteSetback(attempt uint8, cause Cause) {
	if s := (Setback{attempt, cause}); !slices.Contains(m.Turn.Setbacks, s) {
		m.Turn.Setbacks = append(m.Turn.Setbacks, s)
	}
}

func (m *Mixer) noteTerm(r *rollCall, cause Cause, t seal.Term) {
	if notableTerms*tally.Gap(t[:tally.Classes]).Core() > 1 {
		m.noteSetback(r.candidate.Attempt, cause)
	}
}
