package courier

import (
	"slices"

	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// For is the revision in force for a pass. Its layout is that of the pass's entries and sums.
func (c *Courier) For(p wire.Pass) *mesh.Revision { return c.shelf.For(c.DateOf(p)) }

// DateOf is a pass's date, which a shelf takes for an id.
func (c *Courier) DateOf(p wire.Pass) meshtime.EpochID {
	epoch, _ := c.env.EpochOf(p)
	return meshtime.EpochID(c.env.Date(epoch))
}

// Find is the revision with a tag, or nil if the shelf lacks it.
func (c *Courier) Find(tag wire.RevisionTag) *mesh.Revision {
	for _, held := range slices.Backward(c.shelf) {
		if wire.TagOf(held.Revision) == tag {
			return held.Revision
		}
	}
	return nil
}

// Questions is the router's hint for a pass.
func (c *Courier) Questions(p wire.Pass) wire.Questions {
	inForce := c.For(p)
	q := wire.Questions{InForce: hintOf(inForce)}
	for _, held := range c.shelf {
		if held.Supersedes(inForce) {
			q.Waiting = max(uint16(wire.Hash(uint64(q.Waiting), held.Digest)), 1)
		}
	}
	return q
}

func hintOf(r *mesh.Revision) uint16 {
	return uint16(wire.Hash(r.Digest))<<1 | uint16(min(r.Number, 1))
}

// inForce names the document that is in force in the newest pass. It is 0 for the mesh file's questions.
func (c *Courier) inForce() wire.DocumentID {
	r := c.For(c.env.Current())
	for _, held := range c.shelf {
		if held.Revision == r {
			return held.ID
		}
	}
	return 0
}

// document is nil if the shelf lacks it.
func (c *Courier) document(id wire.DocumentID) *wire.Document {
	for _, held := range c.shelf[1:] {
		if held.ID == id {
			return &wire.Document{Begun: held.Begun, Answered: held.Answered, Text: held.Document}
		}
	}
	return nil
}

func (c *Courier) catalog() *wire.Catalog {
	return &wire.Catalog{Titles: c.shelf.Catalog().Titles, InForce: c.inForce(), File: hintOf(c.shelf[0].Revision), Refused: c.unusable()}
}
