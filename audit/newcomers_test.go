//go:build linux

package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	smallSide = 8
	// A larger side waits so many epochs for those whom it lacks.
	longestWait = 32
)

// refusesAsNewcomer reports whether a process refused an epoch, naming accept-losses, and was entitled to:
// each router that ran undisturbed on its side has joined or moved since some member that it lacks was last there.
func (v *verdict) refusesAsNewcomer(r *run, end float64) bool {
	saidSo := slices.ContainsFunc(v.heard[r], func(s sighting) bool {
		return span{end, end + 1}.contains(s.span) && strings.Contains(s.Reason, "accept-losses")
	})
	if !saidSo {
		return false
	}
	side := slices.DeleteFunc(slices.Clone(v.runs), func(o *run) bool { return !v.undisturbed(o, r.node, span{end - 1, end}) })
	lacked := slices.DeleteFunc(v.nodes(end), func(node int) bool {
		return slices.ContainsFunc(side, func(o *run) bool { return o.node == node })
	})
	known := func(o *run) bool {
		return !slices.ContainsFunc(lacked, func(node int) bool {
			met := v.lastMet(o.node, node, end)
			return !v.ranAt(o.address, met-edgeBlur) && v.awaits(met, len(side), end)
		})
	}
	return !slices.ContainsFunc(side, known)
}

// lastMet is the end of the last epoch before a moment whose answer covered a member, and covered
// a router too or was served by it. With no such epoch, it is when the member first started.
func (v *verdict) lastMet(router, member int, before float64) float64 {
	met := v.runs[slices.IndexFunc(v.runs, func(r *run) bool { return r.node == member })].began.from
	for s, covered := range v.answers {
		if end := v.epoch(s.answer.Epoch.ID).to; met < end && end < before && covered.covers(member) && (s.run.node == router || covered.covers(router)) {
			met = end
		}
	}
	return met
}

func (h *history) ranAt(address string, by float64) bool {
	return slices.ContainsFunc(h.runs, func(r *run) bool { return r.address == address && r.began.to < by })
}

// awaits reports whether a side of some size may still wait for a member that it last met at a moment.
// Like any change, the end of the wait has two epochs to show.
func (h *history) awaits(met float64, size int, end float64) bool {
	settled := end - 2
	return (size <= smallSide || settled <= met+longestWait) && !slices.ContainsFunc(h.accepted, span{met, settled}.contains)
}

// TestWhoMayRefuseAsNewcomer uses made-up histories, since few scenarios come near the rule's limits.
func TestWhoMayRefuseAsNewcomer(t *testing.T) {
	for _, c := range []struct {
		what                  string
		side, lacked, movers  int
		moved, end, acceptsAt float64
		reason                string
		want                  bool
	}{
		{"a minority that has moved", 2, 7, 2, 6, 9, 0, "accept-losses", true},
		{"a large majority that has moved", 12, 1, 12, 6, 9, 0, "accept-losses", true},
		{"another reason", 2, 7, 2, 6, 9, 0, "a gap", false},
		{"one router has stayed", 12, 1, 11, 6, 9, 0, "accept-losses", false},
		{"they moved while all were there", 2, 7, 2, 3, 9, 0, "accept-losses", false},
		{"no one is lacked", 4, 0, 4, 6, 9, 0, "accept-losses", false},
		{"the losses were accepted", 2, 7, 2, 6, 9, 6.5, "accept-losses", false},
		{"a side of 8, much later", 8, 3, 8, 6, 40, 0, "accept-losses", true},
		{"a side of 9, much later", 9, 3, 9, 6, 40, 0, "accept-losses", false},
	} {
		v := judge(&history{origin: time.Unix(0, 0), length: time.Minute})
		const lastWhole = 5
		everyone, far := reading{}, map[int]int{}
		for node := range c.side + c.lacked {
			r := &run{spell: spell{instant(0), never}, node: node, address: fmt.Sprint("first ", node)}
			if v.runs = append(v.runs, r); node < c.movers {
				r.ended = instant(c.moved)
				v.runs = append(v.runs, &run{spell: spell{r.ended, never}, node: node, address: fmt.Sprint("second ", node)})
			}
			if everyone[r] = nil; node >= c.side {
				far[node] = 1
			}
		}
		v.cuts = []*cut{{spell{instant(lastWhole + 0.3), never}, far}}
		if c.acceptsAt != 0 {
			v.accepted = []span{instant(c.acceptsAt)}
		}
		whole, asked := &answer{}, v.runs[1]
		whole.Epoch.ID = v.epochID(lastWhole)
		v.answers[served{asked, whole}] = everyone
		v.heard[asked] = []sighting{{instant(c.end + 0.5), &answer{Reason: c.reason}}}
		if got := v.refusesAsNewcomer(asked, c.end); got != c.want {
			t.Errorf("%s: the refusal is allowed: %v, want %v", c.what, got, c.want)
		}
	}
}
