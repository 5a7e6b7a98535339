package engine

import (
	"errors"
	"time"

	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

var (
	errNoRevisions = errors.New(`the engine "seats" cannot change its questions yet`)
	errNoAsks      = errors.New(`the engine "seats" cannot run one-off questions yet`)
)

// questions are those of the last revision that the router has started with. A router with others is not let in.
type questions struct {
	revisions []*mesh.Revision
	revision  *mesh.Revision
	layout    *tally.Layout
	// begun and answered are as in protocol.Saved.
	begun, answered []uint64
}

func newQuestions(cfg *protocol.Config) questions {
	last := cfg.Revisions[len(cfg.Revisions)-1]
	return questions{revisions: cfg.Revisions, begun: cfg.Saved.Begun, answered: cfg.Saved.Answered, revision: last, layout: tally.LayoutOf(last.Questions)}
}

// entry is a record as it goes into a pass, with the fields that wait for the date.
func (q *questions) entry(r mesh.Record, now mesh.Moment, end time.Time) (tally.Entry, uint64) {
	return q.layout.Entry(r.Dated(now), end), q.revision.Questions.WaitingFields(r, now)
}

// Questions is as in wire.Submit.
func (n *Node) Questions() uint16 { return uint16(wire.Hash(n.questions.revision.Digest)) }

// CheckRevision implements protocol.Revising.
func (*Node) CheckRevision(*mesh.Revision) error { return errNoRevisions }

// Revise implements protocol.Revising.
func (*Node) Revise(protocol.Instant, *mesh.Revision) error { return errNoRevisions }

// Revisions implements protocol.Revising.
func (n *Node) Revisions() []*mesh.Revision { return n.questions.revisions }

// AnsweredUnder implements protocol.Revising.
func (n *Node) AnsweredUnder(r *mesh.Revision) bool {
	return r.Number == 0 || n.newest() != nil && r.Digest == n.questions.revision.Digest
}

// Fetching implements protocol.Revising.
func (*Node) Fetching() bool { return false }

// Ask implements protocol.Asking.
func (*Node) Ask(protocol.Instant, *mesh.Ask) (uint32, error) { return 0, errNoAsks }

// StopAsking implements protocol.Asking.
func (*Node) StopAsking(protocol.Instant, uint32) {}

// Asks implements protocol.Asking.
func (*Node) Asks() []protocol.Run { return nil }

// Stops implements protocol.Asking.
func (*Node) Stops() []protocol.Stop { return nil }

// ResumeStops implements protocol.Asking.
func (*Node) ResumeStops([]protocol.Stop) {}
