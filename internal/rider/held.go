package rider

import "slices"

// A sum loses a router again when the lines of its failed mixer are cancelled, and a list does not. So no residual can show
// that an item belongs in a list. The mixer whose balance has that router's record must say so.

// Items is a set of the items in a candidate's lists, with a bit for each in the order in which they travel.
type Items string

// NoItems has only the bit before the first item's. That tells it from the empty string of a mixer of b1624841, which marks none.
const NoItems Items = "\x01"

func (s Items) has(item int) bool { return item/8 < len(s) && s[item/8]>>(item%8)&1 != 0 }

func only(item int) Items { return Items(append(make([]byte, item/8), 1<<(item%8))) }

// With is the union.
func (s Items) With(o Items) Items {
	if len(s) < len(o) {
		s, o = o, s
	}
	union := []byte(s)
	for i := range len(o) {
		union[i] |= o[i]
	}
	return Items(union)
}

// list is one of a claim's, with the place of its first item among those of the candidate.
type list struct {
	items []Item
	first int
}

// number gives all lists their places.
func number(claims []*Claim) {
	items := 1
	for _, c := range claims {
		for _, g := range c.groups {
			for i := range g.lists {
				g.lists[i].first, items = items, items+len(g.lists[i].items)
			}
		}
	}
}

// Lists reports whether the claim asks for any minimum, maximum or list.
func (c *Claim) Lists() bool { return len(c.rankings) > 0 }

// Held returns the claim's items that are of the one record in a vector.
func (c *Claim) Held(record *Vector) (held Items) {
	p, _ := record.part(c.layout)
	for _, r := range p.rows {
		at, claimed := slices.BinarySearchFunc(c.groups, c.named.fold(r.key), func(g group, key Key) int { return g.key.compare(key) })
		if !claimed {
			continue
		}
		for i, l := range c.groups[at].lists {
			for _, item := range r.lists[i] {
				if place, listed := slices.BinarySearchFunc(l.items, item, c.rankings[i].compare); listed {
					held = held.With(only(l.first + place))
				}
			}
		}
	}
	return held
}

// Unheld returns the claim's other items.
func (c *Claim) Unheld(held Items) (unheld Items) {
	for _, g := range c.groups {
		for _, l := range g.lists {
			for place := range l.items {
				if !held.has(l.first + place) {
					unheld = unheld.With(only(l.first + place))
				}
			}
		}
	}
	return unheld
}

// Finding puts a bound on the claim, and strikes the items that nobody held. Those may have pushed others out, so the lists count as beaten.
func (c *Claim) Finding(b Bound, unheld Items) Finding {
	struck := *c
	struck.groups = slices.Clone(c.groups)
	for at, g := range c.groups {
		struck.groups[at].lists = make([]list, len(g.lists))
		for i, l := range g.lists {
			kept := &struck.groups[at].lists[i]
			for place, item := range l.items {
				if unheld.has(l.first + place) {
					b.Beaten = true
				} else {
					kept.items = append(kept.items, item)
				}
			}
		}
	}
	return Finding{&struck, b}
}
