package submit

import (
	"cmp"
	"time"

	"tidepool.example/tidepool/internal/protocol/presence"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A stalled router may be left out only while few have stalled, which it cannot know. So one that is not counted
// gives a silent doubt that shows its sleep, and the mixers decide.

// It does so for up to absenceRounds, the absenceGap-th part of an epoch apart.
const absenceRounds, absenceGap = 8, 120

type absence struct {
	rounds, notes uint8
	dueAt         time.Duration
}

// explainAbsence waits until the record can no longer be counted. A router whose line has failed as well is out by that.
func (c *Client) explainAbsence() {
	e, a, f := c.env, &c.absent, &c.family
	if c.own.Fixed == nil || !e.StalledIn(c.epoch) || f.ack >= backed && !c.vigil.imperiled() || c.vigil.served {
		return
	}
	noted := a.rounds > 0 && a.notes >= enoughNotes
	lost := c.own.Record == nil || f.ack == out
	if noted || a.rounds == absenceRounds || !lost && !e.Reached(e.Schedule.Closing(c.epoch)) || c.overlay.WasDark(c.epoch) || !e.Every(&a.dueAt, e.Schedule.Part(absenceGap)) {
		return
	}
	if a.rounds++; a.rounds == 1 {
		a.notes = 0
	}
	m := wire.Doubt{
		Epoch: wire.Epoch(c.epoch), Revision: c.own.Revision, Record: *c.own.Fixed, Family: c.mayHold(),
		Ask: true, Silent: true, History: presence.WithSleep(wire.History{}),
	}
	link := c.overlay.Link()
	for _, to := range [...]wire.Address{link, cmp.Or(c.member(f.next()).Addr, c.overlay.Contact())} {
		if to.Valid() {
			c.sendDoubt(to, &m, c.doubtCopies(&m))
		}
	}
}
