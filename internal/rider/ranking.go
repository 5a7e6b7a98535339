package rider

import (
	"cmp"
	"slices"
	"strings"
)

// Extremes are not halved: a half carries the whole list, and merging lists is idempotent.

// ranking is one list of a group: the size greatest of a column's values times sign.
type ranking struct {
	column, size int
	sign         float64
	// named is unset for a minimum or maximum, which is a bare value.
	named bool
}

func (c Column) rankings(column int) []ranking {
	one := map[bool]int{true: 1}
	all := []ranking{{column, one[c.Min], -1, false}, {column, one[c.Max], 1, false}, {column, c.Bottom, -1, true}, {column, c.Top, 1, true}}
	return slices.DeleteFunc(all, func(k ranking) bool { return k.size == 0 })
}

// Item is one router's value in a list.
type Item struct {
	Value float64
	Name  string
	// tag tells routers with equal values apart.
	tag uint32
	// origin is the router's own group, also while the item travels under Other.
	origin Key
}

// compare puts the more extreme first, and of equal values those with names.
func (k ranking) compare(a, b Item) int {
	return cmp.Or(cmp.Compare(k.sign*b.Value, k.sign*a.Value), cmp.Compare(min(len(b.Name), 1), min(len(a.Name), 1)),
		strings.Compare(a.Name, b.Name), cmp.Compare(a.tag, b.tag))
}

func (k ranking) with(list []Item, item Item) []Item {
	place, found := slices.BinarySearchFunc(list, item, k.compare)
	if found || place >= k.size {
		return list
	}
	return slices.Insert(list[:min(len(list), k.size-1)], place, item)
}

// lacks reports whether a list's values would change with an item.
func (k ranking) lacks(list []Item, item Item) bool {
	_, found := slices.BinarySearchFunc(list, item, k.compare)
	return !found && (len(list) < k.size || k.sign*item.Value > k.sign*list[len(list)-1].Value)
}

// lists writes a row's. Only a half has the origins.
func (w *writer) lists(l *layout, r *row, origins bool) {
	for i, k := range l.rankings {
		w.uint(len(r.lists[i]))
		for _, item := range r.lists[i] {
			moved := origins && item.origin != r.key
			w.exact(item.Value)
			if w.flags(moved); moved {
				w.key(item.origin, l.By)
			}
			if k.named {
				w.uint32(item.tag)
				w.blob(item.Name)
			}
		}
	}
}

// lists passes on each item of a group, with the place of its ranking.
func (r *reader) lists(l *layout, group Key, take func(ranking int, item Item)) {
	for i, k := range l.rankings {
		for range r.uint(k.size) {
			item, moved := Item{Value: r.exact(), origin: group}, false
			if r.flags(&moved); moved {
				item.origin = r.key(l.By)
			}
			if k.named {
				item.tag, item.Name = r.uint32(), r.text(r.blob())
			}
			take(i, item)
		}
	}
}

// items writes a group's lists, without origins.
func (w *writer) items(l *layout, lists [][]Item) { w.lists(l, &row{lists: lists}, false) }

func (r *reader) items(l *layout) [][]Item {
	lists := make([][]Item, len(l.rankings))
	r.lists(l, Key{}, func(i int, item Item) { lists[i] = l.rankings[i].with(lists[i], item) })
	return lists
}
