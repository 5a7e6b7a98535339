package submit

import (
	"cmp"
	"time"
)

// A judge keeps the record of a router that it has found out, since a fall may yet void the proof. Nobody acknowledges its copies.
// But mixers canvass after any fall. The router then gives its plea to others too, if its own asks for that or says nothing.

// Only one that was dark appeals. After a heal many are out, by the better proof of another winner.

// Its rounds are a hop apart, and end like those of a last word.
type appeal struct {
	asked  bool
	rounds uint8
	dueAt  time.Duration
}

// Appeal says that the mixer has seen a fall.
func (c *Client) Appeal() { c.appeal.asked = true }

func (c *Client) stepAppeal() {
	e, a, v := c.env, &c.appeal, &c.vigil
	owed := c.family.ack == out && (a.asked || v.suspected && v.circle == 0) && !v.served && !c.stalled()
	if !owed || a.rounds == mostRounds || a.rounds > 0 && c.doubt.last.notes >= enoughNotes || !c.overlay.WasDark(c.epoch) || !e.Every(&a.dueAt, e.Hop()) {
		return
	}
	if a.rounds++; a.rounds == 1 {
		c.doubt.last.notes = 0
	}
	m := c.asDoubt()
	m.Ask, m.Silent, m.Appeal = true, true, true
	m.History, m.Unanswered = c.overlay.Evidence(c.epoch, false)
	if to := cmp.Or(c.overlay.Link(), c.overlay.Contact()); to.Valid() {
		c.sendDoubt(to, &m, c.doubtCopies(&m))
	}
}
