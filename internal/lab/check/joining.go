package check

import (
	"fmt"
	"slices"
	"time"
)

// joiningTolerance is how far scope.joining may be off, as a share of the count.
const joiningTolerance = 0.01

// starter is a process that may have started too late for an epoch, and soon enough for its pass.
type starter struct {
	node int
	*run
}

// findStarters also counts the routers that had ever started by the end of the pass, and lists those that had stopped.
func (e *epoch) findStarters() {
	for node := range e.nodes {
		l := &e.nodes[node]
		if len(l.runs) > 0 && l.runs[0].From <= e.To+e.Epoch/2 {
			e.started++
		}
		if len(l.runs) > 0 && !l.ranIn(e.atEnd()) {
			e.stopped = append(e.stopped, int32(node))
		}
		for i := range l.runs {
			// To the mesh, a router starts when it gets through.
			r := &l.runs[i]
			late := r.From >= e.From-e.blur || slices.ContainsFunc(l.trouble().hampered, func(s span) bool { return s.From <= r.From && s.To >= e.From-e.blur })
			if late && touches(r.span, span{From: e.To - e.shortAbsence(), To: e.To + e.Epoch/2}) {
				e.starters = append(e.starters, starter{node, r})
			}
		}
	}
}

func (e *epoch) everStarted() float64 { return float64(e.started) }

// joiners bounds the number of routers that were connected to the view for the epoch's last E/4, but had started too late.
func (v *view) joiners() (joiners interval) {
	last := span{From: v.To - v.shortAbsence() - v.blur, To: v.AfterEnd(v.To).To}
	lingering := span{From: last.From - v.shortAbsence(), To: last.To}
	for _, s := range v.startersInReach() {
		tried := span{From: max(s.From, v.To-v.shortAbsence()), To: v.To + v.Epoch/2}
		beyond := v.reach != wholeSide && !slices.Contains(v.island, int32(s.node))
		if beyond && !v.backIn(tried) {
			continue
		}
		apart, line := v.apartFrom(s.node), v.lineSpells(s.node)
		if !anyHolds(apart.certain, tried) && !anyHolds(line, tried) {
			joiners.high++
		}
		troubled := v.lostIn(s.node, last) || anyTouches(apart.possibly, lingering) || anyTouches(line, lingering) || v.poorLine(s.node)
		if s.From > v.From+v.blur && s.From <= last.From && !troubled && !v.scattered && !beyond {
			joiners.low++
		}
	}
	return joiners
}

// startersInReach spares an island that has had no line the look at all of a large mesh's. Its nodes are a range, and starters are in their order.
func (v *view) startersInReach() []starter {
	if v.reach == wholeSide || v.backIn(span{From: v.To - v.shortAbsence(), To: v.To + v.Epoch/2}) {
		return v.starters
	}
	from := func(node int32) int {
		at, _ := slices.BinarySearchFunc(v.starters, int(node), func(s starter, node int) int { return s.node - node })
		return at
	}
	return v.starters[from(v.island[0]):from(v.island[len(v.island)-1]+1)]
}

// backIn reports whether an island may have had its line back for some of a time.
func (v *view) backIn(during span) bool {
	return !anyHolds(v.nodes[v.member()].offline(during), during) && !v.unanswered(v.member())
}

// falseJoining says what is wrong with an answer's number of joiners, if anything.
func (v *view) falseJoining(now showing) string {
	joiners, slack := v.joining.of(v.joiners), joiningTolerance*now.count.high
	if now.joining < joiners.low-slack || now.joining > joiners.high+slack {
		return fmt.Sprintf("it says that %v are joining, but they are %v", now.joining, joiners)
	}
	return ""
}

// birth is when a router that an answer may cover got its disk, and a line. One with a wiped disk is a new router, and one with a copy may be.
type birth struct {
	at   time.Duration
	sure bool
}

// birthOf gives no birth for a router that has had its disk since the mesh was founded.
func (e *epoch) birthOf(node int, p presence) (b birth, born bool) {
	for _, r := range slices.Backward(e.nodes[node].runs) {
		if !r.ownDisk && r.From <= e.From+e.blur {
			return birth{e.firstLine(node, r.From), p == in && !r.copiedDisk}, r.From > e.firstEnd()+e.Epoch/2
		}
	}
	return birth{}, false
}

// firstLine is when a router that has started first had a way to an older one. No answer can have had it before.
func (e *epoch) firstLine(node int, started time.Duration) time.Duration {
	for was := always.From; was != started; {
		was = started
		for _, blackout := range touching(e.nodes[node].trouble().blackouts, instant(was)) {
			started = max(started, blackout.To)
		}
		for i, c := range e.Cuts {
			if touches(c.Span, instant(was)) && !e.hasOldRouter(cutSide{i, c.SideOf(node)}) {
				started = max(started, c.To)
			}
		}
	}
	return started
}

// cutSide is one side of one of the history's cuts.
type cutSide struct {
	cut  int
	side int32
}

// hasOldRouter reports whether any router ran there with a disk from before the cut, or with a copy of one, or as the mesh was founded.
func (e *epoch) hasOldRouter(s cutSide) bool {
	has, known := e.peopled[s]
	for c, node := &e.Cuts[s.cut], 0; !known && !has && node < len(e.nodes); node++ {
		old := false
		for _, r := range e.nodes[node].runs {
			old = r.ownDisk && old || r.copiedDisk || r.From <= max(c.From, e.firstEnd())
			has = has || old && c.SideOf(node) == s.side && touches(r.span, c.Span)
		}
	}
	e.peopled[s] = has
	return has
}

// bornAfter bounds the routers in the view's answer that are new since a moment.
func (v *view) bornAfter(moment time.Duration) interval {
	v.truth()
	return v.born.of(moment, func() (count interval) {
		for _, b := range v.expected.births {
			if b.at <= moment {
				continue
			}
			if count.high++; b.sure {
				count.low++
			}
		}
		return count
	})
}
