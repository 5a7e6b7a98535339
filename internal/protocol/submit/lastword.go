package submit

import (
	"cmp"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// However a submission has gone, it ends in an acknowledgement, a verdict or a doubt, unless the router knows itself to be in a blur.

const (
	// A router that has neither by Schedule.LastWord gives lastWordRounds of doubts, the lastWordGap-th part of an epoch apart.
	lastWordRounds, lastWordGap = 3, 120
	// It goes on, the insistGap-th part apart, until they are noted enoughNotes times, or for mostRounds in all.
	insistGap, enoughNotes, mostRounds = 50, 2, 16
	// It gives mostReplies more to links whose mixers turn out to be alive.
	mostReplies = 3
)

type lastWord struct {
	rounds, replies uint8
	// notes counts the acknowledgements since the doubt was first given aloud, which is not as Silent, or else of all.
	notes  uint8
	aloud  bool
	dueAt  time.Duration
	narrow narrowRetries
}

// unsettled reports whether the record may be neither counted nor out by proof. A judge's doubt may fail with the judge.
func (c *Client) unsettled() bool {
	switch ack := c.family.ack; {
	case c.own.Record == nil || c.own.Standing == Excused || c.excused():
		return false
	case c.mixing() && len(c.family.executors) == 0:
		return c.Lone && c.own.Standing != Silent // it has nobody to hear from, but if it had company and has met nobody, its links submit elsewhere
	default:
		return ack < backed || c.vigil.imperiled()
	}
}

func (c *Client) sayLastWord() {
	e, s, w := c.env, c.env.Schedule, &c.doubt.last
	insisting := w.rounds >= lastWordRounds
	said := w.rounds == mostRounds || insisting && w.notes >= enoughNotes && (w.aloud || c.onlySilent())
	if said || !c.unsettled() || w.rounds == 0 && e.Mesh() >= s.Closing(c.epoch) {
		return
	}
	gap, links := s.Part(lastWordGap), 2
	if insisting {
		gap, links = s.Part(insistGap), 1
	}
	due := c.vigil.imperiled() || e.Reached(s.LastWord(c.epoch))
	if !due || !e.Every(&w.dueAt, gap) {
		return
	}
	w.rounds++
	line := c.overlay.Line(c.epoch)
	if line.Overloaded && !insisting {
		c.warnAgain(int(w.rounds))
	}
	// Where queues are the cause, an early doubt is on its way, and more would keep them full. It may be lost, so the later rounds go out within the ration.
	spared := !insisting && (line.Overloaded || w.rounds > 1 && c.doubt.early && !c.line.lossy())
	if spared || line.Overloaded && !e.MayRetry() {
		return
	}
	for link := 0; link < links && (link == 0 || !e.BackedOff() || c.line.lossy()); link++ {
		c.giveLastWord(cmp.Or(c.overlay.Link(), c.overlay.Contact(), c.Mixer.Addr))
	}
	// Its line works, so no record of it gets to a mixer, or none to a seal. A canvass carries no record, and goes over every link.
	works := len(c.line.test.prompt) >= fewReplies && !line.Queued
	if unnoted := insisting && w.aloud && w.notes == 0; unnoted && works && c.own.Standing == Covered {
		c.overlay.CallStrays(c.epoch, c.own.Basis)
	}
}

// warnAgain sends one more copy of an early doubt, in place of a retry of the record.
func (c *Client) warnAgain(round int) {
	if !c.doubt.early || !c.owesWarning() || !c.env.MayRetry() {
		return
	}
	if to := c.toBeWarned(); len(to) > 0 {
		c.warn(to[round%len(to)])
	}
}

// OnNoted takes a mixer's word that it keeps the doubt.
func (c *Client) OnNoted(m *wire.Noted) {
	w := &c.doubt.last
	if c.own.Basis == 0 || c.own.Basis == m.Basis {
		w.notes, c.absent.notes = min(w.notes+1, enoughNotes), min(c.absent.notes+1, enoughNotes)
	}
}

// OnCanvass gives the doubt to a link whose mixer has come as far as a candidate. Those that had it may have failed since.
func (c *Client) OnCanvass(link wire.Address) {
	if w := &c.doubt.last; c.unsettled() && (c.doubt.earnest || w.rounds > 0) && w.replies < mostReplies {
		w.replies++
		c.giveLastWord(link)
	}
}

// onlySilent reports whether the doubt rests on nothing but silence, before the pass or in it.
// That is a blur only in a calm pass. In another, the router's peers may have crashed.
func (c *Client) onlySilent() bool {
	return !c.Refused() && (c.own.Standing == Silent || c.blurred() && !c.overlay.Line(c.epoch).FewWitnesses)
}

func (c *Client) giveLastWord(to wire.Address) {
	if !to.Valid() || c.poor() {
		return
	}
	d, m := &c.doubt, c.asDoubt()
	m.Ask, m.Stray, m.Silent = true, c.lacksFamily(), c.onlySilent()
	m.Judged = d.withdrawals > 0 // or an earlier doubt's withdrawal would void this one
	history, _ := c.overlay.Evidence(c.epoch, false)
	if m.Silent {
		history, m.Unanswered = c.overlay.Plea(c.epoch)
		m.Unanswered = max(m.Unanswered, c.vainAsks())
	}
	if !c.Refused() { // or a judge has doubted it already
		m.History = history
	}
	if d.last.notes < enoughNotes {
		c.retryInPieces(&d.last.narrow, wire.Peer{Addr: to}, &m)
	}
	if c.sendDoubt(to, &m, c.doubtCopies(&m)); m.Silent {
		return
	}
	if d.keepers, d.earnest = append(d.keepers, to), true; c.state == suspended {
		c.advance() // only the record can lift the doubt
	}
	if !d.last.aloud {
		d.last.aloud, d.last.notes = true, 0
	}
}
