package rider

import (
	"math"
	"slices"

	"tidepool.example/tidepool/internal/tally"
)

// Table is what is served for one question.
type Table struct {
	ID    uint32
	shape string
	// Missed bounds the covered routers that had not heard the question.
	Missed tally.Number
	// Unseen is the most routers that a group may have which is not among the Groups.
	Unseen float64
	// TooLarge is set if the groups did not fit in a half, and Sampled if the rarer of the strings that have rows may not be the commonest.
	TooLarge, Sampled bool
	// Groups are by key. A question without `by` has one, unless it is TooLarge.
	Groups []Group
}

// Has reports whether the table is for a question of this shape.
func (t *Table) Has(s Shape) bool { return t.shape == s.encode() }

// maxTableBytes is for a part of MaxPartBytes. A mean takes 20 bytes as a sum, and 26 with its bounds.
const maxTableBytes = MaxPartBytes * 4 / 3

// Packed is a Table as it travels and is kept. Every router gets it, so a group of under MinGroup has only its count.
type Packed struct {
	ID uint32
	// Complete is set if another pass could add nothing: no router, no count that doubts have refused, and no common string.
	Complete bool
	// Bytes = shape missed doubted-missed unseen flags groups {key sure doubted [totals lists]}
	Bytes []byte
}

// Tables concludes the total of a pass that has so many sure and doubted routers, for the questions that most of them have heard.
// Nothing can be added to it afterwards.
func (s *Sum) Tables(sure, doubted int) (tables []Packed) {
	for _, p := range s.parts {
		if missed := sure - p.heard[Sure]; len(tables) < MaxRunning && 0 <= missed && missed < p.heard[Sure] {
			tables = append(tables, p.table(missed, max(doubted-p.heard[Doubted], 0)))
		}
	}
	return tables
}

func (p *sumPart) table(missed, doubtedMissed int) Packed {
	var kept naming
	var sampled, passedOver, beaten, refused bool
	for by := range p.texts {
		chosen := p.texts[by].choose()
		kept[by], sampled, passedOver = chosen.named, sampled || chosen.sampled, passedOver || chosen.passedOver
	}
	p.fold(kept)
	var groups writer
	rows, unseen := 0, 0
	for _, key := range p.keys() {
		g := p.groups[key]
		sure, doubted := g[Sure].sum.Count(), g[Doubted].sum.Count()
		if beaten, refused = beaten || p.beaten(g), refused || !tally.CountOf(sure, doubted).Served; sure == 0 {
			unseen = max(unseen, int(doubted))
			continue
		}
		rows++
		groups.key(key, p.By)
		groups.uint(int(sure))
		if groups.uint(int(doubted)); p.shows(sure) {
			groups.blob(string(p.sums.AppendChange(nil, tally.Totals{}, p.sums.Round(g[Sure].sum, g[Doubted].sum))))
			groups.items(p.layout, g[Sure].lists)
		}
	}
	tooLarge, w := p.tooLarge || len(groups) > maxTableBytes, writer(p.encoded)
	w.uint(missed)
	w.uint(doubtedMissed)
	w.uint(unseen)
	if w.flags(tooLarge, sampled, beaten); tooLarge {
		return Packed{p.ID, true, w}
	}
	w.uint(rows)
	return Packed{p.ID, missed+doubtedMissed == 0 && !refused && !beaten && !passedOver, append(w, groups...)}
}

// shows reports whether a group of so many has figures.
func (l *layout) shows(routers uint32) bool { return int(routers) >= l.MinGroup && len(l.Columns) > 0 }

// beaten reports whether a doubted router's value would change one of a group's lists.
func (l *layout) beaten(g *sumGroup) bool {
	for i, k := range l.rankings {
		if slices.ContainsFunc(g[Doubted].lists[i], func(item Item) bool { return k.lacks(g[Sure].lists[i], item) }) {
			return true
		}
	}
	return false
}

// Unpack is safe on any bytes. It returns nil if they are malformed.
func (p Packed) Unpack() *Table {
	r := &reader{rest: string(p.Bytes)}
	l := new(Layouts).read(r)
	if l == nil {
		return nil
	}
	missed, doubtedMissed := float64(r.uint(math.MaxInt32)), float64(r.uint(math.MaxInt32))
	t := &Table{ID: l.ID, shape: l.encoded, Missed: tally.Number{Value: missed, Low: missed, High: missed + doubtedMissed, Served: true}}
	var beaten bool
	t.Unseen = float64(r.uint(math.MaxInt32))
	if r.flags(&t.TooLarge, &t.Sampled, &beaten); !t.TooLarge {
		for range r.uint(len(r.rest)) {
			t.Groups = append(t.Groups, r.tableGroup(l, !beaten && t.Missed.High == 0))
		}
	}
	if l.By == 0 && len(t.Groups) == 0 && !t.TooLarge {
		t.Groups = []Group{{Count: tally.CountOf(0, uint32(t.Unseen)), Columns: l.withheld(t.Unseen)}}
	}
	if r.bad {
		return nil
	}
	return t
}

func (r *reader) tableGroup(l *layout, exact bool) Group {
	key, sure, doubted := r.key(l.By), uint32(r.uint(math.MaxInt32)), uint32(r.uint(math.MaxInt32))
	g := Group{key, tally.CountOf(sure, doubted), l.withheld(float64(sure + doubted))}
	if l.shows(sure) {
		if totals, err := l.sums.ParseTotals(r.blob()); r.require(err == nil) {
			g.Columns = l.figures(totals, r.items(l), exact)
		}
	}
	return g
}

// Group is what is served for the routers that pass the filter and share a key.
type Group struct {
	Key     Key
	Count   tally.Number
	Columns []Figures
}

// Figures are those of one column in a group. Unless it is proven to have MinGroup values, there is at most a Count.
type Figures struct {
	tally.FieldFigures
	// Few is set if it is proven to have fewer.
	Few                   bool
	Min, Max, Bottom, Top []Item
	// Exact is set if the lists are proven for all covered routers.
	Exact bool
}

func (l *layout) least() float64 { return float64(max(l.MinGroup, 1)) }

// withheld is for a group of at most so many routers, of which only the count is known.
func (l *layout) withheld(most float64) []Figures {
	columns := make([]Figures, len(l.Columns))
	for i := range columns {
		columns[i].Few, columns[i].Count.Served = most < l.least(), most == 0
	}
	return columns
}

func (l *layout) figures(totals tally.Totals, lists [][]Item, exact bool) []Figures {
	list := func(column int, sign float64, named bool) []Item {
		if at := slices.IndexFunc(l.rankings, func(k ranking) bool { return k == ranking{column, k.size, sign, named} }); at >= 0 {
			return lists[at]
		}
		return nil
	}
	columns, fields := make([]Figures, len(l.Columns)), l.sums.Figures(totals).Fields
	for i := range columns {
		c, count := &columns[i], fields[columnName(i)].Count
		if c.Count, c.Few = count, count.Served && count.High < l.least(); count.Low >= l.least() {
			c.FieldFigures, c.Exact = fields[columnName(i)], exact
			c.Min, c.Max, c.Bottom, c.Top = list(i, -1, false), list(i, 1, false), list(i, -1, true), list(i, 1, true)
		}
	}
	return columns
}
