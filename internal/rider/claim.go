package rider

import (
	"math"
	"slices"

	"tidepool.example/tidepool/internal/tally"
)

// Claim is a candidate for one question. It is immutable.
//
//	claim = shape answered missed flags groups group...
//	group = key count | key 0 tally.Candidate lists
//
// Every router gets it, so a group of under MinGroup has only its count.
type Claim struct {
	*layout
	answered, missed  float64
	tooLarge, sampled bool
	groups            []group // by key
	named             naming
}

type group struct {
	key   Key
	count float64
	// The rest is nil for a group that has only its count.
	candidate []byte
	sums      *tally.Candidate
	lists     []list
}

// Candidate encodes a claim for each wanted question that most routers have heard, up to MaxRunning.
func (v *Vector) Candidate(c Carrier, wanted func(id uint32) bool) string {
	var w writer
	token, claims := v.Token(c), 0
	whole := func(weight float64) int { return int(min(max(math.Round(weight/token), 0), math.MaxInt32)) }
	for _, p := range v.parts {
		if !(token > 0) || claims == MaxRunning || !wanted(p.ID) || p.answered <= v.missed(c, p) {
			continue
		}
		claims++
		named, sampled := commonest(p.rows, token)
		rows := slices.DeleteFunc(slices.Clone(p.folded(named)), func(r *row) bool { return p.tooLarge || whole(r.sums.Weight()) == 0 })
		w = append(w, p.encoded...)
		w.uint(whole(p.answered))
		w.uint(whole(v.missed(c, p)))
		var groups writer
		for _, r := range rows {
			groups.group(p.layout, r, whole(r.sums.Weight()), token)
		}
		tooLarge := p.tooLarge || len(groups) > MaxPartBytes
		if w.flags(tooLarge, sampled); !tooLarge {
			w.uint(len(rows))
			w = append(w, groups...)
		}
	}
	return string(w)
}

func (w *writer) group(l *layout, r *row, count int, token float64) {
	if w.key(r.key, l.By); count < l.MinGroup || len(l.Columns) == 0 {
		w.uint(count)
		return
	}
	w.uint(0)
	w.blob(string(r.sums.Candidate(token)))
	w.lists(l, r, false)
}

// Claims reads what Vector.Candidate wrote. Any other bytes hold no claim.
func (ls *Layouts) Claims(candidate string) (claims []*Claim) {
	r := &reader{rest: candidate}
	for r.rest != "" && r.require(len(claims) < MaxRunning) {
		if l := ls.read(r); l != nil {
			claims = append(claims, r.claim(l))
		}
	}
	if r.bad {
		return nil
	}
	number(claims)
	return claims
}

func (r *reader) claim(l *layout) *Claim {
	c := &Claim{layout: l, answered: float64(r.uint(math.MaxInt32)), missed: float64(r.uint(math.MaxInt32)), named: naming{{}, {}}}
	if r.flags(&c.tooLarge, &c.sampled); c.tooLarge {
		return c
	}
	for i := range r.uint(len(r.rest)) {
		g := r.group(l)
		if !r.require(i == 0 || c.groups[i-1].key.compare(g.key) < 0) {
			break
		}
		c.groups = append(c.groups, g)
		for by, label := range g.key {
			c.named[by][label.Text] = true
		}
	}
	return c
}

func (r *reader) group(l *layout) group {
	g := group{key: r.key(l.By), count: float64(r.uint(math.MaxInt32))}
	if g.count > 0 {
		return g
	}
	var err error
	g.candidate, g.lists = r.blob(), make([]list, len(l.rankings))
	if g.sums, err = l.sums.ParseCandidate(g.candidate); r.require(err == nil) {
		g.count = g.sums.Count()
	}
	r.lists(l, g.key, func(i int, item Item) { g.lists[i].items = l.rankings[i].with(g.lists[i].items, item) })
	return g
}

// Bound is how far a claim may be from the truth, or a vector from its share of the claim.
type Bound struct {
	// Gap is in the units of a tally.Gap, for all the figures that are asked.
	Gap float64
	// Missed is set unless every record has an entry for the question, and Beaten unless no value belongs in a list that lacks it.
	Missed, Beaten bool
}

// Residual is as tally.Candidate's: the residuals of any vectors that add up to the truth add up to a Bound.
func (c *Claim) Residual(v *Vector, carrier Carrier) Bound {
	p, _ := v.part(c.layout)
	token := v.Token(carrier)
	b := Bound{Gap: tally.CountGap(v.missed(carrier, p)-token*c.missed, c.answered), Missed: p.records < v.records}
	switch {
	case c.tooLarge:
		return b
	case v.spoiled:
		return Bound{math.Inf(1), true, true}
	}
	rows, nothing := p.folded(c.named), &row{sums: c.sums.NewVector(), lists: make([][]Item, len(c.rankings))}
	for groups := c.groups; len(rows)+len(groups) > 0; {
		switch {
		case len(groups) == 0 || len(rows) > 0 && rows[0].key.compare(groups[0].key) < 0:
			c.widen(&b, &group{}, rows[0], token)
			rows = rows[1:]
		case len(rows) > 0 && rows[0].key == groups[0].key:
			c.widen(&b, &groups[0], rows[0], token)
			rows, groups = rows[1:], groups[1:]
		default:
			c.widen(&b, &groups[0], nothing, token)
			groups = groups[1:]
		}
	}
	return b
}

func (c *Claim) widen(b *Bound, g *group, r *row, token float64) {
	if g.sums == nil {
		b.Gap = max(b.Gap, tally.CountGap(r.sums.Weight()-token*g.count, g.count))
		return
	}
	gap := g.sums.Residual(r.sums, token)
	for class, needed := range c.classes() {
		if needed {
			b.Gap = max(b.Gap, gap[class])
		}
	}
	for i, k := range c.rankings {
		b.Beaten = b.Beaten || slices.ContainsFunc(r.lists[i], func(item Item) bool { return k.lacks(g.lists[i].items, item) })
	}
}

func (s *Shape) classes() [tally.Classes]bool {
	return tally.ClassesFor(slices.ContainsFunc(s.Columns, func(c Column) bool { return c.Mean }), slices.ContainsFunc(s.Columns, func(c Column) bool { return c.Variance }))
}
