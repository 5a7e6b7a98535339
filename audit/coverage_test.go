//go:build linux

package audit

import (
	"fmt"
	"slices"
)

// maxReadings bounds the search for a set of whole nodes. The tags leave few, and an answer that
// is not explained within the bound counts as wrong.
const maxReadings = 1024

// candidate is a process that an answer may cover, with one of some records.
type candidate struct {
	run      *run
	records  []record
	optional bool
}

// candidates applies promise 1 and its blurs to an epoch, as seen from one node's side.
func (h *history) candidates(epoch span, view int) (list []candidate) {
	for _, r := range h.runs {
		var away []span
		for _, p := range r.pauses {
			away = append(away, p.surely())
		}
		for _, c := range h.apart(r.node, view, epoch) {
			away = append(away, c.surely())
		}
		if !r.possibly().contains(epoch.widen(-edgeBlur)) || epoch.overlap(away) > shortAbsence {
			continue
		}
		sure := h.undisturbed(r, view, epoch.widen(edgeBlur)) && !h.failsJointly(r, epoch.to)
		list = append(list, candidate{r, r.recordsIn(instant(epoch.to).widen(edgeBlur)), !sure})
	}
	// The search varies the last ones first, and a tag cannot tell which record counted.
	slices.SortStableFunc(list, func(a, b candidate) int { return len(a.records) - len(b.records) })
	return list
}

// failsJointly reports whether a process and another fail just after an end. From outside, any
// other might be every peer that it had reached.
func (h *history) failsJointly(r *run, end float64) bool {
	near := span{end - edgeBlur, end + jointBlur}
	fails := func(r *run) bool { return r.ended.touches(near) || r.pausedIn(near) }
	return fails(r) && slices.ContainsFunc(h.runs, func(other *run) bool { return other != r && fails(other) })
}

// views lists a node of each side whose answer a process may serve: its own, and a main side's
// unless it was really cut off from that.
func (h *history) views(r *run, epoch span, at float64) []int {
	views := []int{r.node}
	for _, other := range h.nodes(at) {
		if slices.ContainsFunc(views, func(view int) bool { return len(h.apart(view, other, epoch)) == 0 }) {
			continue
		}
		cuts := h.apart(r.node, other, epoch)
		if !slices.ContainsFunc(cuts, func(c *cut) bool { return !h.onMainSide(c, other) }) && epoch.overlap(h.felt(r, cuts, at)) <= shortAbsence {
			views = append(views, other)
		}
	}
	return views
}

// onMainSide reports whether a node is on side 0 of a cut, or on one with at least half of the running nodes.
func (h *history) onMainSide(c *cut, node int) bool {
	running := h.runningAt(c.began.from)
	all := len(running)
	return c.side[node] == 0 || 2*len(slices.DeleteFunc(running, func(r *run) bool { return c.divides(r.node, node) })) >= all
}

// felt lists when cuts held for a process. One that is over counts only from the process's start if
// that was after the heal, or if the router hardly ran in the cut. A restart does not change its side.
func (h *history) felt(r *run, cuts []*cut, at float64) (felt []span) {
	for _, c := range cuts {
		s := c.surely()
		if s.to < at && (r.began.to > s.to-edgeBlur || h.uptime(r.node, s) <= shortAbsence) {
			s.from = max(s.from, r.began.to)
		}
		felt = append(felt, s)
	}
	return felt
}

// reading is one set of whole nodes, each with one record.
type reading map[*run]record

func (r reading) String() string {
	var nodes []int
	for covered := range r {
		nodes = append(nodes, covered.node)
	}
	slices.Sort(nodes)
	return fmt.Sprint(nodes)
}

// explain finds a reading that gives all of an answer's figures at once, or says why the last one tried does not.
func explain(a *answer, q *questions, candidates []candidate) (found reading, why string) {
	chosen, tried := reading{}, 0
	var search func(rest []candidate) bool
	search = func(rest []candidate) bool {
		if len(rest) == 0 {
			tried++
			var records []record
			for _, r := range chosen {
				records = append(records, r)
			}
			why = a.disagreement(q.truth(records))
			return why == ""
		}
		c := rest[0]
		for _, r := range a.plausible(c, chosen, rest[1:]) {
			if chosen[c.run] = r; r == nil {
				delete(chosen, c.run)
			}
			if tried < maxReadings && search(rest[1:]) {
				return true
			}
		}
		delete(chosen, c.run)
		return false
	}
	if search(candidates) {
		return chosen, ""
	}
	return nil, why + a.blame(candidates)
}

// plausible lists a candidate's records, and nil for leaving it out, as far as its tag's count allows.
// Clones share a tag, so that depends on the choices made and those still to make.
func (a *answer) plausible(c candidate, chosen reading, later []candidate) []record {
	name, before, after := c.records[0]["tag"], 0.0, 0.0
	for _, held := range chosen {
		if held["tag"] == name {
			before++
		}
	}
	for _, other := range later {
		if other.records[0]["tag"] == name {
			after++
		}
	}
	tag, served := a.figures[fmt.Sprint("/fields/tag/counts/", name)]
	switch known := served && !tag.refused; {
	case !c.optional:
		return c.records
	case known && tag.high < before+1:
		return []record{nil}
	case known && tag.low > before+after:
		return c.records
	default:
		return append(slices.Clone(c.records), nil)
	}
}

// blame names the tags that are counted more or less often than the candidates allow.
func (a *answer) blame(candidates []candidate) (text string) {
	least, most := map[any]float64{}, map[any]float64{}
	for _, c := range candidates {
		most[c.records[0]["tag"]]++
		if !c.optional {
			least[c.records[0]["tag"]]++
		}
	}
	for i := 0; ; i++ {
		tag := fmt.Sprint("t", i)
		switch f, served := a.figures["/fields/tag/counts/"+tag]; {
		case !served:
			return text
		case f.refused:
		case f.high < least[tag]:
			text += "; lacks " + tag
		case f.low > most[tag]:
			text += "; has an extra " + tag
		}
	}
}
