// Package revision knows which questions are in force for each epoch, and fetches the revisions that a node lacks.
package revision

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// maxWaiting revisions may be submitted ahead of their epochs. A shelf has room for those of four sides of a cut.
const maxWaiting = 5

// Shelf holds the mesh file's questions and then a node's revisions, sorted so that none supersedes a later one.
// It is never modified. What it keeps depends on no clock, since any may turn out to be wrong.
type Shelf []held

type held struct {
	*mesh.Revision
	wire.Title
	// epoch is the mesh's, once the revision is Answered. It tells which ids are dates.
	epoch time.Duration
}

// NewShelf takes the mesh file's questions and then any revisions, with the digests of those that have begun.
func NewShelf(revisions []*mesh.Revision, begun []uint64) Shelf {
	s := Shelf{{Revision: revisions[0]}}
	for _, r := range revisions[1:] {
		s, _ = s.With(r, slices.Contains(begun, r.Digest))
	}
	return s
}

// Newest may still be waiting for its epoch.
func (s Shelf) Newest() *mesh.Revision { return s[len(s)-1].Revision }

// from lists the revision in force for an epoch, then those still to come.
func (s Shelf) from(e meshtime.EpochID) Shelf {
	i := len(s) - 1
	for i > 0 && !s[i].Begun && !s[i].outlastsTheDate(e) && meshtime.EpochID(s[i].FromEpoch) > e {
		i--
	}
	return s[i:]
}

// For is the best revision that has taken effect by an epoch. One that has begun stays in force if mesh time goes back.
func (s Shelf) For(e meshtime.EpochID) *mesh.Revision { return s.from(e)[0].Revision }

// Revisions lists all that NewShelf needs back.
func (s Shelf) Revisions() (all []*mesh.Revision) {
	for _, h := range s {
		all = append(all, h.Revision)
	}
	return all
}

// Begun lists the digests that NewShelf needs back.
func (s Shelf) Begun() (digests []uint64) {
	for _, h := range s {
		if h.Begun {
			digests = append(digests, h.Digest)
		}
	}
	return digests
}

// Mark is what a beat says of its sender's shelf. The low bits stand for the questions in force, and the rest for those that wait.
type Mark uint8

const inForceBits Mark = 1<<6 - 1

// Mark differs between nodes that have something to tell each other. A collision lasts only as long as the salt.
func (s Shelf) Mark(e meshtime.EpochID, salt uint64) Mark {
	coming, waiting := s.from(e), wire.Hash(salt)
	for _, h := range coming[1:] {
		waiting = wire.Hash(waiting, h.Digest)
	}
	return Mark(wire.Hash(salt, coming[0].Digest))&inForceBits | Mark(waiting)&^inForceBits
}

// AsksOtherThan reports whether two marks of one salt show different questions in force.
func (m Mark) AsksOtherThan(other Mark) bool { return (m^other)&inForceBits != 0 }

// Questions describes the revision in force to a stranger.
func (s Shelf) Questions(e meshtime.EpochID) wire.Questions {
	r := s.For(e)
	return wire.Questions{Digest: uint16(wire.Hash(r.Digest)), Signed: r.Number > 0}
}

// Compatible reports whether two nodes ask the same, or can come to by passing on a signed revision.
func Compatible(a, b wire.Questions) bool { return a.Signed || b.Signed || a.Digest == b.Digest }

func idOf(document []byte) wire.DocumentID { return wire.DocumentID(crc32.ChecksumIEEE(document)) }

func (s Shelf) find(id wire.DocumentID) *held {
	for i := 1; i < len(s); i++ {
		if s[i].ID == id {
			return &s[i]
		}
	}
	return nil
}

// Catalog names the signed revisions to a peer.
func (s Shelf) Catalog() *wire.Catalog {
	var c wire.Catalog
	for _, h := range s[1:] {
		c.Titles = append(c.Titles, h.Title)
	}
	return &c
}

// Check says why an operator cannot submit a revision while an epoch is the coming one.
func (s Shelf) Check(r *mesh.Revision, coming meshtime.EpochID) error {
	return s.CheckBy(r, coming, func(d mesh.Date) meshtime.EpochID { return meshtime.EpochID(d) })
}

// CheckBy is Check for a mesh whose ids are not dates. coming is a date all the same.
func (s Shelf) CheckBy(r *mesh.Revision, coming meshtime.EpochID, idOfDate func(mesh.Date) meshtime.EpochID) error {
	switch newest := s.Newest(); {
	case r.Number == newest.Number:
		return fmt.Errorf("the node already holds a revision %d; to change it, start again from `tidepool revision show`", r.Number)
	case r.Number < newest.Number:
		return fmt.Errorf("revision %d does not supersede revision %d, which this node already holds", r.Number, newest.Number)
	}
	if with, _ := s.With(r, false); len(with.from(coming)) > 1+maxWaiting {
		return fmt.Errorf("at most %d revisions can wait for their epochs; submit this one once another has applied, "+
			"or sign it with --from-epoch %d so that it takes the place of revision %d", maxWaiting, idOfDate(s.Newest().FromEpoch), s.Newest().Number)
	}
	return nil
}

// replaces reports whether another revision can never be in force again. One of another signer can, if this one's is withdrawn.
// One of the same number stays, so that every router hears of the conflict.
func (h held) replaces(old held) bool {
	return h.Signer == old.Signer && h.Number > old.Number && (h.Begun || h.FromEpoch <= old.FromEpoch && !old.Begun && (h.Answered || !old.Answered))
}

// With adds a revision, or the news that it has begun: that most of the mesh has answered under it.
// Nodes that have seen the same ones agree on every epoch, in whatever order they came.
func (s Shelf) With(r *mesh.Revision, begun bool) (shelf Shelf, changed bool) {
	return s.with(held{Revision: r, Title: wire.Title{Begun: begun}})
}

func (s Shelf) with(added held) (shelf Shelf, changed bool) {
	r := added.Revision
	same := func(h held) bool { return h.Number == r.Number && h.Digest == r.Digest && h.Signer == r.Signer }
	if r.Number == 0 || slices.ContainsFunc(s, func(h held) bool {
		return same(h) && (h.Begun || !added.Begun && (h.Answered || !added.Answered)) || h.replaces(added)
	}) {
		return s, false
	}
	added.ID = idOf(r.Document)
	kept := slices.DeleteFunc(slices.Clone(s), func(h held) bool { return h.Number > 0 && (same(h) || added.replaces(h)) })
	i := slices.IndexFunc(kept, func(h held) bool { return h.Supersedes(r) })
	if i < 0 {
		i = len(kept)
	}
	if kept = slices.Insert(kept, i, added); len(kept) <= 1+wire.MaxTitles {
		return kept, true
	}
	spare := kept.spare()
	return slices.Delete(kept, spare, spare+1), spare != i
}

// spare is what a full shelf gives up: the lowest revision of the signer who has the most, but not one that has begun while that signer has others.
func (s Shelf) spare() int {
	signed := map[string]int{}
	for _, h := range s[1:] {
		signed[h.Signer]++
	}
	spare := 1
	for i := 2; i < len(s); i++ {
		if signed[s[i].Signer] > signed[s[spare].Signer] || s[i].Signer == s[spare].Signer && s[spare].Begun {
			spare = i
		}
	}
	return spare
}

// WithNewsOf takes from a peer's catalog which revisions have begun.
func (s Shelf) WithNewsOf(c *wire.Catalog) Shelf {
	for _, t := range c.Titles {
		if h := s.find(t.ID); h != nil {
			s, _ = s.With(h.Revision, t.Begun)
		}
	}
	return s
}
