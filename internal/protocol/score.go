package protocol

import "tidepool.example/tidepool/internal/tally"

// submission is what a node entered for an epoch.
type submission struct {
	epoch  EpochID
	layout *tally.Layout
	entry  tally.Entry
}

// submissions outlast any answer that has not expired.
type submissions [4]submission

func (s *submissions) at(e EpochID) *submission { return &s[uint64(e)%uint64(len(s))] }

// scored adds to an epoch's entry how the newest answer's classifiers do on it.
// A router tests them only if that answer surely counted it, since it must take its own counts out.
func (n *Node) scored(e EpochID, layout *tally.Layout, entry tally.Entry) tally.Entry {
	if !layout.HasScores() {
		return entry
	}
	if n.answers.submitted == nil {
		n.answers.submitted = &submissions{}
	}
	*n.answers.submitted.at(e) = submission{e, layout, entry}
	o := n.newest(n.env.Now)
	if o == nil || !o.counted {
		return entry
	}
	if was := n.answers.submitted.at(o.epoch); was.epoch == o.epoch && layout.Matches(was.layout) {
		return layout.Scored(entry, o.result.Totals, was.entry)
	}
	return entry
}
