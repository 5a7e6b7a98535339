package submit

import (
	"cmp"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// An early doubt is given in case the record is late. That takes no invitation and no reply.
// A mixer or an executor drops the doubt when it gets the record itself; any other router is told to.

// From the epoch's end, up to mostWarnings go out, the warningGap-th part of an epoch apart.
const mostWarnings, warningGap = 16, 600

// A round trip of over the longTrip-th part of an epoch leaves time for few retries within the blur.
const longTrip = 100

type warnings struct {
	// outsiders get them while the router has no mixer.
	outsiders []wire.Address
	sent      int
	dueAt     time.Duration
}

// forewarn gives an early doubt at once, if the router's line is so slow that its next try may come after the seal.
// A line that loses packets too might leave it standing, so that one sends many copies of the record instead, unless it will have no last word.
func (c *Client) forewarn() {
	l, d := &c.line, &c.doubt
	slow := l.slowAtStart || c.env.Swamped() || l.Queued && l.Faulty
	if d.early || !slow || !c.owesWarning() || l.lossy() && !l.Overloaded {
		return
	}
	d.early = true
	for _, to := range c.toBeWarned() {
		c.warn(to)
	}
}

// keepWarning is for a router on a slow line that has no receipt by the epoch's end. It is covered even if it fails E/30 later, which is before its last word.
// Such a line has time for only a copy or two of its record by then, and may not know yet that it loses packets.
func (c *Client) keepWarning() {
	e, w, end := c.env, &c.doubt.warnings, c.env.Schedule.End(c.epoch)
	underWay := c.state < finished && c.family.ack < lacking && c.family.waits == 0
	if !underWay || w.sent == mostWarnings || !c.owesWarning() || e.Mesh() > end.Add(e.Schedule.Part(30)) {
		return
	}
	l := c.overlay.Line(c.epoch)
	slow := e.RoundTrip() > e.Schedule.Part(longTrip) || l.Faulty && 2*e.Lag > e.Schedule.Part(longTrip)
	if !slow || l.Overloaded || !e.Reached(end) || !e.Every(&w.dueAt, e.Schedule.Part(warningGap)) {
		return
	}
	if to := c.toBeWarned(); len(to) > 0 {
		c.warn(to[w.sent%len(to)])
	}
	w.sent++
}

func (c *Client) owesWarning() bool {
	return c.own.Record != nil && c.own.Standing == Covered && !c.family.held() && !c.stalled() && !c.poor()
}

// toBeWarned are always the same few, since a withdrawal may have to follow.
func (c *Client) toBeWarned() []wire.Address {
	d, executors := &c.doubt, c.family.executors
	switch {
	case c.Mixer.ID == 0:
		if d.warnings.outsiders == nil {
			// A link would pass the doubt on to one mixer, and perhaps its withdrawal to another.
			d.warnings.outsiders = []wire.Address{cmp.Or(c.Hints.Nearest, c.overlay.Link()), cmp.Or(c.Hints.Other, c.overlay.Link())}
			d.keepers = append(d.keepers, d.warnings.outsiders...)
		}
		return d.warnings.outsiders
	case c.mixing():
		d.warned = executors
	default:
		d.warned = append([]wire.Address{c.Mixer.Addr}, executors[:min(len(executors), 1)]...)
	}
	return d.warned
}

func (c *Client) warn(to wire.Address) {
	m := c.asDoubt()
	m.Early, m.Relayed = true, c.Mixer.ID != 0
	c.sendDoubt(to, &m, 1)
}
