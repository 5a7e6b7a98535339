package rider

import (
	"cmp"
	"slices"

	"tidepool.example/tidepool/internal/tally"
)

// Vector is the one-off questions' part of some amount. With no question running it holds a count, and nothing of it travels.
type Vector struct {
	layouts *Layouts
	parts   []*part
	// records counts those added here as entries. It is not mixed, so that it can prove that none has missed a question.
	records int
	// A half may leave its rider behind. bareWeight and bareTokens, by rank, are what such halves have brought, less what they took.
	// Each adds up to 0 over all mixers.
	bareWeight float64
	bareTokens map[uint64]float64
	// spoiled is set by bytes that could not be read.
	spoiled bool
}

// Carrier is the standing questions' part of the same amount.
type Carrier struct {
	Rank          uint64
	Token, Weight float64
}

// part is one question's.
type part struct {
	*layout
	// answered is the weight of the routers that have heard the question, and records is as in Vector.
	answered float64
	records  int
	rows     []*row // by key
	// tooLarge spreads from a mixer whose groups do not fit in a half.
	tooLarge bool
}

// row is one group's.
type row struct {
	key   Key
	sums  *tally.Vector
	lists [][]Item // by ranking
}

// NewVector returns one that holds nothing.
func (ls *Layouts) NewVector() Vector { return Vector{layouts: ls} }

// Reset empties the vector.
func (v *Vector) Reset() { *v = Vector{layouts: v.layouts} }

// Touched reports whether the vector has anything to halve.
func (v *Vector) Touched() bool { return v.Asked() || v.bareTokens != nil }

// Asked reports whether it has a part of any question.
func (v *Vector) Asked() bool { return len(v.parts) > 0 }

// Token is the share of the carrier's token that has been mixed along with this vector. Over all mixers it adds up to 1.
func (v *Vector) Token(c Carrier) float64 { return c.Token - v.bareTokens[c.Rank] }

// missed is the weight of the routers that have not heard a question.
func (v *Vector) missed(c Carrier, p *part) float64 { return c.Weight - v.bareWeight - p.answered }

// part returns an empty one if the vector has none for the layout.
func (v *Vector) part(l *layout) (p *part, held bool) {
	for _, p := range v.parts {
		if p.encoded == l.encoded {
			return p, true
		}
	}
	return &part{layout: l}, false
}

func (v *Vector) readParts(r *reader, read func(*part, *reader)) {
	for r.rest != "" {
		if l := v.layouts.read(r); l != nil {
			p, held := v.part(l)
			if read(p, r); !held {
				place, _ := slices.BinarySearchFunc(v.parts, p, byID)
				v.parts = slices.Insert(v.parts, place, p)
			}
		}
	}
	v.spoiled = v.spoiled || r.bad
}

func byID(a, b *part) int { return cmp.Compare(a.ID, b.ID) }

func (p *part) row(key Key) *row {
	i, found := slices.BinarySearchFunc(p.rows, key, func(r *row, key Key) int { return r.key.compare(key) })
	if !found {
		p.rows = slices.Insert(p.rows, i, &row{key, p.sums.NewVector(), make([][]Item, len(p.rankings))})
	}
	return p.rows[i]
}

func (p *part) rank(ranking int, item Item) {
	r := p.row(item.origin)
	r.lists[ranking] = p.rankings[ranking].with(r.lists[ranking], item)
}

// folded returns the rows with all strings but some under Other. It is linear in the rows. They must not be changed.
func (p *part) folded(kept naming) []*row {
	if !slices.ContainsFunc(p.rows, func(r *row) bool { return kept.fold(r.key) != r.key }) {
		return p.rows
	}
	folded := part{layout: p.layout}
	for _, r := range p.rows {
		into := folded.row(kept.fold(r.key))
		into.sums.AddVector(r.sums)
		for i, list := range r.lists {
			for _, item := range list {
				into.lists[i] = p.rankings[i].with(into.lists[i], item)
			}
		}
	}
	return folded.rows
}
