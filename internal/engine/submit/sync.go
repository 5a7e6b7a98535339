package submit

import (
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// A batch is sent until most keepers hold it, and then a few times more, so that little is left to read after the close.
	mostSends, spareSends = 24, 3
	// maxBatches bounds what a fellow can make a keeper hold.
	maxBatches = 4 * maxClients
)

// fellow is what a keeper knows of one of the seat's keepers.
type fellow struct {
	holds holdings
	// spoke is set once any Sync has come from it, and answered once one has shown that it hears this keeper.
	spoke, answered bool
	// closed is set once it takes no more entries. The rest are then as in wire.Sync.
	closed, heard, awake, open, sawClose bool
	// askAt is when it is next asked for its close, and sentAt when it was last sent what it lacks.
	askAt, sentAt time.Duration
	asks          int
}

// Step does what is due.
func (d *Desk) Step() {
	e := d.env
	if d.Phase == Read {
		return
	}
	if d.Phase == Gathering && e.Reached(e.Closes(d.Pass)) && e.Due(d.closesAt) {
		d.Phase, d.closedAt = Reading, e.Now
	}
	for _, b := range d.own {
		d.copyOut(b)
	}
	if d.Phase == Reading {
		d.read()
	}
}

// Flush copies out the batch that is filling, for a keeper that is about to leave.
func (d *Desk) Flush() {
	if b := d.filling; b != nil {
		b.sendAt = d.env.Now
		d.copyOut(b)
	}
}

// copyOut sends one of the keeper's own batches to those that lack it.
func (d *Desk) copyOut(b *batch) {
	e := d.env
	if b.sends == 0 {
		if d.Phase == Gathering && len(d.fellows) > 1 && !e.Due(b.sendAt) {
			return
		}
		if b.sends, b.sentAt = 1, e.Now; b == d.filling {
			d.filling = nil
		}
		d.fellows[d.rank].holds.add(d.rank, int(b.Number))
	}
	for rank := range d.fellows {
		c, wait := &b.copies[rank], d.timeout(rank)
		if d.fellows[rank].holds.has(d.rank, int(b.Number)) || c.sends >= mostSends || b.held && c.sends >= spareSends {
			continue
		}
		if c.sends >= spareSends && !d.net.Queued() { // the path loses many, and the window is short
			wait /= 2
		}
		if c.sends > 0 && !e.Due(c.sentAt+wait) {
			continue
		}
		c.sends, c.sentAt = c.sends+1, e.Now
		b.sends = max(b.sends, c.sends)
		switch e.Due(e.Now + wait); {
		case c.sends == 1 && d.register.config == d.tag:
			d.send(rank, &wire.Sync{Wants: true, Brief: d.register.abridge(&b.Batch)})
		case c.sends == 1 || d.net.Afford():
			d.send(rank, &wire.Sync{Wants: true, Batch: b.Batch})
		}
	}
	d.checkHeld(b)
}

// timeout is how long to wait for a fellow's reply. What is sent again any sooner only joins the queue that holds up the first.
func (d *Desk) timeout(rank int) time.Duration {
	return max(d.net.Timeout(), min(d.register.trips[rank], d.env.Blur())*3/2)
}

func (d *Desk) holders(b *batch) (count int) {
	for rank := range d.fellows {
		if d.fellows[rank].holds.has(int(b.Origin), int(b.Number)) {
			count++
		}
	}
	return count
}

func (d *Desk) checkHeld(b *batch) {
	if b.held || b.sends == 0 || d.holders(b) < d.Config.Majority() {
		return
	}
	if b.held = true; b.sends == 1 && len(d.fellows) > 1 {
		d.net.NoteTrip(d.env.Since(b.sentAt))
	}
	for _, c := range b.callers {
		d.confirm(c)
	}
}

func (d *Desk) send(rank int, m *wire.Sync) {
	m.Config, m.Holds = d.tag, d.fellows[d.rank].holds[:len(d.fellows)]
	if m.Wants {
		m.Sent = d.env.Stamp()
	}
	if m.Closed = d.Phase != Gathering; m.Closed {
		base, p := d.keeper.Base()
		m.Open, m.SawClose = d.net.Open(), d.fellows[rank].closed
		m.Heard, m.Awake, m.Base, m.Behind = d.heard(), !d.stalled, base, uint8(min(max(d.Pass-p, 0), wire.Distant))
	}
	d.net.Send(d.net.Way(d.Config.Keepers[rank].Peer()), d.Pass, m)
}

// heard reports whether this keeper has had a round trip with most keepers.
func (d *Desk) heard() bool {
	count := 1
	for rank := range d.fellows {
		if rank != d.rank && d.fellows[rank].answered {
			count++
		}
	}
	return count >= d.Config.Majority() && !d.estranged
}

// OnSync handles a Sync under the desk's own Config.
func (d *Desk) OnSync(from wire.Peer, m *wire.Sync) {
	rank := d.Config.Rank(from.ID)
	if m.Brief != nil {
		m.Batch = d.register.expand(rank, m.Brief)
	}
	if rank < 0 || rank == d.rank || len(m.Holds) != len(d.fellows) || int(m.Batch.Origin) >= len(d.fellows) || m.Batch.Number >= maxBatches {
		return
	}
	d.Config.Locate(from)
	f, own := &d.fellows[rank], &d.fellows[d.rank].holds
	f.holds.merge(m.Holds)
	f.spoke, f.answered = true, f.answered || m.Echo
	if trip := &d.register.trips[rank]; m.Echo && m.Sent != 0 {
		*trip = max(d.env.Trip(m.Sent), *trip*7/8)
		d.net.NoteDelay(d.env.Trip(m.Sent))
	}
	if m.Closed {
		f.closed, f.heard, f.awake, f.open = true, f.heard || m.Heard, m.Awake, m.Open
		f.sawClose, f.answered = f.sawClose || m.SawClose, f.answered || m.SawClose
	}
	if origin, number := int(m.Batch.Origin), int(m.Batch.Number); len(m.Batch.Rows) > 0 && origin != d.rank && !own.has(origin, number) {
		own.add(origin, number)
		d.batches = append(d.batches, &batch{Batch: m.Batch})
	}
	for _, b := range d.own {
		d.checkHeld(b)
	}
	if m.Wants && m.Closed && len(m.Batch.Rows) == 0 {
		d.supply(rank)
	}
	if m.Wants {
		d.send(rank, &wire.Sync{Echo: true, Sent: m.Sent})
	}
}

// supply sends a keeper that is reading all the batches that it lacks.
func (d *Desk) supply(rank int) {
	f := &d.fellows[rank]
	if f.sentAt != 0 && d.env.Since(f.sentAt) < d.timeout(rank)/2 || !d.net.Afford() {
		return
	}
	f.sentAt = d.env.Now
	for _, b := range d.batches {
		if sent := int(b.Origin) != d.rank || b.sends > 0; sent && !f.holds.has(int(b.Origin), int(b.Number)) {
			d.send(rank, &wire.Sync{Echo: true, Batch: b.Batch})
		}
	}
}

// isRead reports whether this keeper holds all that another has closed with, and has had a round trip with it since its own close.
func (d *Desk) isRead(rank int) bool {
	f := &d.fellows[rank]
	return rank == d.rank || f.sawClose && d.fellows[d.rank].holds.includes(&f.holds)
}

// read tells the others of the close, and waits for theirs: for most of them, and for one timeout more for any other that has spoken.
func (d *Desk) read() {
	e, read, awaited := d.env, 0, 0
	for rank := range d.fellows {
		f := &d.fellows[rank]
		if rank != d.rank && (f.asks == 0 || !d.isRead(rank)) && e.Every(&f.askAt, d.timeout(rank)*time.Duration(2+f.asks/8)/3) {
			if f.asks == 0 || d.net.Afford() {
				d.send(rank, &wire.Sync{Wants: true})
			}
			f.asks++
		}
		if d.isRead(rank) {
			read++
		} else if f.spoke {
			awaited++
		}
	}
	if read < d.Config.Majority() {
		d.readAt = env.Never
		return
	}
	if d.readAt = min(d.readAt, e.Now); awaited == 0 || e.Due(d.readAt+d.net.Timeout()) {
		d.Phase = Read
	}
}

// Waiting is how long the desk has been closed without reading most keepers.
func (d *Desk) Waiting() time.Duration {
	if d.Phase != Reading {
		return 0
	}
	return d.env.Since(d.closedAt)
}
