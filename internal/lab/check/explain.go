package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// An explanation names this many nodes, with this many facts about each.
const (
	maxNamed = 4
	maxFacts = 10
)

// suspect is a node that an answer may wrongly lack or hold.
type suspect struct {
	node     int
	presence presence
	why      string
}

// blame says which nodes a wrong answer lacks or should not have. Without a witness it must guess from the numbers.
func (v *view) blame(figures []figure, held *nodeSet) string {
	summary := fmt.Sprintf("; it counts %v to %v nodes, where %d are sure and %d blurred",
		figures[nodesCell].Low, figures[nodesCell].High, v.expected.sure.cells[nodesCell], len(v.expected.choices))
	if held == nil {
		suspects, verdict := v.guessSuspects(figures)
		if len(suspects) == 0 {
			return summary + "; no missing or extra nodes explain it, so a node may count twice or with another record"
		}
		return fmt.Sprintf("%s; %d nodes %s:%s\n     ", summary, len(suspects), verdict, v.name(suspects, figures))
	}
	extra, missing := v.misplaced(held)
	if len(extra)+len(missing) == 0 {
		return summary + "; it holds the right nodes, so mass was lost or doubled, or a node counts with another record"
	}
	return fmt.Sprintf("%s; it holds %d that had to be out, and lacks %d that had to be in:%s%s\n     ",
		summary, len(extra), len(missing), v.name(extra, figures), v.name(missing, figures))
}

// misplaced compares a witness with the promise.
func (v *view) misplaced(held *nodeSet) (extra, missing []suspect) {
	for node := range held.all {
		if s := v.suspect(node); s.presence == out {
			extra = append(extra, s)
		}
	}
	for node := range v.candidates {
		if held.has(node) {
			continue
		}
		if s := v.suspect(node); s.presence == in {
			missing = append(missing, s)
		}
	}
	return extra, missing
}

// suspect is presenceOf for any node.
func (v *view) suspect(node int) suspect {
	if v.reach != wholeSide && !slices.Contains(v.island, int32(node)) {
		return suspect{node, out, "the answering node's line had cut it off"}
	}
	p, why := v.presenceOf(node)
	return suspect{node, p, why}
}

// name describes a few suspects. A bound may well cover some of them, so those that the counts
// point to come first, then those that something happened to, then those with the largest uplink.
func (v *view) name(suspects []suspect, figures []figure) string {
	type ranked struct {
		suspect
		evidence int
		uplink   float64
	}
	all := make([]ranked, len(suspects))
	for i, s := range suspects {
		all[i].suspect = s
		if v.fitsError(s.node, s.presence, figures, true) {
			all[i].evidence += 2
		}
		if v.lostIn(s.node, widen(v.span, v.Epoch/2)) {
			all[i].evidence++
		}
		if records := v.recordsOf(s.node); len(records) > 0 {
			all[i].uplink = records[0].UplinkMbps
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int {
		return cmp.Or(cmp.Compare(b.evidence, a.evidence), cmp.Compare(b.uplink, a.uplink))
	})
	var names strings.Builder
	for _, s := range all[:min(len(all), maxNamed)] {
		fmt.Fprintf(&names, "\n      %s %s: %s", map[presence]string{in: "missing", out: "extra"}[s.presence], v.describe(s.node, v.window), s.why)
	}
	return names.String()
}

// guessSuspects searches for a set that would explain the answer if the nodes that its counts point to were blurred.
func (v *view) guessSuspects(figures []figure) (suspects []suspect, verdict string) {
	widened := newExpectation(len(v.Regions))
	// With many blurred nodes few counts are full, so those that miss the truth narrow the search most.
	missed := slices.ContainsFunc(figures, func(f figure) bool { return f.inModel() && (v.proves(f, in) || v.proves(f, out)) })
	for node := range v.nodes {
		s := v.suspect(node)
		if s.presence != blurred && v.nodes[node].ranIn(widen(v.span, v.Epoch)) && v.fitsError(node, s.presence, figures, missed) {
			suspects, s.presence = append(suspects, s), blurred
		}
		widened.add(v.epoch, node, s.presence)
	}
	found, result := widened.findSubset(figures)
	if result != subsetFound {
		return suspects, "are suspects"
	}
	counted := map[int]bool{}
	for i, c := range widened.choices {
		counted[c.node] = found.picks[i] != leftOut
	}
	return slices.DeleteFunc(suspects, func(s suspect) bool { return counted[s.node] == (s.presence == in) }), "explain it"
}

// proves reports whether a count must lack a node that is in, or hold one that is out.
func (v *view) proves(f figure, p presence) bool {
	want := v.envelope.cells[f.index]
	return f.Served && (p == in && f.High < want.low || p == out && f.Low > want.high)
}

// fitsError reports whether the answer's counts leave room for having got this node wrong and, if asked, point to it.
func (v *view) fitsError(node int, p presence, figures []figure, pointed bool) bool {
	records := v.recordsOf(node)
	if len(records) == 0 {
		return false
	}
	cells := cellsOf(records[0].Record, nil)
	if pointed && !slices.ContainsFunc(cells, func(cell int) bool { return figures[cell].inModel() && v.proves(figures[cell], p) }) {
		return false
	}
	return !slices.ContainsFunc(cells, func(cell int) bool {
		f, want := figures[cell], v.envelope.cells[cell]
		finest := cell > firstModelCell && (cell-firstModelCell)%cellsPerRegion != 0 || len(cells) <= 3 && cell >= firstModelCell
		return finest && f.Served && (p == in && f.Low > want.high-1 || p == out && f.High < want.low+1)
	})
}

// describe tells what happened to a node around an epoch.
func (h *History) describe(node int, w window) string {
	l, line := &h.nodes[node], h.plan.Line(node)
	var facts []string
	note := func(what string, spans ...span) {
		for _, s := range spans {
			switch {
			case !touches(s, widen(w.span, h.Epoch)):
			case s.To >= scenario.Forever:
				facts = append(facts, fmt.Sprintf("%s from %.3f", what, h.lengths(s.From)))
			default:
				facts = append(facts, fmt.Sprintf("%s %.3f to %.3f", what, h.lengths(s.From), h.lengths(s.To)))
			}
		}
	}
	for _, r := range l.runs {
		note("ran", r.span)
	}
	if line.Loss > 0 || line.NAT != scenario.Open || line.Odd != scenario.NotOdd {
		facts = append(facts, fmt.Sprintf("line loss %v, NAT %d, oddity %d", line.Loss, line.NAT, line.Odd))
	}
	if hold := max(h.plan.Hold(node, w.From), h.plan.Hold(node, w.To)); hold > 0 {
		facts = append(facts, fmt.Sprintf("line holds up to %v", hold))
	}
	if peers := h.reached[w.To][node]; len(peers) > 0 {
		facts = append(facts, fmt.Sprintf("after the end reached %v", peers[:min(len(peers), maxFacts)]))
	}
	for _, c := range h.cutsAround(w) {
		note(fmt.Sprintf("on side %d", c.SideOf(node)), c.Span)
	}
	m := l.trouble()
	note("paused", m.pauses...)
	note("uplink down", m.drops...)
	note("line down", m.blackouts...)
	for _, c := range h.plan.Conditions {
		if c.Covers(node) {
			note(fmt.Sprint(c.Kind, " ", c.Share), c.Span)
		}
	}
	note("hampered", m.hampered...)
	return fmt.Sprintf("node %d (%s)", node, strings.Join(facts[:min(len(facts), maxFacts)], "; "))
}
