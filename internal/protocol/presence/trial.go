package presence

import (
	"cmp"
	"time"

	"tidepool.example/tidepool/internal/protocol/coverage"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// A very poor line still brings a beat in most slots, so its router strays without any silence to show for it, and would be in doubt.
// It therefore puts its line on trial for a slot, in company or not, and weighs the asks like those of a silence. See journal/trial-of-a-line.md.

const (
	// The first slowAsks are a round trip apart. Each round then has one ask, and one more for each trialGrowth before.
	slowAsks, trialGrowth = 3, 8
	// A trial is given up once one ask in hopelessAsks has had a reply, or after mostTrialAsks, which is about what a slot holds and its evidence can count.
	hopelessAsks, mostTrialAsks = 12, 3 * coverage.SureAsks
)

// trial is that of the present slot.
type trial struct {
	sent  int
	dueAt time.Duration
	over  bool
}

// provenPoor reports whether a slot's trial has shown what no line outside a blur would. A reply to any probe of the slot counts against it.
func (p *Presence) provenPoor(slot meshtime.Slot) bool {
	v := p.evidenceOf(slot)
	return slot <= p.slot && !v.queued && !v.dozed && p.trialLacks(slot, int(v.tried)) == 0
}

func (p *Presence) trialLacks(slot meshtime.Slot, sent int) int {
	return coverage.Asks{Sent: sent, Aimed: sent, Replied: int(p.evidenceOf(slot).replied)}.Lacking(p.routersIn(slot))
}

// addTrials darkens the slots of an epoch that have such proof, unless the router is in without them. Each is marked, since it may hide another winner.
func (p *Presence) addTrials(e meshtime.EpochID, own, measure *wire.History) {
	for i := beforeEpoch; i < len(own); i++ {
		if p.provenPoor(slotIn(e.LastSlot(), i)) && Judge(own, measure, Hearing{}) != In {
			own[i] = dark | oneWay
		}
	}
}

// needsTrial reports whether the node has been alone or changed winners in an epoch's history, with no proof yet from the epoch.
func (p *Presence) needsTrial(e meshtime.EpochID) bool {
	strayed := false
	for i := range wire.HistorySlots {
		slot := slotIn(e.LastSlot(), i)
		if slot >= p.slot {
			break
		}
		if i >= beforeEpoch && (p.provenPoor(slot) || p.wasDarkIn(slot)) {
			return false
		}
		tag, before := p.winnerOf(slot), p.winnerOf(slot-1)
		strayed = strayed || min(tag, before) > frozen && (p.Shared(slot) == 0 || tag != before)
	}
	return strayed
}

// suspectsItsLine reports whether that loses packets, unlike those of enough others, and neither to a queue nor to a blackout.
func (p *Presence) suspectsItsLine() bool {
	// The beats take several slots to show a loss that has just begun. The last slot's probes show it at once.
	before := p.evidenceOf(p.slot - 1)
	sudden := before.inVain() && before.heard && !before.queued && 2*p.faultyLinks() < len(p.links)
	return (p.Lossy() && p.Fault() != "" || sudden) && !p.FewWitnesses() && !p.Queued() && !p.env.Congested() &&
		p.metBy(p.slot) && p.company&(2<<meshtime.SlotsPerPass-1) != 0
}

// TryLine sends the probes of a trial that are due. Half go to those that have answered before, which may since have been cut off,
// and half to links that it hears, which may have poor lines themselves.
func (p *Presence) TryLine(replier func() wire.Address, probe func(wire.Address)) {
	e, t, v := p.env, &p.seeking.trial, p.evidenceOf(p.slot)
	if t.over || !e.Due(t.dueAt) {
		return
	}
	coming, lacking := p.slot.Coming(), p.trialLacks(p.slot, t.sent)
	hopeless := hopelessAsks*int(v.replied) > t.sent || t.sent+lacking > mostTrialAsks
	if t.over = hopeless || !p.suspectsItsLine() || t.sent == 0 && !p.needsTrial(coming) && !p.needsTrial(coming+1); t.over {
		return
	}
	if lacking == 0 {
		v.tried, t.over = uint8(t.sent), true
		return
	}
	for range min(1+t.sent/trialGrowth, lacking, mostAtOnce) {
		before, to := e.Probes, p.heardLink(t.sent/2)
		if t.sent%2 == 0 || !to.Valid() {
			to = cmp.Or(replier(), to)
		}
		e.GrantAtLeast(1)
		probe(to)
		t.sent += e.Probes - before
	}
	gap := e.Schedule.SlotLength() / insistParts
	switch {
	case p.trialLacks(p.slot, t.sent) == 0: // the last may yet be answered
		gap = max(e.CalmHop(), e.RoundTrip())
	case t.sent <= slowAsks:
		gap = max(gap, e.RoundTrip())
	}
	t.dueAt = e.Now + gap
	e.Due(t.dueAt)
}

// heardLink is the one whose turn it is, of those heard in this slot or the last, or none.
func (p *Presence) heardLink(turn int) wire.Address {
	heard := make([]wire.Address, 0, roomyLinks)
	for i := range p.links {
		if l := &p.links[i]; l.heard&3 != 0 {
			heard = append(heard, l.Addr)
		}
	}
	if len(heard) == 0 {
		return wire.Address{}
	}
	return heard[turn%len(heard)]
}
