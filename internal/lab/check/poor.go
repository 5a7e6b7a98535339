package check

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// A line is poor if it loses over poorLoss, can hold a packet for over E/30, or completes under poorTrips of its round trips in that time.
const (
	poorLoss  = 0.6
	poorTrips = 1.0 / 6
)

// rounding keeps a share that equals a limit from passing it by an error of the arithmetic.
const rounding = 1e-9

// Queue is what a shared machine did to the packets of all its nodes for a short time.
type Queue struct {
	scenario.Span
	Loss float64
	Hold time.Duration
}

// lineState is what a router's own line does to each packet, either way, at one moment.
type lineState struct {
	passes float64
	// A packet waits for queued, for a uniform time up to hold, and with the chance delayShare for one up to delay.
	queued, hold, delay time.Duration
	delayShare          float64
}

func (s lineState) poor(limit time.Duration) bool {
	return s.passes < 1-poorLoss-rounding || s.queued+s.hold+s.delay > limit || s.passes*s.passes*s.inTime(limit) < poorTrips-rounding
}

// inTime is the chance that a round trip waits no longer than a limit.
func (s lineState) inTime(limit time.Duration) float64 {
	if 2*(s.queued+s.hold+s.delay) <= limit {
		return 1
	}
	limit -= 2 * s.queued
	hit, spared := s.delayShare, 1-s.delayShare
	return spared*spared*sumWithin(limit, s.hold, s.hold) + 2*hit*spared*sumWithin(limit, s.hold, s.hold, s.delay) +
		hit*hit*sumWithin(limit, s.hold, s.hold, s.delay, s.delay)
}

// sumWithin is the chance that uniform waits of up to some lengths add up to no more than a limit, by inclusion and exclusion.
func sumWithin(limit time.Duration, lengths ...time.Duration) (chance float64) {
	if limit <= 0 {
		return 0
	}
	lengths = slices.DeleteFunc(lengths, func(d time.Duration) bool { return d <= limit/1000 }) // which would only cost digits
	for subset := range uint(1) << len(lengths) {
		left := limit
		for i, d := range lengths {
			left -= d * time.Duration(subset>>i&1)
		}
		term := math.Pow(-1, float64(bits.OnesCount(subset)))
		for i, d := range lengths {
			term *= float64(max(left, 0)) / float64(d) / float64(i+1)
		}
		chance += term
	}
	return chance
}

// ownConditions lists the spells of loss or delay in a time that spare the mesh at large, for as long as that has none as bad.
func (h *History) ownConditions(during span) (own []scenario.Condition) {
	var few, most []scenario.Condition
	for _, c := range h.plan.Conditions {
		if c.Kind != scenario.DoSetLoss && c.Kind != scenario.DoDelay || c.Share == 0 || !touches(c.Span, during) {
			continue
		}
		if hit := slices.DeleteFunc(slices.Clone(c.Nodes), func(hit bool) bool { return !hit }); c.Nodes != nil && 2*len(hit) <= len(h.nodes) {
			few = append(few, c)
		} else {
			most = append(most, c)
		}
	}
	for _, c := range few {
		var shared []span
		for _, general := range most {
			if general.Kind == c.Kind && general.Share >= c.Share && general.UpTo >= c.UpTo {
				shared = append(shared, general.Span)
			}
		}
		for _, part := range without([]span{c.Span}, stretches(shared)) {
			c.Span = part
			own = append(own, c)
		}
	}
	return own
}

// queuesOf lists the queues of a node's machine that end after a moment.
func (h *History) queuesOf(node int, after time.Duration) []Queue {
	if len(h.Queues) == 0 {
		return nil
	}
	queues := h.Queues[node%len(h.Queues)]
	first, _ := slices.BinarySearchFunc(queues, after+1, func(q Queue, at time.Duration) int { return cmp.Compare(q.To, at) })
	return queues[first:]
}

func (h *History) ownLine(node int, at time.Duration) lineState {
	return lineState{passes: 1 - h.plan.Line(node).Loss, hold: h.plan.Hold(node, at)}
}

// lineAt adds faults and the machine's queue to a node's own line, and says until when that state lasts.
func (h *History) lineAt(node int, at time.Duration, conditions []scenario.Condition) (s lineState, until time.Duration) {
	s = h.ownLine(node, at)
	until = time.Duration(math.Floor(at.Minutes())+1) * time.Minute
	inForce := func(during span) bool {
		if at < during.From {
			until = min(until, during.From)
		} else if at < during.To {
			until = min(until, during.To)
		}
		return during.From <= at && at < during.To
	}
	added := 0.0
	for i := range conditions {
		switch c := &conditions[i]; {
		case !c.Covers(node) || !inForce(c.Span):
		case c.Kind == scenario.DoSetLoss:
			added = max(added, c.Share)
		case c.UpTo > s.delay:
			s.delay, s.delayShare = c.UpTo, c.Share
		}
	}
	s.passes *= 1 - added
	if queues := h.queuesOf(node, at); len(queues) > 0 && inForce(queues[0].Span) {
		s.passes, s.queued = s.passes*(1-queues[0].Loss), queues[0].Hold
	}
	return s, max(until, at+1)
}

// poorAt reports whether a node's line is poor at a moment by its own nature, whatever its machine or a fault adds.
func (h *History) poorAt(node int, at time.Duration) bool {
	return h.ownLine(node, at).poor(h.Epoch / 30)
}

// findPoorLines lists, by node, when its own line was poor around the epoch while those of at least half of the routers were not.
func (e *epoch) findPoorLines() map[int][]span {
	during := span{From: e.From - e.slot(), To: e.atEnd().To}
	conditions, poor, routers := e.ownConditions(during), map[int][]span{}, 0
	changes := map[time.Duration]int{}
	for node := range e.nodes {
		if !e.nodes[node].ranIn(during) {
			continue
		}
		routers++
		for at := during.From; at <= during.To; {
			state, until := e.lineAt(node, at, conditions)
			if state.poor(e.Epoch / 30) {
				poor[node] = append(poor[node], span{From: at, To: until})
				changes[at]++
				changes[until]--
			}
			at = until
		}
	}
	general := whileOver(routers/2, changes)
	for node, spans := range poor {
		poor[node] = slices.DeleteFunc(without(stretches(spans), general), func(s span) bool { return length(s) == 0 })
	}
	return poor
}

// poorLine reports whether a node's own line blurs it: by being poor at the epoch's end, or for E/12 running that reach into it.
func (e *epoch) poorLine(node int) bool {
	return slices.ContainsFunc(e.poor[node], func(s span) bool {
		return touches(s, e.atEnd()) || s.To > e.From && length(s) >= e.slot()
	})
}

// unanswered reports whether no reply reached a node during the epoch.
func (e *epoch) unanswered(node int) bool {
	return anyHolds(e.nodes[node].trouble().silences, widen(e.span, -e.blur))
}
