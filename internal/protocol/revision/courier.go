package revision

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/env"
	"tidepool.example/tidepool/internal/protocol/wire"
)

const (
	// A node asks one peer at a time, at most asksPerEpoch times.
	asksPerEpoch = 60
	// A peer is asked catalogTries times for its catalog, and documentTries times for a document.
	// Only one peer's fragments add up, so one that has sent any gets triesInARow before another has its turn.
	catalogTries, documentTries, triesInARow = 4, 48, 4
	// maxSources is the most links that a router has.
	maxSources = 64
)

// Courier fetches the revisions that a node lacks, and hands out those that it holds. A document goes only to
// a node that asks for it, so a peer that cannot take one costs a catalog an epoch, and holds up no other.
type Courier struct {
	// Verify checks a document's signature.
	Verify func(document []byte) (*mesh.Revision, error)
	// sources are asked in turn.
	sources []source
	askAt   time.Duration
	// refused are the last documents that Verify has refused.
	refused []wire.DocumentID
}

// source is a peer whose revisions differ.
type source struct {
	wire.Peer
	// want is empty until its catalog has come.
	want []wire.DocumentID
	// inARow of its tries are left before the next source has its turn.
	tries, inARow int
	// With no tries left, it is left in peace until forgetAt.
	forgetAt time.Duration
}

func (s *source) rest(e *env.Env, d time.Duration) { *s = source{Peer: s.Peer, forgetAt: e.Now + d} }

func (s *source) ask(e *env.Env, shelf Shelf) {
	m := shelf.Catalog()
	m.Ask, m.Want, s.tries = true, s.want, s.tries-1
	e.SendRevisions(s.Addr, m)
}

// Suspect notes a peer that seems to hold other revisions.
func (c *Courier) Suspect(peer wire.Peer) {
	if !slices.ContainsFunc(c.sources, func(s source) bool { return s.ID == peer.ID }) {
		c.put(source{Peer: peer, tries: catalogTries})
	}
}

// put gives a source the next turn after those that documents are being fetched from.
func (c *Courier) put(s source) {
	c.sources = slices.DeleteFunc(c.sources, func(old source) bool { return old.ID == s.ID })
	c.sources = c.sources[:min(len(c.sources), maxSources-1)]
	i := 0
	for i < len(c.sources) && c.sources[i].inARow > 0 {
		i++
	}
	c.sources = slices.Insert(c.sources, i, s)
}

// Busy reports whether any source has yet to be asked, or to answer.
func (c *Courier) Busy() bool {
	return slices.ContainsFunc(c.sources, func(s source) bool { return s.tries > 0 })
}

// Step asks the next source, if that is due.
func (c *Courier) Step(e *env.Env, shelf Shelf) {
	if len(c.sources) == 0 {
		return
	}
	c.sources = slices.DeleteFunc(c.sources, func(s source) bool { return s.tries == 0 && e.Now >= s.forgetAt })
	i := slices.IndexFunc(c.sources, func(s source) bool { return s.tries > 0 })
	if i < 0 || !e.Every(&c.askAt, max(e.Schedule.Part(asksPerEpoch), e.Patience())) {
		return
	}
	s := c.sources[i]
	s.ask(e, shelf)
	if s.inARow = max(s.inARow-1, 0); s.inARow > 0 && s.tries > 0 {
		c.sources[i] = s
		return
	}
	if s.tries == 0 {
		s.rest(e, e.Schedule.SlotLength())
	}
	c.sources = append(slices.Delete(c.sources, i, i+1), s)
}

// OnCatalog sends a peer what it asks for, and notes what it has to offer.
func (c *Courier) OnCatalog(e *env.Env, shelf Shelf, from wire.Peer, m *wire.Catalog) {
	served := 0
	for _, id := range m.Want {
		if h := shelf.find(id); h != nil {
			served++
			e.SendRevisions(from.Addr, &wire.Revision{Begun: h.Begun, Answered: h.Answered, Document: h.Document})
		}
	}
	if m.Ask && served < max(len(m.Want), 1) {
		e.SendRevisions(from.Addr, shelf.Catalog())
	}
	s := source{Peer: from, tries: documentTries}
	for _, t := range m.Titles {
		if slices.Contains(c.refused, t.ID) {
			e.Malformed++ // so the status goes on pointing to the signers
		} else if shelf.find(t.ID) == nil {
			s.want = append(s.want, t.ID)
		}
	}
	switch {
	case len(s.want) == 0:
		s.rest(e, e.Schedule.Part(1))
		c.put(s)
		return
	case len(m.Want) == 0 && !slices.ContainsFunc(c.sources, func(other source) bool { return other.inARow > 0 }):
		s.ask(e, shelf) // the sources before it may be behind a one-way cut
	}
	if !slices.ContainsFunc(c.sources, func(old source) bool { return old.Peer == from && slices.Equal(old.want, s.want) }) {
		c.put(s)
	}
}

// OnFragment keeps to a source that seems to be sending a document, unless another is.
func (c *Courier) OnFragment(from wire.NodeID) {
	i := slices.IndexFunc(c.sources, func(s source) bool { return s.inARow > 0 || s.ID == from && len(s.want) > 0 })
	if i >= 0 && c.sources[i].ID == from {
		s := c.sources[i]
		s.inARow = triesInARow
		c.put(s)
	}
}

// OnRevision returns a peer's revision, or nil if the shelf has it or it is refused.
func (c *Courier) OnRevision(e *env.Env, shelf Shelf, m *wire.Revision) *mesh.Revision {
	id := idOf(m.Document)
	for i := range c.sources {
		if s := &c.sources[i]; slices.Contains(s.want, id) {
			if s.want = slices.DeleteFunc(s.want, func(wanted wire.DocumentID) bool { return wanted == id }); len(s.want) == 0 {
				s.rest(e, 0)
			}
		}
	}
	if c.Verify == nil || shelf.find(id) != nil || slices.Contains(c.refused, id) {
		return nil
	}
	r, err := c.Verify(slices.Clone(m.Document))
	if err != nil {
		e.Malformed++
		c.refused = append(c.refused[max(len(c.refused)+1-wire.MaxTitles, 0):], id)
		return nil
	}
	return r
}

// Wake ends the rest of the peers that had nothing to offer, since this node now has something for them.
func (c *Courier) Wake() {
	c.sources = slices.DeleteFunc(c.sources, func(s source) bool { return s.tries == 0 })
}
