package submit

import (
	"math"
	"time"

	"tidepool.example/tidepool/internal/engine/env"
	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
)

const (
	// maxClients bounds a keeper's work in one pass. It is over ten times the usual number, for a mesh that grows faster than its seats split.
	maxClients = 1024
	// batchBytes fit one datagram, with the rest of a Sync.
	batchBytes = 430
	// A router that is still trying may be losing its acknowledgements, and is a doubt unless one gets through.
	// So it is sent one more for every so many tries. At 68% loss that makes it a doubt in 0.2% of passes, and not in 8%.
	triesPerCopy, spareCopies = 3, 3
	// rowBytes is what a row takes beside its record and report.
	rowBytes = 10
)

// Keeper is what a Desk needs of the rest of its router.
type Keeper interface {
	// Complete adds to an Ack what a client lacks, and notes in c that it has been sent.
	Complete(p wire.Pass, c *Caller, m *wire.Ack)
	// Base is the tag of the keeper's newest outcome, and its pass.
	Base() (tag uint16, p wire.Pass)
}

// Caller is a router that has submitted to this keeper.
type Caller struct {
	overlay.Route
	// Submit is its latest.
	Submit wire.Submit
	// Sent is the tag of the last outcome that it has been sent.
	Sent    uint16
	heardAt time.Duration
	// batch has its first row, and receipt is that of its last. It has been sent so many acknowledgements.
	batch   *batch
	receipt wire.Receipt
	acks    int
	// inTime is set if it was first heard soon enough to get a receipt and say so.
	inTime bool
}

// heed passes over the complaint of a router that has only just got through, as at the end of a blackout. One that is deaf has been heard all along.
func (c *Caller) heed(r wire.Receipt) wire.Receipt {
	if r == wire.Overdue && !c.inTime {
		return wire.Expected
	}
	return r
}

// Phase is how far a Desk has got.
type Phase uint8

// The phases.
const (
	// Gathering takes entries from routers.
	Gathering Phase = iota
	// Reading takes what the other keepers hold.
	Reading
	// Read has every entry that any router was told is held.
	Read
)

// Desk is one keeper's part in gathering its seat's entries for one pass.
//
// A keeper copies the entries that it takes to all the others, and acknowledges one when most keepers hold it.
// After the close it reads most keepers, and all that answer in time. So it has every entry that was acknowledged.
type Desk struct {
	env    *env.Env
	net    *overlay.Net
	keeper Keeper
	// register is shared by all of the keeper's desks.
	register *Register

	Pass   wire.Pass
	Config wire.Config
	Phase  Phase
	// Full is set if it has turned a router away.
	Full bool

	tag     uint32
	rank    int
	callers []*Caller
	byID    map[wire.ID]*Caller
	// batches are all that it holds, and own those that it has made. filling is the last of those, until it is sent.
	batches, own []*batch
	filling      *batch
	fellows      []fellow // by rank, this keeper included
	// stalled is set if the process has not run for a part of the window, and estranged if the keeper may have been cut off for long.
	stalled, estranged bool
	// announced is the pass of the last outcome that it has sent unasked.
	announced wire.Pass
	// closesAt is the earliest close, closedAt the real one, and readAt when most keepers had been read.
	closesAt, closedAt, readAt time.Duration
}

type batch struct {
	wire.Batch
	bytes int
	// The rest is for the keeper's own.
	callers []*Caller
	held    bool // by most keepers
	sends   int
	sentAt  time.Duration
	sendAt  time.Duration
	// copies are those that each fellow has been sent, by rank.
	copies [wire.MaxKeepers]struct {
		sends  int
		sentAt time.Duration
	}
}

// NewDesk opens a pass under a Config that lists the router.
func NewDesk(e *env.Env, net *overlay.Net, keeper Keeper, register *Register, p wire.Pass, config wire.Config) *Desk {
	d := &Desk{env: e, net: net, keeper: keeper, register: register, Pass: p, byID: map[wire.ID]*Caller{}, closesAt: env.LongAgo}
	d.bind(config)
	return d
}

func (d *Desk) bind(config wire.Config) {
	d.Config, d.tag, d.rank, d.fellows = config, config.Tag(), config.Rank(d.env.ID), make([]fellow, len(config.Keepers))
	d.batches, d.own, d.filling, d.readAt = nil, nil, nil, env.Never
}

// Tag is that of its Config.
func (d *Desk) Tag() uint32 { return d.tag }

// Rebind goes on under another Config, with the entries that it has.
func (d *Desk) Rebind(config wire.Config) {
	batches := d.batches
	d.bind(config)
	for _, b := range batches {
		for _, row := range b.Rows {
			d.enter(row, d.byID[row.ID])
		}
	}
}

// Stalled says that the process has just not run for a while. Packets may be waiting in its socket, so the desk does not close at once.
func (d *Desk) Stalled(length time.Duration) {
	if d.Phase == Gathering {
		d.stalled = d.stalled || length > d.env.Blur()/2
		d.closesAt = d.env.Now + d.env.Blur()/16
	}
}

// Mistimed says that the keeper's clock is in dispute. It may not have listened at the right time, and gives way like one that stalls.
func (d *Desk) Mistimed() { d.stalled = d.stalled || d.Phase == Gathering }

// Estranged says that the keeper has had no proof of its ring for long. Its routers may have been away with it, so all that it takes are doubts.
func (d *Desk) Estranged() { d.estranged = true }

// Callers are the routers that have submitted to this keeper.
func (d *Desk) Callers() []*Caller { return d.callers }

// Knows reports whether a router is one of them.
func (d *Desk) Knows(id wire.ID) bool { return d.byID[id] != nil }

// Take handles a Submit whose entry has been checked and judged.
func (d *Desk) Take(from overlay.Route, m *wire.Submit) {
	e, c := d.env, d.byID[from.ID]
	if c == nil && (d.Phase != Gathering || len(d.callers) >= maxClients && from.ID != e.ID) {
		d.Full = d.Full || d.Phase == Gathering
		d.acknowledge(&Caller{Route: from, Submit: *m, heardAt: e.Now}, wire.Closed)
		return
	}
	if c == nil {
		c = &Caller{inTime: e.Mesh < e.Closes(d.Pass).Add(-e.Blur()/2)}
		c.receipt = c.heed(m.Receipt)
		d.callers, d.byID[from.ID] = append(d.callers, c), c
		d.enter(wire.Row{ID: from.ID, Receipt: c.receipt, Entry: m.Entry}, c)
	}
	c.Route, c.Submit, c.heardAt = from, *m, e.Now
	if c.heed(m.Receipt) > c.receipt && d.Phase == Gathering {
		c.receipt = m.Receipt
		d.enter(wire.Row{ID: from.ID, Receipt: m.Receipt, Entry: m.Entry}, nil)
	}
	if c.batch.held {
		d.confirm(c)
	}
}

// enter adds a row to the batch that is filling. It waits a little for more, since a datagram costs as much as two rows.
func (d *Desk) enter(row wire.Row, c *Caller) {
	size := rowBytes + len(row.Entry.Record) + len(row.Entry.Report) + len(row.Entry.Replies)
	if b := d.filling; b != nil && (b.bytes+size > batchBytes || len(b.Rows) == wire.MaxRows) {
		b.sendAt, d.filling = d.env.Now, nil
	}
	if d.filling == nil {
		d.filling = &batch{Batch: wire.Batch{Origin: uint8(d.rank), Number: uint16(len(d.own))}, sendAt: d.env.Now + d.env.Blur()/16}
		d.own, d.batches = append(d.own, d.filling), append(d.batches, d.filling)
	}
	b := d.filling
	if b.Rows, b.bytes = append(b.Rows, row), b.bytes+size; c != nil {
		c.batch, b.callers = b, append(b.callers, c)
	}
}

func (d *Desk) confirm(c *Caller) {
	c.acks++
	d.acknowledge(c, d.statusOf(c))
	for spare := min(int(c.Submit.Try)/triesPerCopy, spareCopies); spare > 0 && !d.net.Queued(); spare-- {
		d.acknowledge(c, d.statusOf(c))
	}
}

func (d *Desk) statusOf(c *Caller) wire.Status {
	if d.Config.Covers(c.ID) {
		return wire.Held
	}
	return wire.Doubted
}

func (d *Desk) acknowledge(c *Caller, status wire.Status) {
	waited := min(d.env.Since(c.heardAt)/d.env.Part(wire.WaitedPart), math.MaxUint8)
	m := &wire.Ack{Try: c.Submit.Try, Status: status, Waited: uint8(waited)}
	d.keeper.Complete(d.Pass, c, m)
	d.net.Send(c.Route, d.Pass, m)
}

// Announce sends a new outcome after the acknowledgements that have gone without it.
// It does so once for a pass, or two keepers with rival outcomes would swap them for ever.
func (d *Desk) Announce() {
	tag, p := d.keeper.Base()
	if p <= d.announced {
		return
	}
	d.announced = p
	for _, c := range d.callers {
		if c.acks > 0 && c.Sent != tag && c.ID != d.env.ID {
			d.acknowledge(c, d.statusOf(c))
		}
	}
}
