package label_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/engine/label"
)

// The oracle reads docs/promises.md word for word. It keeps every answer of a side, and knows each router by name.

type served struct {
	at           int64
	count, total float64
	// had has its routers, counted or joining. The value is set while one has left politely and is not back.
	had map[*router]bool
}

type drop struct {
	from      float64
	at        int64
	old       map[*router]bool
	underHalf bool
}

// rules are one reading of the promises: the strictest, or the most lenient.
type rules struct {
	fallShare, shortShare float64
	// lenient lets new routers make up for nothing, and takes no leaves off.
	lenient bool
}

var (
	mustLabel = rules{fallShare: 0.02, shortShare: 0.05}
	mayLabel  = rules{fallShare: 0.01, shortShare: 0.025, lenient: true}
)

type oracle struct {
	rules

	answers []served
	drops   []drop
	// seen has every router of those answers.
	seen map[*router]bool
	// wholeFrom is the first of the latest answers that had no reason for the label, or 0.
	wholeFrom int64
}

func (o *oracle) clone() *oracle {
	c := *o
	c.answers, c.drops, c.seen = slices.Clone(o.answers), slices.Clone(o.drops), maps.Clone(o.seen)
	for i, a := range c.answers {
		c.answers[i].had = maps.Clone(a.had)
	}
	return &c
}

func (o *oracle) setAway(r *router, away bool) {
	for _, a := range o.answers {
		if _, had := a.had[r]; had {
			a.had[r] = away
		}
	}
}

// forgive starts afresh from the last answer. The lenient reading takes that side to have had its count for an epoch.
func (o *oracle) forgive() {
	last := o.answers[len(o.answers)-1]
	if o.answers, o.drops = nil, nil; o.lenient {
		o.answers = []served{{last.at - epoch, last.count, last.total, nil}}
	}
	o.answers = append(o.answers, last)
}

func (o *oracle) recentMost(now int64) (most float64) {
	for _, a := range o.answers {
		if a.total <= most {
			continue
		}
		age, left := now-a.at, 0.0
		for _, away := range a.had {
			if away {
				left++
			}
		}
		if o.lenient {
			age, left = age-epoch, 0 // an answer's age is known to within an epoch
		}
		if a.at <= now-epoch {
			most = max(most, math.Ceil(a.total*math.Pow(0.9, float64(age)/hour)-left))
		}
	}
	return most
}

// answer takes the side's next answer, and returns the size that it is short of, or 0.
func (o *oracle) answer(now served, counted []*router) (usual float64) {
	for i, a := range o.answers {
		near := a.at >= now.at-epoch || i == len(o.answers)-1
		known := func(d drop) bool { return d.from == a.count && d.at == now.at }
		if lost := a.count - now.count; near && lost >= 3 && lost >= o.fallShare*a.count && !slices.ContainsFunc(o.drops, known) {
			o.fell(a.count, now.at)
		}
	}
	most := o.recentMost(now.at)
	if 2*now.count < most && !slices.ContainsFunc(o.drops, func(d drop) bool { return d.from >= most && d.underHalf }) {
		o.fell(most, now.at)
	}
	var left []drop
	for _, d := range o.drops {
		own := 0.0
		for _, r := range counted {
			if d.old[r] {
				own++
			}
		}
		count := now.count
		if o.lenient {
			count = own
		}
		d.underHalf = 2*count < d.from || d.underHalf && 2*own < d.from
		if d.underHalf || d.from-count > max(2, 0.01*d.from) && now.at-d.at < 24*hour {
			left, usual = append(left, d), max(usual, d.from)
		}
	}
	if most-now.count >= o.shortShare*most {
		usual = max(usual, most)
	}
	if o.drops, o.answers = left, append(o.answers, now); usual != 0 {
		o.wholeFrom = 0
	} else if o.wholeFrom == 0 {
		o.wholeFrom = now.at
	}
	maps.Copy(o.seen, now.had)
	return usual
}

// fell takes for old the routers of all answers before the fall, or leniently only those from an epoch before it.
func (o *oracle) fell(from float64, at int64) {
	old := map[*router]bool{}
	for r := range o.seen {
		old[r] = !o.lenient || r.born < at-2*epoch
	}
	o.drops = append(o.drops, drop{from: from, at: at, old: old})
}

// history draws faults, and holds each answer to the oracles of its side.
type history struct {
	*mesh

	oracles map[int][2]*oracle
	// tally counts the answers that had to say whole, and those that had to say partition.
	wholes, partitions int
}

func (h *history) check(side int, a answer) {
	had, counted := map[*router]bool{}, []*router(nil)
	for _, r := range h.on(side) {
		if h.part(r) == label.Counted {
			counted = append(counted, r)
		}
		if h.part(r) != label.Out {
			had[r] = false
			if r.born == 0 {
				r.born = h.now
			}
		}
	}
	must, may := h.oracles[side][0], h.oracles[side][1]
	for _, r := range counted {
		if r.since < h.now-epoch-epoch/2 { // its word that it is back may take half an epoch
			must.setAway(r, false)
		}
	}
	now := served{h.now, float64(a.Sure), float64(a.Sure + a.Joining), had}
	least := must.answer(now, counted)
	now.had = maps.Clone(had)
	may.answer(now, counted)
	switch {
	case least != 0:
		if h.partitions++; !a.Partition {
			h.t.Fatalf("at step %d side %d says whole with %+v, short of %v", h.now-firstID, side, a.Census, least)
		}
	case may.wholeFrom != 0 && may.wholeFrom <= h.now-epoch:
		if h.wholes++; a.Partition {
			h.t.Fatalf("at step %d side %d says %+v with %+v", h.now-firstID, side, a.Label, a.Census)
		}
	}
}

func (h *history) on(side int) []*router {
	return slices.DeleteFunc(slices.Clone(h.routers), func(r *router) bool { return r.process == nil || r.side != side })
}

// some calls a function for a few routers, or now and then for many.
func (h *history) some(up bool, do func(i int)) {
	routers := 1 + h.rng.IntN(3)
	if h.rng.IntN(4) == 0 {
		routers = h.rng.IntN(len(h.routers))
	}
	for _, i := range h.rng.Perm(len(h.routers)) {
		if r := h.routers[i]; routers > 0 && (r.process != nil) == up && i != 0 {
			routers--
			do(i)
		}
	}
}

func (h *history) fault() {
	switch h.rng.IntN(14) {
	case 0, 1:
		h.some(true, func(i int) { h.crash(i, i+1) })
	case 2, 3:
		h.some(true, func(i int) {
			for _, side := range h.oracles { // a heal may bring the goodbye to the other
				side[0].setAway(h.routers[i], true)
			}
			h.leave(i, i+1)
		})
	case 4, 5:
		h.some(false, func(i int) { h.start(i, i+1) })
	case 6:
		h.add(1+h.rng.IntN(4), 0)
	case 7:
		h.cutOrHeal()
	case 8:
		h.refusing = true
		h.fault()
		h.run(h.rng.IntN(epoch))
		h.refusing = false
	case 9:
		h.word()
	case 10:
		h.powerCut()
	default:
		for i, r := range h.routers {
			if r.process == nil {
				h.start(i, i+1)
			}
		}
		h.run(2 * epoch)
	}
}

func (h *history) word() {
	if h.last[0].Epoch != h.id() || h.routers[0].heard != h.now || h.part(h.routers[0]) != label.Counted || h.refusing {
		return
	}
	h.acceptLosses(0)
	for _, o := range h.oracles[0] {
		o.forgive()
	}
	h.run(1)
}

// powerCut restarts all that are up, with any clocks. No time passes without power, so the oracle need not know.
func (h *history) powerCut() {
	for i, r := range h.routers {
		if r.process != nil {
			h.crash(i, i+1)
			h.start(i, i+1)
		}
	}
	h.clock = []int64{0, 0, -hour, 100 - h.now}[h.rng.IntN(4)]
	h.run(epoch + 1)
}

// cutOrHeal keeps router 0, which never fails alone, on the side that the others return to.
func (h *history) cutOrHeal() {
	if _, cut := h.oracles[1]; cut {
		delete(h.oracles, 1)
		for i, r := range h.routers {
			if r.side == 1 {
				h.join(i, i+1, 0)
			}
		}
		h.run(epoch + 1)
		return
	}
	h.oracles[1] = [2]*oracle{h.oracles[0][0].clone(), h.oracles[0][1].clone()}
	h.some(true, func(i int) {
		if h.part(h.routers[i]) == label.Counted {
			h.cut(i, i+1, 1)
		}
	})
	h.run(epoch)
}

func TestSeededHistoriesKeepThePromises(t *testing.T) {
	var wholes, partitions int
	for seed := range uint64(36) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &history{mesh: newMesh(t, []int{2, 4, 10, 25, 60, 200}[seed%6], seed)}
			h.oracles = map[int][2]*oracle{0: {{rules: mustLabel, seen: map[*router]bool{}}, {rules: mayLabel, seen: map[*router]bool{}}}}
			h.watch, h.missed = h.check, []float64{0, 0, 0.05}[seed/6%3]
			h.run(4 * epoch)
			for range 16 {
				h.fault()
				h.run(h.rng.IntN(2 * epoch))
			}
			wholes, partitions = wholes+h.wholes, partitions+h.partitions
		})
	}
	if t.Logf("%d answers had to say whole, and %d partition", wholes, partitions); min(wholes, partitions) < (wholes+partitions)/5 {
		t.Error("the histories are one-sided")
	}
}
