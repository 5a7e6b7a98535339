package wire

// MaxTitles is the most signed revisions that a node holds.
const MaxTitles = 24

// DocumentID is the checksum of a signed document.
type DocumentID uint32

// Title names a signed revision.
type Title struct {
	ID DocumentID
	// Begun says that most of the mesh has answered under it, and Answered that some side has.
	Begun, Answered bool
}

// Catalog lists the sender's revisions. With Ask, it asks for the documents in Want, or else for the receiver's catalog.
type Catalog struct {
	Ask    bool
	Titles []Title      `wire:"max=24"`
	Want   []DocumentID `wire:"max=24"`
}

// Revision is a signed document with new questions.
type Revision struct {
	Begun, Answered bool
	Document        []byte
}
