//go:build linux

package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// The search for one set of whole routers gives up after so many options weighed or truths computed.
const (
	maxSteps  = 400_000
	maxTruths = 32
)

// explanation says whether one set of whole routers gives all of an answer's figures.
type explanation struct {
	// why is empty unless it is certain that none does.
	why string
	// weak is set if the search gave up. Each figure still fits some set of the size that the answer states.
	weak bool
}

// powers sums what routers add to one figure: 1, their value and its square.
type powers struct{ n, sum, squares float64 }

// share holds one or more routers' powers, by the path of a count, a mean or a fraction.
type share map[string]powers

func (s share) add(more share) {
	for path, p := range more {
		total := s[path]
		s[path] = powers{total.n + p.n, total.sum + p.sum, total.squares + p.squares}
	}
}

func (q *questions) shareOf(r record) share {
	s := share{}
	for path, f := range q.truth([]record{r}, 1) {
		if k := kindOf(path); isAverage(path) || f.value != 0 && k != kindVariance && k != kindPercentile {
			s[path] = powers{1, f.value, f.value * f.value}
		}
	}
	return s
}

// limit is one end of a served interval, as a sum over the covered routers that must not be negative.
type limit struct {
	figure, path string
	weights      powers
	constant     float64
}

// gain errs upwards by more than floating point can lose.
func (l limit) gain(s share) float64 {
	p, w := s[l.path], l.weights
	a, b, c := w.n*p.n, w.sum*p.sum, w.squares*p.squares
	return a + b + c + 1e-11*(math.Abs(a)+math.Abs(b)+math.Abs(c))
}

func (a *answer) limits() (limits []limit) {
	for path, f := range a.figures {
		group, isVariance := strings.CutSuffix(path, "/variance")
		switch mean := a.figures[group+"/mean"]; {
		case f.refused, kindOf(path) == kindPercentile:
		case isVariance && !mean.refused:
			// The mean square about m exceeds the variance by the square of m's error.
			m, off := mean.low, mean.high-mean.low
			limits = append(limits,
				limit{path, group + "/mean", powers{m*m - f.low, -2 * m, 1}, 0},
				limit{path, group + "/mean", powers{f.high + off*off - m*m, 2 * m, -1}, 0})
		case isVariance:
		case isAverage(path):
			limits = append(limits, limit{path, path, powers{-f.low, 1, 0}, 0}, limit{path, path, powers{f.high, -1, 0}, 0})
		default:
			limits = append(limits, limit{path, path, powers{sum: 1}, -f.low}, limit{path, path, powers{sum: -1}, f.high})
		}
	}
	slices.SortStableFunc(limits, func(a, b limit) int { return cmp.Compare(a.figure, b.figure) })
	return limits
}

// puzzle is the candidates of one side under one set of questions. Many answers may be held to it.
type puzzle struct {
	questions *questions
	settled   []record
	base      share
	// open holds the options of each router that leaves a choice. One with no record leaves it out.
	open [][]option
	// solutions are the truths that have explained an answer.
	solutions []truth
}

type option struct {
	record record
	share  share
}

func newPuzzle(q *questions, candidates []candidate, shareOf func(*heldRecord) share) *puzzle {
	p := &puzzle{questions: q, base: share{}}
	for _, c := range candidates {
		var options []option
		for _, held := range c.records {
			options = append(options, option{held.record, shareOf(held)})
		}
		if c.optional {
			options = append(options, option{})
		}
		if len(options) > 1 {
			p.open = append(p.open, options)
		} else {
			p.settled = append(p.settled, options[0].record)
			p.base.add(options[0].share)
		}
	}
	return p
}

func (p *puzzle) explain(a *answer) explanation {
	if slices.ContainsFunc(p.solutions, func(t truth) bool { return a.disagreement(t) == "" }) {
		return explanation{}
	}
	s := &search{puzzle: p, answer: a, limits: a.limits(), chosen: make([]int, len(p.open))}
	if why := s.boundByCount(); why != "" {
		return explanation{why: why}
	}
	s.prepare()
	if s.solve(s.room, sequence(0, len(p.open))) {
		return explanation{}
	}
	if s.spent() {
		return explanation{weak: true}
	}
	return explanation{why: cmp.Or(s.why, fmt.Sprintf("no choice among the %d blurred routers gives all figures at once", len(p.open)))}
}

// search tries the options depth first, and drops each that would leave some limit out of reach.
type search struct {
	*puzzle
	answer *answer
	limits []limit
	// room is by how much each limit is met if every router takes the option that suits it best,
	// and costs is how much of that each option of each router takes.
	room          []float64
	costs         [][][]cost
	chosen        []int
	steps, truths int
	why           string
}

type cost struct {
	limit  int
	amount float64
}

func (s *search) spent() bool { return s.steps > maxSteps || s.truths > maxTruths }

// boundByCount tests each limit alone, on the set of the stated size that suits it best.
func (s *search) boundByCount() (why string) {
	count := s.answer.figures["/count"]
	for _, l := range s.limits {
		total, size := l.constant+l.gain(s.base), float64(len(s.settled))
		var gains []float64
		for _, options := range s.open {
			best := math.Inf(-1)
			for _, o := range options {
				if o.record != nil {
					best = max(best, l.gain(o.share))
				}
			}
			if options[len(options)-1].record == nil {
				gains = append(gains, best)
			} else {
				total, size = total+best, size+1
			}
		}
		slices.Sort(gains)
		if count.high < size || count.low > size+float64(len(gains)) {
			return fmt.Sprintf("the side has %v to %v routers", size, size+float64(len(gains)))
		}
		met := count.holds(size) && total >= 0
		for _, gain := range slices.Backward(gains) {
			total, size = total+gain, size+1
			met = met || count.holds(size) && total >= 0
		}
		if f := s.answer.figures[l.figure]; !met {
			return fmt.Sprintf("%s is in [%v, %v], which no set of that many of the side's routers gives", l.figure, f.low, f.high)
		}
	}
	return ""
}

func (s *search) prepare() {
	for _, options := range s.open {
		s.costs = append(s.costs, make([][]cost, len(options)))
	}
	for j, l := range s.limits {
		room := l.constant + l.gain(s.base)
		for i, options := range s.open {
			best := math.Inf(-1)
			for _, o := range options {
				best = max(best, l.gain(o.share))
			}
			for k, o := range options {
				if amount := best - l.gain(o.share); amount > 0 {
					s.costs[i][k] = append(s.costs[i][k], cost{j, amount})
				}
			}
			room += best * (1 + math.Copysign(1e-11, best))
		}
		s.room = append(s.room, room)
	}
}

func (s *search) solve(room []float64, open []int) bool {
	affordable := func(router int) (options []int) {
		for k, costs := range s.costs[router] {
			if s.steps++; !slices.ContainsFunc(costs, func(c cost) bool { return c.amount > room[c.limit] }) {
				options = append(options, k)
			}
		}
		return options
	}
	take := func(room []float64, router, option int) []float64 {
		s.chosen[router] = option
		for _, c := range s.costs[router][option] {
			room[c.limit] -= c.amount
		}
		return room
	}
	var undecided []int
	for _, router := range open {
		switch options := affordable(router); len(options) {
		case 0:
			return false
		case 1:
			take(room, router, options[0])
		default:
			undecided = append(undecided, router)
		}
	}
	if len(undecided) == 0 {
		return s.verify()
	}
	return slices.ContainsFunc(affordable(undecided[0]), func(option int) bool {
		return !s.spent() && s.solve(take(slices.Clone(room), undecided[0], option), undecided[1:])
	})
}

// verify holds the answer to the exact truth of the chosen set.
func (s *search) verify() bool {
	s.truths++
	records := slices.Clone(s.settled)
	for router, k := range s.chosen {
		if r := s.open[router][k].record; r != nil {
			records = append(records, r)
		}
	}
	t := s.questions.truth(records, minGroup)
	if s.why = s.answer.disagreement(t); s.why == "" {
		s.solutions = append(s.solutions, t)
	}
	return s.why == ""
}
