package check

import (
	"slices"
	"time"
)

// spell is a time for which a router was away. It is a long one if it lasted over long.
type spell struct {
	span
	long time.Duration
}

// keepsOut reports whether one of some spells, as far as it lies within a time, is too long for an epoch to cover a router.
func keepsOut(w window, spells []spell, within span) bool {
	return slices.ContainsFunc(spells, func(s spell) bool {
		part := overlap(s.span, within)
		return length(part) > s.long && length(overlap(part, w.span)) > w.blur
	})
}

// singly times each span by itself.
func (h *History) singly(lists ...[]span) (spells []spell) {
	for _, list := range lists {
		for _, s := range list {
			spells = append(spells, spell{s, h.shortAbsence()})
		}
	}
	return spells
}

// absence is what kept one router from a view, besides the cuts between their sides.
type absence struct {
	// In a drop it reached those behind its uplink, and while dark nobody.
	drops, dark []span
}

// absenceOf covers the time around the epoch. Pauses are left to the caller, since a paused router learns nothing.
func (v *view) absenceOf(node int) (a absence) {
	m, during := v.nodes[node].trouble(), widen(v.span, v.jointAbsence())
	if v.reach == wholeSide {
		a.drops = touching(m.drops, during)
	}
	if v.reach != nobody {
		a.dark = touching(m.blackouts, during)
	}
	return a
}

// spellsOf times a node's absences. A cut, which a drop is too, is timed by itself. With others it takes E/2 in which nothing got through.
func (v *view) spellsOf(node int, a absence) []spell {
	apart := v.apartFrom(node)
	if len(a.drops)+len(a.dark) == 0 {
		return apart.spells
	}
	spells := v.singly(apart.certain, a.drops, a.dark)
	if len(apart.timed)+len(a.drops) == 0 {
		return spells
	}
	return append(spells, v.jointSpells(v.placesFor(node, a), apart.timed, a.drops, a.dark)...)
}

// findTimedCuts looks as far from the epoch as a joint spell reaches. It leaves out a cut that divides a side, whose routers are timed as one.
func (e *epoch) findTimedCuts() {
	e.timed = slices.DeleteFunc(e.cutsIn(widen(e.bearing(e.window), e.jointAbsence())), func(c cut) bool {
		return !c.certain || slices.ContainsFunc(e.sides, c.divides)
	})
}

func (c cut) divides(s *side) bool {
	return slices.ContainsFunc(s.nodes, func(node int32) bool { return c.SideOf(int(node)) != c.SideOf(s.member()) })
}

// place is a router, or the routers of one side, through which word could pass.
type place struct {
	node int
	absence
}

// sidePlaces begins with a far place and a near side. The other sides with a router that ran follow.
func (e *epoch) sidePlaces(far place, near *side) []place {
	places := []place{far, {node: near.member()}}
	for _, s := range e.sides {
		others := s.size
		if s == e.sideOf(far.node) {
			others--
		}
		if s != near && others > 0 {
			places = append(places, place{node: s.member()})
		}
	}
	return places
}

func (v *view) placesFor(node int, a absence) []place {
	places, uplink := v.sidePlaces(place{node, a}, v.side), v.plan.Line(node).Uplink
	for mate := int(uplink.First); mate < min(int(uplink.End), len(v.nodes)); mate++ {
		if mate != node && v.runThrough(mate) != nil {
			places = append(places, place{mate, v.absenceOf(mate)})
		}
	}
	return places
}

// jointSpells finds, where absences run into each other, the times in which nothing could pass between the first two places either way.
func (e *epoch) jointSpells(places []place, absences ...[]span) (spells []spell) {
	for _, stretch := range stretches(absences...) {
		if length(stretch) <= e.jointAbsence() || slices.Contains(slices.Concat(absences...), stretch) {
			continue
		}
		moments := e.changesIn(stretch, places)
		for i, to := range e.firstWords(places, moments) {
			spells = append(spells, spell{span{From: moments[i], To: to}, e.jointAbsence()})
		}
	}
	return spells
}

// changesIn lists the moments of a time at which places may part or meet, with its own start and end.
func (e *epoch) changesIn(during span, places []place) []time.Duration {
	moments := []time.Duration{during.From, during.To}
	note := func(spans ...span) {
		for _, s := range spans {
			if s = overlap(s, during); length(s) > 0 {
				moments = append(moments, s.From, s.To)
			}
		}
	}
	for _, c := range e.timed {
		note(c.Span)
	}
	for _, p := range places {
		note(slices.Concat(p.drops, p.dark)...)
	}
	slices.Sort(moments)
	return slices.Compact(moments)
}

// firstWords gives, for each moment but the last, when word that sets out then from one of the first two places can reach the other,
// or else the last moment. It works backward, so that each moment is looked at once.
func (e *epoch) firstWords(places []place, moments []time.Duration) []time.Duration {
	words := make([]time.Duration, len(moments)-1)
	// reaches holds, by place, when word that is there can be at the first place and at the second.
	reaches := slices.Repeat([][2]time.Duration{{moments[len(words)], moments[len(words)]}}, len(places))
	soonest := map[whereabouts][2]time.Duration{}
	for i, at := range slices.Backward(moments[:len(words)]) {
		reaches[0][0], reaches[1][1] = at, at
		where := e.whereaboutsAt(at+1, places)
		clear(soonest)
		for p, own := range reaches {
			if others, met := soonest[where[p]]; met {
				own = [2]time.Duration{min(own[0], others[0]), min(own[1], others[1])}
			}
			soonest[where[p]] = own
		}
		for p := range reaches {
			reaches[p] = soonest[where[p]]
		}
		words[i] = min(reaches[0][1], reaches[1][0])
	}
	return words
}

// whereabouts are the same for places between which word passes at once.
type whereabouts struct {
	place   uint64
	dropped bool
	alone   int // one more than the number of a place that is dark
}

func (e *epoch) whereaboutsAt(at time.Duration, places []place) []whereabouts {
	now := instant(at)
	cuts, known := e.inForce[at]
	if !known {
		cuts = slices.DeleteFunc(slices.Clone(e.timed), func(c cut) bool { return !touches(c.Span, now) })
		e.inForce[at] = cuts
	}
	where := make([]whereabouts, len(places))
	for i, p := range places {
		where[i] = whereabouts{place: placeOf(p.node, cuts), dropped: anyTouches(p.drops, now)}
		if anyTouches(p.dark, now) {
			where[i].alone = i + 1
		}
	}
	return where
}

// noticeable keeps the cuts for which either side may answer for itself: those that lasted over E/12, or were in force at some time.
// Sides need time to meet again, so cuts with short gaps between them are one.
func (h *History) noticeable(cuts []span, near span) []span {
	var lingering []span
	for _, c := range cuts {
		lingering = append(lingering, span{From: c.From, To: c.To + h.shortAbsence()})
	}
	lingering = stretches(lingering)
	return slices.DeleteFunc(slices.Clone(cuts), func(c span) bool {
		return !touches(c, near) && length(touching(lingering, c)[0])-h.shortAbsence() <= h.slot()
	})
}
