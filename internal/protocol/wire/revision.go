package wire

// MaxTitles is the most signed revisions that a node holds.
const MaxTitles = 24

// DocumentID is the checksum of a signed document.
type DocumentID uint32

func (id *DocumentID) code(c *codec) { fixed(c, id, 4) }

// Title names a signed revision.
type Title struct {
	ID DocumentID
	// Begun says that most of the mesh has answered under it, and Answered that some side has.
	Begun, Answered bool
}

func (t *Title) code(c *codec) {
	t.ID.code(c)
	flags(c, &t.Begun, &t.Answered)
}

// Catalog lists the sender's revisions. With Ask, it asks for the documents in Want, or else for the receiver's catalog.
type Catalog struct {
	Ask    bool
	Titles []Title
	Want   []DocumentID
}

func (m *Catalog) code(c *codec) {
	flags(c, &m.Ask)
	list(c, &m.Titles, MaxTitles, (*Title).code)
	list(c, &m.Want, MaxTitles, (*DocumentID).code)
}

// Revision is a signed document with new questions.
type Revision struct {
	Begun, Answered bool
	Document        []byte
}

func (m *Revision) code(c *codec) {
	flags(c, &m.Begun, &m.Answered)
	blob(c, &m.Document)
}
