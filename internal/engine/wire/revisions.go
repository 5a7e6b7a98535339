package wire

import (
	"tidepool.example/tidepool/internal/mesh"
	shared "tidepool.example/tidepool/internal/protocol/wire"
)

// RevisionTag names the revision whose layout an entry, a sum or an answer has. It is 0 only for the mesh file's own questions.
type RevisionTag uint32

// TagOf names a revision.
func TagOf(r *mesh.Revision) RevisionTag {
	if r.Number == 0 {
		return 0
	}
	return max(RevisionTag(r.Digest), 1)
}

// Questions is a hint of the sender's revisions, by their digests. Routers whose hints differ swap catalogs.
type Questions struct {
	// InForce is odd for a signed revision, and even for a mesh file's questions.
	InForce uint16
	// Waiting is 0 if no revision waits for its epoch.
	Waiting uint16 `wire:"opt"`
}

// Signed reports whether a signed revision is in force.
func (q Questions) Signed() bool { return q.InForce&1 != 0 }

// DocumentID is the checksum of a signed revision.
type DocumentID = shared.DocumentID

// MaxTitles is the most signed revisions that a router holds.
const MaxTitles = shared.MaxTitles

// Catalog lists the sender's signed revisions.
type Catalog struct {
	// Ask is set if it wants the receiver's in return.
	Ask    bool
	Titles []shared.Title `wire:"max=24"`
	// InForce is 0 if it asks its mesh file's questions. File has the low bits of their digest.
	InForce DocumentID `wire:"opt"`
	File    uint16
	// Refused are those that it could not verify, or has long been unable to fetch.
	Refused []DocumentID `wire:"max=24"`
}

// Fetch asks for a document that a Catalog has listed.
type Fetch struct{ ID DocumentID }

// Document answers a Fetch. Begun and Answered are as in its title.
type Document struct {
	Begun, Answered bool
	Text            []byte
}
