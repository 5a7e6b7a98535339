package rider

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"tidepool.example/tidepool/internal/tally"
)

// Sum holds the replies of a set of routers, to any questions. Sums of disjoint sets merge exactly. A nil one takes nothing, and has no bytes.
//
//	sum      = question...
//	question = shape heard too-large [census... groups group...]
//	group    = key sure doubted
type Sum struct {
	layouts Layouts
	parts   []*sumPart // by ID
	// earlier is the total of an earlier pass, or nil. It shows which strings are common.
	earlier *Sum
}

// Certainty says whether a router is surely one of an answer's.
type Certainty int

// The certainties.
const (
	Sure Certainty = iota
	Doubted
	certainties
)

// sumPart is one question's.
type sumPart struct {
	*layout
	// heard counts the routers that have replied, whether or not they pass the filter.
	heard  [certainties]int
	groups map[Key]*sumGroup
	texts  [MaxBy]census
	// tooLarge spreads from a keeper whose groups do not fit in a half. There are then none.
	tooLarge bool
}

// sumGroup has the values of a group's sure routers, and of its doubted ones.
type sumGroup [certainties]struct {
	sum   *tally.Sum
	lists [][]Item // by ranking
}

// NewSum returns one that holds no router. The earlier total may be nil.
func NewSum(earlier *Sum) *Sum {
	if earlier != nil {
		earlier.earlier = nil
	}
	return &Sum{earlier: earlier}
}

func (s *Sum) find(l *layout) *sumPart {
	if s == nil {
		return nil
	}
	if at := slices.IndexFunc(s.parts, func(p *sumPart) bool { return p.encoded == l.encoded }); at >= 0 {
		return s.parts[at]
	}
	return nil
}

func (s *Sum) part(l *layout) *sumPart {
	if p := s.find(l); p != nil {
		return p
	}
	p := &sumPart{layout: l, groups: map[Key]*sumGroup{}}
	for by := range p.texts {
		p.texts[by].texts = map[string]text{}
		if earlier := s.earlier.find(l); earlier != nil {
			p.texts[by].pin(&earlier.texts[by])
		}
	}
	place, _ := slices.BinarySearchFunc(s.parts, l.ID, func(p *sumPart, id uint32) int { return cmp.Compare(p.ID, id) })
	s.parts = slices.Insert(s.parts, place, p)
	return p
}

func (p *sumPart) group(key Key) *sumGroup {
	g := p.groups[key]
	if g == nil {
		g = new(sumGroup)
		for c := range g {
			g[c].sum, g[c].lists = p.sums.NewSum(), make([][]Item, len(p.rankings))
		}
		p.groups[key] = g
	}
	return g
}

// Add adds one router's entries to a sum that has merged no other. The router has missed each question that it has no sound entry for.
func (s *Sum) Add(entries []byte, c Certainty) {
	for r := (&reader{rest: string(entries)}); s != nil && r.rest != ""; {
		l := s.layouts.read(r)
		if l == nil {
			return
		}
		own, values := r.reply(l)
		if r.bad {
			return
		}
		p := s.part(l)
		if p.heard[c]++; values != nil {
			p.add(own, values, c)
		}
	}
}

func (p *sumPart) add(own Item, values tally.Entry, c Certainty) {
	for by, label := range own.origin {
		p.texts[by].count(label.Text, c)
	}
	g, one := &p.group(own.origin)[c], p.sums.NewSum()
	g.sum.Add(values)
	one.Add(values)
	p.itemsOf(own, one.Estimates(), func(ranking int, item Item) { g.lists[ranking] = p.rankings[ranking].with(g.lists[ranking], item) })
}

// Merge adds a sum of other routers.
func (s *Sum) Merge(other *Sum) {
	if s == nil || other == nil {
		return
	}
	for _, theirs := range other.parts {
		p := s.part(theirs.layout)
		for c := range p.heard {
			p.heard[c] += theirs.heard[c]
		}
		if p.tooLarge || theirs.tooLarge {
			p.giveUp()
			continue
		}
		for by := range p.texts {
			p.texts[by].merge(&theirs.texts[by])
		}
		for key, g := range theirs.groups {
			p.mergeGroup(key, g)
		}
	}
}

func (p *sumPart) giveUp() { p.tooLarge, p.groups = true, nil }

func (p *sumPart) mergeGroup(key Key, other *sumGroup) {
	g := p.group(key)
	for c := range g {
		g[c].sum.Merge(other[c].sum)
		for i, list := range other[c].lists {
			for _, item := range list {
				g[c].lists[i] = p.rankings[i].with(g[c].lists[i], item)
			}
		}
	}
}

func (p *sumPart) keys() []Key { return slices.SortedFunc(maps.Keys(p.groups), Key.compare) }

// fold puts all strings but some under Other.
func (p *sumPart) fold(kept naming) {
	for _, key := range p.keys() {
		if folded, g := kept.fold(key), p.groups[key]; folded != key {
			delete(p.groups, key)
			p.mergeGroup(folded, g)
		}
	}
}

// Append appends the sum's bytes. It first drops from the sum what a half has no room for.
func (s *Sum) Append(dst []byte) []byte {
	if s == nil {
		return dst
	}
	bodies := make([]writer, len(s.parts))
	for i, p := range s.parts {
		bodies[i] = p.body()
	}
	dropLargest(bodies)
	w := writer(dst)
	for i, p := range s.parts {
		if bodies[i] == nil {
			p.giveUp()
		}
		w = append(w, p.encoded...)
		w.uint(p.heard[Sure])
		w.uint(p.heard[Doubted])
		w.flags(p.tooLarge)
		w = append(w, bodies[i]...)
	}
	return w
}

// body is nil if it is too large.
func (p *sumPart) body() (w writer) {
	if p.tooLarge {
		return nil
	}
	var kept naming
	var spelled spelling
	for by := range p.By {
		kept[by] = p.texts[by].trim()
		spelled[by] = w.census(&p.texts[by])
	}
	p.fold(kept)
	w.uint(len(p.groups))
	for _, key := range p.keys() {
		w.key(spelled.shorten(key), p.By)
		for _, g := range p.groups[key] {
			if w.blob(string(g.sum.Append(nil))); !g.sum.Empty() {
				w.items(p.layout, g.lists)
			}
		}
		if len(w) > MaxPartBytes {
			return nil
		}
	}
	return w
}

var errSum = errors.New("the replies to one-off questions are malformed")

// ParseSum reads what Append wrote. It is safe on any bytes.
func ParseSum(b []byte) (*Sum, error) {
	if len(b) == 0 {
		return nil, nil //nolint:nilnil // a nil Sum is an empty one
	}
	s, r := NewSum(nil), &reader{rest: string(b)}
	for r.rest != "" {
		if l := s.layouts.read(r); l != nil && r.require(s.find(l) == nil) {
			r.sumPart(s.part(l))
		}
	}
	if r.bad {
		return nil, errSum
	}
	return s, nil
}

func (r *reader) sumPart(p *sumPart) {
	p.heard = [certainties]int{r.uint(math.MaxInt32), r.uint(math.MaxInt32)}
	if r.flags(&p.tooLarge); p.tooLarge {
		return
	}
	var spelled spelling
	for by := range p.By {
		spelled[by] = r.census(&p.texts[by])
	}
	for range r.uint(len(r.rest)) {
		g := p.group(spelled.lengthen(r.key(p.By)))
		for c := range g {
			sum, err := p.sums.ParseSum(r.blob())
			if !r.require(err == nil) {
				return
			}
			if g[c].sum = sum; !sum.Empty() {
				g[c].lists = r.items(p.layout)
			}
		}
	}
}
