package rider

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/tally"
)

// Reply is what a router that passes a question's filter says to it.
type Reply struct {
	Key Key
	// Values has those that the router has, by column.
	Values map[int]float64
	// Name and Tag travel only with a value for a top or bottom list. The tag is random, and new in each pass.
	Name string
	Tag  uint32
}

// Entry encodes a reply, which is nil if the router does not pass the filter. The entries for several questions are joined end to end.
// A shape that breaks the limits has none.
func (s Shape) Entry(reply *Reply) string {
	l, err := newLayout(s)
	if err != nil {
		return ""
	}
	w := writer(l.encoded)
	if reply == nil {
		w.flags()
		return string(w)
	}
	values, named := map[string]mesh.Value{}, false
	for column, x := range reply.Values {
		values[columnName(column)] = mesh.Number(x)
		named = named || slices.ContainsFunc(l.rankings, func(k ranking) bool { return k.named && k.column == column })
	}
	w.flags(true, named)
	w.key(reply.Key, s.By)
	if w.blob(string(l.sums.Entry(mesh.NewRecord(values), time.Time{}))); named {
		w.uint32(reply.Tag)
		w.blob(reply.Name)
	}
	return string(w)
}

// AddEntry adds one router. It has missed each question that it has no entry for.
func (v *Vector) AddEntry(entries string) {
	v.AddSums(entries)
	v.AddItems(entries)
}

// AddSums is the part of AddEntry that a half can take back.
func (v *Vector) AddSums(entries string) {
	if v.records++; entries != "" {
		v.readParts(&reader{rest: entries}, (*part).addSums)
	}
}

// AddItems is the rest: it puts the router's values in the lists.
func (v *Vector) AddItems(entries string) {
	if entries != "" {
		v.readParts(&reader{rest: entries}, (*part).addItems)
	}
}

// reply reads a router's values, and its item without one. The values are nil unless it passes the filter.
func (r *reader) reply(l *layout) (own Item, values tally.Entry) {
	var passes, named bool
	if r.flags(&passes, &named); !passes {
		return own, nil
	}
	if own.origin, values = r.key(l.By), r.blob(); named {
		own.tag, own.Name = r.uint32(), r.text(r.blob())
	}
	if !r.require(l.sums.CheckEntry(values) == nil && !values.Joining()) {
		return own, nil
	}
	return own, values
}

// entry is reply, with the values in a vector.
func (r *reader) entry(l *layout) (own Item, one *tally.Vector) {
	own, values := r.reply(l)
	if values != nil {
		one = l.sums.NewVector()
		one.AddEntry(values)
	}
	return own, one
}

func (p *part) addSums(r *reader) {
	p.records++
	p.answered++
	if own, one := r.entry(p.layout); one != nil {
		p.row(own.origin).sums.AddVector(one)
	}
}

func (p *part) addItems(r *reader) {
	if own, one := r.entry(p.layout); one != nil {
		p.itemsOf(own, one.Estimates(), p.rank)
	}
}

// itemsOf passes on a router's item for each ranking that it has a value for.
func (l *layout) itemsOf(own Item, values []tally.Estimate, take func(ranking int, item Item)) {
	for i, k := range l.rankings {
		item := Item{origin: own.origin}
		if k.named {
			item = own
		}
		if item.Value = values[k.column].Value; values[k.column].Weight > 0 {
			take(i, item)
		}
	}
}
