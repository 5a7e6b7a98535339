package revision

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// An answer under a revision may be too little evidence to begin it for good. It still
// keeps it in force while mesh time is no date, where a mistake ends as soon as the time comes.

func (h held) outlastsTheDate(e meshtime.EpochID) bool { return h.Answered && !e.Known(h.epoch) }

// WithAnswer is With for a revision that some side has answered under, in a mesh whose epochs have the given length.
func (s Shelf) WithAnswer(r *mesh.Revision, epoch time.Duration) (shelf Shelf, changed bool) {
	return s.with(held{r, wire.Title{Answered: true}, epoch})
}

// WithAnswers takes back what Revisions and Answered have listed.
func (s Shelf) WithAnswers(revisions []*mesh.Revision, digests []uint64, epoch time.Duration) Shelf {
	for _, r := range revisions {
		if slices.Contains(digests, r.Digest) {
			s, _ = s.WithAnswer(r, epoch)
		}
	}
	return s
}

// WithAnswersIn takes from a peer's catalog which revisions have been answered under.
func (s Shelf) WithAnswersIn(c *wire.Catalog, epoch time.Duration) Shelf {
	for _, t := range c.Titles {
		if h := s.find(t.ID); h != nil && t.Answered {
			s, _ = s.WithAnswer(h.Revision, epoch)
		}
	}
	return s
}

// WithoutAnswersAfter forgets the answers under revisions that a date shows to be still waiting.
func (s Shelf) WithoutAnswersAfter(e meshtime.EpochID) Shelf {
	s = slices.Clone(s)
	for i, h := range s {
		s[i].Answered = h.Answered && meshtime.EpochID(h.FromEpoch) <= e
	}
	return s
}

// Answered lists the digests of the revisions that have been answered under, and have not begun.
func (s Shelf) Answered() (digests []uint64) {
	for _, h := range s {
		if h.Answered {
			digests = append(digests, h.Digest)
		}
	}
	return digests
}
