package check

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// view is a place from which an epoch has one answer, up to the blurs: a side, or an island within one.
type view struct {
	*epoch
	side *side
	// An island is the nodes behind an uplink that dropped, or one node whose line failed.
	island []int32
	reach  reach
	// scattered is set if its nodes need not find each other.
	scattered bool
	// excusesBadLuck is set if unlucky nodes are blurred.
	excusesBadLuck bool

	apart    memo[*side, apartness]
	failures int   // counted when first needed; see failedWithPeers
	lenient  *view // see excusingBadLuck
	expected *expectation
	envelope *truth
	fits     memo[*Answer, fit]
	heritage *heritage
	rulings  memo[*Answer, ruling]
	fadings  memo[time.Duration, fading]
	gone     memo[goneKey, float64]
	vote     lazy[bool]
	joining  lazy[interval]
	heard    lazy[[]*standing]
	born     memo[time.Duration, interval]
}

// reach is how far packets got from a view.
type reach uint8

const (
	wholeSide reach = iota
	ownUplink
	nobody
)

func (e *epoch) viewOf(s *side) *view {
	if s.view == nil {
		s.view = &view{epoch: e, side: s}
		s.view.scattered = e.small(s.size) && !e.isRegion(s) || s.view.lacksGoBetween(s.nodes)
	}
	return s.view
}

// lacksGoBetween reports whether a side or an island has nodes behind NAT, and none that they could dial throughout. They may then have no reach to each other.
func (v *view) lacksGoBetween(members []int32) (lacks bool) {
	during := span{From: v.From, To: v.AfterEnd(v.To).To}
	for _, member := range members {
		switch node := int(member); {
		case v.plan.Line(node).NAT != scenario.Open:
			lacks = lacks || v.runThrough(node) != nil
		case !v.lostIn(node, during) && !v.poorLine(node) && !v.dialsOutOnly(node, during):
			return false
		}
	}
	return lacks
}

// dialsOutOnly reports whether an event has put an open router behind NAT during a time, for as long as a noticeable cut.
func (e *epoch) dialsOutOnly(node int, during span) bool {
	return slices.ContainsFunc(e.plan.Conditions, func(c scenario.Condition) bool {
		return c.Kind == scenario.DoDialOutOnly && c.Covers(node) && len(e.noticeable(touching([]span{c.Span}, during), e.atEnd())) > 0
	})
}

// viewsFor lists the views whose answer a node may serve at a moment. The first is its own.
func (e *epoch) viewsFor(node int, at time.Duration) []*view {
	own := e.sideOf(node)
	var views []*view
	for _, s := range slices.Concat([]*side{own}, e.sides) {
		if v := e.viewOf(s); !slices.Contains(views, v) && v.lends(node, at) {
			views = append(views, v)
		}
	}
	m, uplink := e.nodes[node].trouble(), e.plan.Line(node).Uplink
	// To a router that is cut off just after the end, all the others fail together.
	bearing, near := e.bearing(e.window), span{From: e.atEnd().From, To: e.bearing(e.window).To}
	if len(e.noticeable(touching(m.drops, bearing), near)) > 0 {
		v := &view{epoch: e, side: own, reach: ownUplink, scattered: e.small(int(uplink.End - uplink.First))}
		for member := uplink.First; member < min(uplink.End, int32(len(e.nodes))); member++ {
			v.island = append(v.island, member)
		}
		if v.scattered = v.scattered || v.lacksGoBetween(v.island); !v.bars(node, at) {
			views = append(views, v)
		}
	}
	alone := &view{epoch: e, side: own, reach: nobody, island: []int32{int32(node)}}
	if len(e.noticeable(touching(m.blackouts, bearing), near)) > 0 || e.poorLine(node) && e.unanswered(node) {
		views = append(views, alone)
	}
	if views = e.withBadLuck(views); e.wasUnlucky(node) && e.unanswered(node) {
		views = append(views, alone.excusingBadLuck())
	}
	return views
}

// withBadLuck appends the lenient form of each view, if anybody was unlucky.
func (e *epoch) withBadLuck(views []*view) []*view {
	for _, v := range views {
		if len(e.unlucky) > 0 && v.reach != nobody {
			views = append(views, v.excusingBadLuck())
		}
	}
	return views
}

// viewsOf adds, for a reply that says that it does not cover the router, the sides that the router has come back to.
func (e *epoch) viewsOf(grp *group) []*view {
	var returnedTo []*view
	for _, s := range e.sides {
		if v := e.viewOf(s); grp.answer.uncovered() && !grp.hasOwn && v.takesBack(grp) {
			returnedTo = append(returnedTo, v)
		}
	}
	return append(e.viewsFor(grp.node, grp.got), e.withBadLuck(returnedTo)...)
}

// lends reports whether a node may serve a side's answer. In a short cut the smaller side is the one that is cut off,
// so a node that ran through the epoch, awake, never takes up the view of a side smaller than its own.
func (v *view) lends(node int, at time.Duration) bool {
	if v.bars(node, at) {
		return false
	}
	r := v.nodes[node].runAt(at)
	return v.side.size >= v.sideOf(node).size || r == nil || r.From > v.From-v.blur || anyTouches(v.nodes[node].trouble().pauses, v.span)
}

// bars reports whether a process that runs at a moment knew itself cut off from the view:
// for a long spell of the epoch, while it was awake, or ever since it started, by a long spell or by a blackout, which leaves it no neighbour to ask.
func (v *view) bars(node int, at time.Duration) bool {
	l, life := &v.nodes[node], always
	if r := l.runAt(at); r != nil {
		life = r.span
	}
	var awake []spell
	for _, s := range v.spellsOf(node, v.absenceOf(node)) {
		for _, part := range without([]span{s.span}, l.trouble().pauses) {
			awake = append(awake, spell{part, s.long})
		}
	}
	if keepsOut(v.window, awake, life) {
		return true
	}
	sinceStart := func(s span) bool { return s.From < life.From && at < s.To-v.Slack }
	barring := func(s span) bool {
		return sinceStart(s) && (length(s) > v.shortAbsence() || slices.ContainsFunc(l.trouble().blackouts, sinceStart))
	}
	return life.From > v.From && (slices.ContainsFunc(v.apartFrom(node).certain, barring) || slices.ContainsFunc(v.lineSpells(node), barring))
}

func (v *view) apartFrom(node int) apartness {
	s := v.sideOf(node)
	if s == v.side {
		return apartness{}
	}
	return v.apart.of(s, func() apartness { return v.apartness(v.side, s) })
}

// lineSpells lists the stretches around the epoch in which a node's line or uplink kept it from the view.
func (v *view) lineSpells(node int) []span {
	l, during := &v.nodes[node], v.bearing(v.window)
	switch v.reach {
	case wholeSide:
		return l.offline(during)
	case ownUplink:
		return touching(l.trouble().blackouts, during)
	default:
		return nil
	}
}

// candidates yields every node that the view might cover.
func (v *view) candidates(yield func(node int) bool) {
	lists := [][]int32{v.island}
	for _, s := range v.sides {
		if v.reach == wholeSide && !keepsOut(v.window, v.apartFrom(s.member()).spells, widen(v.span, -v.blur)) {
			lists = append(lists, s.nodes)
		}
	}
	yieldAll(lists, yield)
}

func yieldAll(lists [][]int32, yield func(node int) bool) {
	for _, nodes := range lists {
		for _, node := range nodes {
			if !yield(int(node)) {
				return
			}
		}
	}
}

// outvoted reports whether half of the clocks that the view could ask may have been wrong.
// Mesh time follows them, so its epochs are not the ones that the history knows.
func (v *view) outvoted() bool { return v.vote.of(v.countClocks) }

func (v *view) countClocks() (outvoted bool) {
	wrong, right := 0, 0
	for node := range v.candidates {
		l := &v.nodes[node]
		if v.clockWasBad(node, span{From: v.From, To: v.To + v.blur}) && l.ranIn(v.bearing(v.window)) {
			wrong++
		} else if p, _ := v.presenceOf(node); p == in {
			right++
		}
	}
	return wrong > 0 && wrong >= right
}

func (v *view) member() int {
	if v.reach != wholeSide {
		return int(v.island[0])
	}
	return v.side.member()
}

// excludes reports whether two views were surely different sides.
func (v *view) excludes(other *view) bool {
	if v.reach != wholeSide && other.reach == wholeSide {
		v, other = other, v
	}
	node := other.member()
	if v.reach != wholeSide {
		return !v.plan.Line(node).Uplink.Has(v.member())
	}
	return keepsOut(v.window, v.apartFrom(node).spells, always) || other.reach != wholeSide && keepsOut(v.window, v.spellsOf(node, v.absenceOf(node)), always)
}
