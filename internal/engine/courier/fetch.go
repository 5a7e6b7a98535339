package courier

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
)

const (
	// After mostTries an order is dropped, until a catalog lists the document again.
	mostTries  = 48
	maxSources = 4
)

// order is a document that the router lacks, and those that have listed it.
type order struct {
	id      wire.DocumentID
	sources []overlay.Route
	tries   int
}

func (o *order) source() overlay.Route { return o.sources[o.tries%len(o.sources)] }

func (c *Courier) order(id wire.DocumentID, from overlay.Route) {
	at := slices.IndexFunc(c.orders, func(o order) bool { return o.id == id })
	if at < 0 {
		c.orders = appendLatest(c.orders, order{id: id}, wire.MaxTitles)
		at = len(c.orders) - 1
	}
	if o := &c.orders[at]; !slices.Contains(o.sources, from) && len(o.sources) < maxSources {
		o.sources = append(o.sources, from)
	}
}

// Step asks for one document at a time, ever more slowly. They take turns, so that one whose sources are gone holds up no other.
func (c *Courier) Step() {
	e := c.env
	if len(c.peers) > 0 {
		c.peers = slices.DeleteFunc(c.peers, func(p peer) bool { return e.Since(p.restsUntil) > e.Epoch })
	}
	if len(c.orders) == 0 {
		return
	}
	// The whole mesh may be waiting for a router on a lossy line. But behind a queue, more copies would only be slower.
	o, longest := c.orders[0], e.Period/8
	if c.net.Queued() {
		longest = e.Period
	}
	if !e.Every(&c.askAt, min(c.net.Timeout()*time.Duration(2+o.tries), longest)) {
		return
	}
	c.net.Tell(o.source(), &wire.Fetch{ID: o.id})
	if o.tries, c.orders = o.tries+1, c.orders[1:]; o.tries < mostTries {
		c.orders = append(c.orders, o)
	}
}

// OnFetch hands out a document, if the allowance has room for it.
func (c *Courier) OnFetch(from overlay.Route, m *wire.Fetch) {
	if d := c.document(m.ID); d != nil {
		c.net.SendWithin(&c.documents, from, c.env.Current(), d)
	}
}

// OnDocument shelves one that has been ordered, and returns it if it is news. The sender is told if it is refused.
func (c *Courier) OnDocument(from overlay.Route, m *wire.Document) *mesh.Revision {
	id := wire.DocumentID(crc32.ChecksumIEEE(m.Text))
	at := slices.IndexFunc(c.orders, func(o order) bool { return o.id == id })
	if at < 0 {
		return nil
	}
	c.orders, c.askAt = slices.Delete(c.orders, at, at+1), c.env.Now
	r, err := c.verify(bytes.Clone(m.Text))
	if err != nil {
		c.net.Malformed++
		c.refused = appendLatest(c.refused, id, wire.MaxTitles)
		c.checkOdds(c.note(from.ID))
		c.Announce([]overlay.Route{from})
		return nil
	}
	shelf, added := c.shelf.With(r, m.Begun)
	if m.Answered && !c.env.Mesh.Known() {
		shelf, added = c.shelf.WithAnswer(r, c.env.Epoch)
	}
	if c.shelf = shelf; c.document(id) == nil {
		c.stale = appendLatest(c.stale, id, wire.MaxTitles)
	}
	if !added {
		return nil
	}
	return r
}
