// Package courier holds a router's signed revisions of the questions, fetches those that it lacks, and hands them out.
//
// Routers whose hints differ swap catalogs, and each then asks for the documents that it lacks. So they come to agree, unless one cannot get or verify
// what the other has in force, or their mesh files differ. Those two are at odds, and to each other they are as good as cut off.
package courier

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/revision"
	shared "tidepool.example/tidepool/internal/protocol/wire"
)

// maxPeers bounds those that are remembered. It is over the number of one keeper's callers.
const maxPeers = 128

// Verify checks a document's signature.
type Verify func(document []byte) (*mesh.Revision, error)

// Courier is one router's.
type Courier struct {
	// OtherQuestions counts the catalogs that have shown a peer to be at odds.
	OtherQuestions uint64

	env    *env.Env
	net    *overlay.Net
	verify Verify
	shelf  revision.Shelf
	// peers are those that it has lately swapped catalogs with, or tried to, the latest last.
	peers  []peer
	orders []order
	// refused are the last documents that could not be verified, and stale those that the shelf had no use for.
	refused, stale []wire.DocumentID
	// oddsAt is when a peer last turned out to be at odds.
	oddsAt time.Duration
	// askAt is when the next Fetch is due.
	askAt time.Duration
	// Catalogs and documents each have an allowance, so that neither holds up the other.
	catalogs, documents allowance
}

type peer struct {
	id wire.ID
	// It is left in peace until restsUntil, and a reply is awaited until dueBy.
	restsUntil, dueBy time.Duration
	// catalog is its last, or nil. It came at heardAt.
	catalog *wire.Catalog
	heardAt time.Duration
}

// New takes what a router has started with. A nil verify takes no document.
func New(e *env.Env, net *overlay.Net, shelf revision.Shelf, verify Verify) *Courier {
	return &Courier{env: e, net: net, shelf: shelf, verify: verify, oddsAt: env.LongAgo}
}

// Shelf has the router's revisions.
func (c *Courier) Shelf() revision.Shelf { return c.shelf }

// Shelve replaces them.
func (c *Courier) Shelve(s revision.Shelf) { c.shelf = s }

func (c *Courier) find(id wire.ID) *peer {
	if at := slices.IndexFunc(c.peers, func(p peer) bool { return p.id == id }); at >= 0 {
		return &c.peers[at]
	}
	return nil
}

func (c *Courier) note(id wire.ID) *peer {
	if p := c.find(id); p != nil {
		return p
	}
	c.peers = appendLatest(c.peers, peer{id: id}, maxPeers)
	return &c.peers[len(c.peers)-1]
}

func appendLatest[T any](all []T, item T, most int) []T {
	return append(all[max(len(all)+1-most, 0):], item)
}

// Suspect swaps catalogs with a peer that seems to hold other revisions. Nothing is repeated by a timer, since the next hint shows if it has failed.
func (c *Courier) Suspect(to overlay.Route) {
	e := c.env
	if p := c.find(to.ID); to.ID == e.ID || p != nil && e.Now < p.restsUntil || !c.catalogs.spend(e, 1) {
		return
	}
	p, m := c.note(to.ID), c.catalog()
	p.restsUntil, p.dueBy, m.Ask = e.Now+c.net.Timeout(), e.Now+2*c.net.Timeout(), true
	c.net.Tell(to, m)
}

// Announce sends the catalog to some routers, and asks for no reply.
func (c *Courier) Announce(all []overlay.Route) {
	m := c.catalog()
	for _, to := range all {
		if to.ID != c.env.ID {
			c.net.Tell(to, m)
		}
	}
}

// OnCatalog takes a peer's news of the revisions that both hold, and orders the others.
func (c *Courier) OnCatalog(from overlay.Route, m *wire.Catalog) {
	e, news := c.env, &shared.Catalog{Titles: m.Titles}
	if c.shelf = c.shelf.WithNewsOf(news); !e.Mesh.Known() {
		c.shelf = c.shelf.WithAnswersIn(news, e.Epoch)
	}
	p := c.note(from.ID)
	p.catalog, p.heardAt, p.dueBy, p.restsUntil = m, e.Now, 0, e.Now+e.Period/2
	c.withdraw(from.ID, m.Titles)
	for _, title := range m.Titles {
		switch {
		case slices.Contains(c.refused, title.ID):
			c.net.Malformed++ // so the status goes on pointing to the signers
		case c.verify != nil && c.document(title.ID) == nil && !slices.Contains(c.stale, title.ID):
			c.order(title.ID, from)
		}
	}
	c.checkOdds(p)
	if m.Ask && c.catalogs.spend(e, 1) {
		c.net.Tell(from, c.catalog())
	}
}

func (c *Courier) checkOdds(p *peer) {
	if e := c.env; c.AtOdds(p.id) {
		c.OtherQuestions, c.oddsAt, p.restsUntil = c.OtherQuestions+1, e.Now, e.Now+e.Part(2)
	}
}

// Wary reports whether any peer has lately been at odds. The odd one may be this router.
func (c *Courier) Wary() bool { return c.env.Since(c.oddsAt) < 4*c.env.Epoch }

// AtOdds reports whether a peer has lately shown that the two cannot come to ask the same.
func (c *Courier) AtOdds(id wire.ID) bool {
	p := c.find(id)
	if p == nil || p.catalog == nil || c.env.Since(p.heardAt) > c.env.Epoch {
		return false
	}
	mine, theirs := c.inForce(), p.catalog
	if mine == 0 && theirs.InForce == 0 {
		return theirs.File != hintOf(c.shelf[0].Revision)
	}
	return slices.Contains(c.unusable(), theirs.InForce) || slices.Contains(theirs.Refused, mine)
}

// Disputes reports whether a peer and this router have lately shown that one cannot use a revision of the other. It may still be waiting.
func (c *Courier) Disputes(id wire.ID) bool {
	p := c.find(id)
	if p == nil || p.catalog == nil || c.env.Since(p.heardAt) > c.env.Epoch {
		return false
	}
	return slices.ContainsFunc(p.catalog.Titles, func(t shared.Title) bool { return slices.Contains(c.unusable(), t.ID) }) ||
		slices.ContainsFunc(p.catalog.Refused, func(refused wire.DocumentID) bool { return c.document(refused) != nil })
}

// Busy reports whether a catalog or a document is awaited.
func (c *Courier) Busy() bool {
	return slices.ContainsFunc(c.orders, func(o order) bool { return !c.overdue(&o) }) ||
		slices.ContainsFunc(c.peers, func(p peer) bool { return c.env.Now < p.dueBy })
}
