package courier

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
	shared "tidepool.example/tidepool/internal/protocol/wire"
)

const (
	maxSources = 4
	// An order that has waited for patientPart of an epoch is overdue. The mesh has then lost all that one fault may cost it.
	patientPart = 2
	// datagramsPerPass lets a keeper give a document of the usual size to all its callers at once. It is 32 kB/s at the default step.
	datagramsPerPass = 256
)

// allowance paces datagrams. What has been spent is made up for by then. Unlike overlay.Pacer it does not give way, since answers wait for a document.
type allowance time.Duration

func (a *allowance) spend(e *env.Env, datagrams int) bool {
	next := max(time.Duration(*a), e.Now) + e.Period*time.Duration(datagrams)/datagramsPerPass
	if next > e.Now+e.Period {
		return false
	}
	*a = allowance(next)
	return true
}

// order is a document that the router lacks, and those that have listed it.
type order struct {
	id      wire.DocumentID
	sources []overlay.Route
	tries   int
	// It was first listed at since, and last at listedAt.
	since, listedAt time.Duration
}

func (o *order) source() overlay.Route { return o.sources[o.tries%len(o.sources)] }

func (c *Courier) order(id wire.DocumentID, from overlay.Route) {
	at := slices.IndexFunc(c.orders, func(o order) bool { return o.id == id })
	if at < 0 {
		c.orders = appendLatest(c.orders, order{id: id, since: c.env.Now}, wire.MaxTitles)
		at = len(c.orders) - 1
	}
	o := &c.orders[at]
	if o.listedAt = c.env.Now; !slices.Contains(o.sources, from) {
		o.sources = appendLatest(o.sources, from, maxSources)
	}
}

func (c *Courier) overdue(o *order) bool { return c.env.Since(o.since) > c.env.Part(patientPart) }

// unusable lists the documents that the router has refused, or cannot get. It goes on fetching the latter.
func (c *Courier) unusable() []wire.DocumentID {
	all := slices.Clone(c.refused)
	for i := range c.orders {
		if c.overdue(&c.orders[i]) {
			all = appendLatest(all, c.orders[i].id, wire.MaxTitles)
		}
	}
	return all
}

// Step asks for one document at a time, ever more slowly. They take turns, so that one whose sources are gone holds up no other.
func (c *Courier) Step() {
	e := c.env
	if len(c.peers) > 0 {
		c.peers = slices.DeleteFunc(c.peers, func(p peer) bool { return e.Since(p.restsUntil) > e.Epoch })
	}
	if c.orders = slices.DeleteFunc(c.orders, func(o order) bool { return e.Since(o.listedAt) > e.Epoch }); len(c.orders) == 0 {
		return
	}
	// The whole mesh may be waiting for a router on a lossy line. But behind a queue, more copies would only be slower.
	o, longest := c.orders[0], e.Period/8
	if c.net.Queued() || c.overdue(&o) {
		longest = e.Period
	}
	if !e.Every(&c.askAt, min(c.net.Timeout()*time.Duration(2+o.tries), longest)) {
		return
	}
	c.net.Tell(o.source(), &wire.Fetch{ID: o.id})
	o.tries++
	c.orders = append(c.orders[1:], o)
}

// withdraw takes a peer off the orders that its catalog no longer lists, as when a later revision has replaced them.
func (c *Courier) withdraw(from wire.ID, titles []shared.Title) {
	for i := range c.orders {
		if o := &c.orders[i]; !slices.ContainsFunc(titles, func(t shared.Title) bool { return t.ID == o.id }) {
			o.sources = slices.DeleteFunc(o.sources, func(source overlay.Route) bool { return source.ID == from })
		}
	}
	c.orders = slices.DeleteFunc(c.orders, func(o order) bool { return len(o.sources) == 0 })
}

// OnFetch hands out a document, or says what the router has instead.
func (c *Courier) OnFetch(from overlay.Route, m *wire.Fetch) {
	switch d := c.document(m.ID); {
	case d != nil && c.documents.spend(c.env, 1+len(d.Text)/wire.MaxPayload):
		c.net.Tell(from, d)
	case d == nil && c.catalogs.spend(c.env, 1):
		c.net.Tell(from, c.catalog())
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
