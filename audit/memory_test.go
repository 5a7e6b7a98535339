//go:build linux

package audit

import (
	"cmp"
	"math"
	"slices"
)

// headcount is a side's count for one epoch: what an answer stated or, if there was none, what it can have been.
type headcount struct {
	view        viewpoint
	least, most float64
	answer      *answer
	// hearsay marks the routers that a side had heard of by the pass of its first answer, an epoch later.
	hearsay bool
}

func (c headcount) end() float64 { return c.view.end }

func (c headcount) joining() float64 {
	if c.answer == nil {
		return 0
	}
	return c.answer.Scope.Joining
}

// past is a side's counts, oldest first.
type past []headcount

func (p past) now() headcount { return p[len(p)-1] }

// lastWhole is the end of the last answer before the newest that said whole.
func (p past) lastWhole() float64 {
	for _, c := range slices.Backward(p[:len(p)-1]) {
		if c.answer != nil && c.answer.Scope.Kind == "whole" {
			return c.end()
		}
	}
	return math.Inf(-1)
}

func statedBy(s *served) headcount {
	count := s.answer.figures["/count"]
	return headcount{s.view, math.Ceil(count.low - 1e-6), math.Floor(count.high + 1e-6), s.answer, false}
}

// longestGap is for how many epoch lengths of refusals the true counts are worked out.
const longestGap = 12

// leadingTo extends a past by the epochs that a side refused, and then by its answer.
func (v *verdict) leadingTo(p past, s *served) past {
	p = slices.Clone(p)
	if len(p) == 0 {
		return past{statedBy(s)}
	}
	for end := max(p.now().end()+0.5, s.end-longestGap); end < s.end; end += 0.5 {
		c := headcount{view: v.viewOf(s.view.node, end)}
		for _, member := range v.candidatesOf(c.view) {
			if c.most++; !member.optional {
				c.least++
			}
		}
		p = append(p, c)
	}
	return append(p, statedBy(s))
}

// forebears are the earlier answers that a side's routers may have brought to an epoch.
type forebears struct {
	all []*served
	// The side must go on from one of binding, and may go on from any of allowing. A nil one stands for having never been counted.
	binding, allowing []*served
}

func (v *verdict) forebearsOf(s *served) (f forebears) {
	carriers, sure, unknowing := map[*answer]int{}, map[*run]bool{}, 0.0
	for _, c := range v.candidatesOf(s.view) {
		sure[c.run] = !c.optional
	}
	cutOff := func(c *cut) bool { return c.surely().contains(instant(s.end).widen(0.5)) }
	for _, r := range v.runs {
		if !r.possibly().touches(instant(s.end).widen(edgeBlur)) || s.view.loose && r != s.run || slices.ContainsFunc(v.apart(r.node, s.view.node, instant(s.end)), cutOff) {
			continue
		}
		known := v.servedBy(r, func(earlier *served) bool { return earlier.end < s.end })
		if known = known[:min(1, len(known))]; len(known) == 1 && sure[r] {
			carriers[known[0].answer]++
		}
		if len(known) == 0 {
			var blank bool
			if known, blank = v.onDiskOf(r); blank {
				unknowing++
			}
		}
		for _, k := range known {
			if k.end < s.end && !slices.ContainsFunc(f.all, func(other *served) bool { return other.answer == k.answer }) {
				f.all = append(f.all, k)
			}
		}
	}
	if len(carriers) == 0 {
		if f.binding = slices.Clone(f.all); len(f.all) == 0 || unknowing >= statedBy(s).least {
			f.binding = append(f.binding, nil)
		}
		f.allowing = f.binding
		return f
	}
	lead := slices.MaxFunc(f.all, func(a, b *served) int {
		return cmp.Or(cmp.Compare(carriers[a.answer], carriers[b.answer]), cmp.Compare(statedBy(b).least, statedBy(a).least))
	})
	// A side gives way neither to a smaller one nor to its own past.
	f.binding = slices.DeleteFunc(slices.Clone(f.all), func(other *served) bool {
		superseded := slices.ContainsFunc(v.outlookOf(lead).bound, func(c headcount) bool { return c.answer == other.answer && c.end() < lead.end })
		return superseded || statedBy(other).most < statedBy(lead).least
	})
	// A smaller side that returns never labels one that was whole without it.
	if f.allowing = f.all; lead.answer.Scope.Kind == "whole" {
		f.allowing = slices.DeleteFunc(slices.Clone(f.binding), func(other *served) bool {
			return other.answer.Scope.Kind == "partition" && other.end <= lead.end && float64(2*carriers[lead.answer]) > statedBy(s).most
		})
	}
	if disks := v.laterDisks(lead, s); len(disks) > 0 {
		f.all = append(f.all, disks...)
		f.binding, f.allowing = disks, f.all
	}
	return f
}

// laterDisks lists what the disks hold of routers that have just come to a side, if they are at least as many
// as it had, and all remember a larger side from while it was off. The first routers up do not override those.
func (v *verdict) laterDisks(lead, s *served) (held []*served) {
	side, routers := v.candidatesOf(lead.view), 0.0
	unhelpful := func(disk *served) bool {
		ran := func(r *run) bool {
			return slices.ContainsFunc(side, func(c candidate) bool { return c.run.node == r.node })
		}
		return statedBy(disk).least <= statedBy(lead).most || slices.ContainsFunc(v.runningAt(disk.end), ran) ||
			slices.ContainsFunc(v.outlookOf(lead).bound, func(c headcount) bool { return c.answer != nil && math.Abs(c.end()-disk.end) <= 1 })
	}
	for _, c := range v.candidatesOf(s.view) {
		if c.optional || c.run.began.from < lead.end-1+edgeBlur {
			continue
		}
		if known, blank := v.onDiskOf(c.run); !blank && !slices.ContainsFunc(known, unhelpful) {
			routers, held = routers+1, append(held, known...)
		}
	}
	if routers < statedBy(lead).most {
		return nil
	}
	return held
}

// servedBy lists some of a process's right answers, newest first.
func (v *verdict) servedBy(r *run, wanted func(*served) bool) []*served {
	answers := slices.DeleteFunc(slices.Clone(v.rightOf[r]), func(s *served) bool { return !wanted(s) })
	slices.SortStableFunc(answers, func(a, b *served) int { return cmp.Compare(b.end, a.end) })
	return answers
}

// savedWithin is how long after serving an answer a router's disk surely holds it.
const savedWithin = 2

// onDiskOf lists the answers of which one is the last that a process found on its disk. blank says that there may have been none.
func (v *verdict) onDiskOf(r *run) (answers []*served, blank bool) {
	lastRun := func(node int, before float64) (last *run) {
		for _, p := range v.runs {
			if p.node == node && p.began.from < before {
				last = p
			}
		}
		return last
	}
	until := r.began.from
	writer := lastRun(r.node, until)
	if c := r.copied; c != nil && (writer == nil || c.flashed > writer.began.from) {
		writer, until = lastRun(c.node, c.taken), c.taken
	} else if writer != nil && writer.remembers != r.remembers {
		writer = nil
	}
	if writer == nil {
		return nil, true
	}
	for _, s := range v.servedBy(writer, func(s *served) bool { return s.end <= until }) {
		if answers = append(answers, s); s.first+savedWithin <= min(until, writer.ended.from) {
			return answers, false
		}
	}
	earlier, blank := v.onDiskOf(writer)
	return append(answers, earlier...), blank
}
