package rider

import (
	"cmp"
	"hash/crc32"
	"maps"
	"math"
	"slices"
)

// Of over maxCarried strings, a sum keeps the MaxNamed with the lowest hashes, and the heaviest. The rest go under Other for good.
// So only a string that no half has dropped can have a row. One that turns out to be common all the same is pinned for the next pass.

// mostPinned leaves room among those carried for strings that are heavy without a pin.
const mostPinned = 2 * MaxNamed

// census counts the strings of one `by` that keep their groups.
type census struct {
	texts map[string]text
	// lost is the most sure routers that any one string has under Other. It is 0 only if no string has been dropped.
	lost int
}

type text struct {
	// routers are the sure ones.
	routers int
	// partial is set if it may have more under Other.
	partial, pinned bool
}

func (c *census) count(s string, certainty Certainty) {
	if t := c.texts[s]; s != "" {
		if certainty == Sure {
			t.routers++
		}
		c.texts[s] = t
	}
}

func (c *census) pin(earlier *census) {
	if earlier.lost == 0 {
		return
	}
	all := earlier.heaviest()
	for _, s := range all[:min(len(all), mostPinned)] {
		c.texts[s] = text{pinned: true}
	}
}

func (c *census) merge(other *census) {
	for s, t := range c.texts {
		if _, has := other.texts[s]; !has && other.lost > 0 {
			t.partial = true
			c.texts[s] = t
		}
	}
	for s, theirs := range other.texts {
		t, has := c.texts[s]
		c.texts[s] = text{t.routers + theirs.routers, t.partial || theirs.partial || !has && c.lost > 0, t.pinned || theirs.pinned}
	}
	c.lost += other.lost
}

func (c *census) sorted(compare func(a, b string) int) []string {
	return slices.SortedFunc(maps.Keys(c.texts), func(a, b string) int { return cmp.Or(compare(a, b), cmp.Compare(a, b)) })
}

func (c *census) heaviest() []string {
	return c.sorted(func(a, b string) int { return c.texts[b].routers - c.texts[a].routers })
}

// sample has the strings with the lowest hashes. They have them in every part too, so none has dropped them.
func (c *census) sample() map[string]bool {
	all := c.sorted(func(a, b string) int {
		return cmp.Compare(crc32.ChecksumIEEE([]byte(a)), crc32.ChecksumIEEE([]byte(b)))
	})
	sample := map[string]bool{}
	for _, s := range all[:min(len(all), MaxNamed)] {
		sample[s] = true
	}
	return sample
}

// trim drops the strings that a half has no room for, and returns the rest.
func (c *census) trim() (kept map[string]bool) {
	kept, all, dropped := c.sample(), c.heaviest(), 0
	for _, s := range all {
		if c.texts[s].pinned && len(kept) < maxCarried {
			kept[s] = true
		}
	}
	for _, s := range all {
		if len(kept) < maxCarried {
			kept[s] = true
		} else if !kept[s] {
			dropped = max(dropped, c.texts[s].routers, 1)
			delete(c.texts, s)
		}
	}
	c.lost += dropped
	return kept
}

// choice is the strings that get rows.
type choice struct {
	named map[string]bool
	// sampled is set if another may be commoner than one of them, and passedOver if one is known to be.
	sampled, passedOver bool
}

func (c *census) choose() choice {
	chosen, sample, rarest, heaviestLeft := choice{named: map[string]bool{}}, c.sample(), 0, 0
	for _, s := range c.heaviest() {
		switch t := c.texts[s]; {
		case t.routers == 0:
		case len(chosen.named) < MaxNamed && (!t.partial || sample[s]):
			if chosen.named[s] = true; len(chosen.named) == MaxNamed {
				rarest = t.routers
			}
		case t.partial:
			heaviestLeft = max(heaviestLeft, t.routers)
		}
	}
	chosen.sampled, chosen.passedOver = heaviestLeft+c.lost > rarest, heaviestLeft > rarest
	return chosen
}

// spelling lists the strings of each `by` as a census travels. The keys that follow give their places instead, since many groups may share one.
type spelling [MaxBy][]string

func (all *spelling) shorten(k Key) Key {
	for by, l := range k {
		if l.Text != "" {
			place, _ := slices.BinarySearch(all[by], l.Text)
			k[by] = Label{Place: 1 + place}
		}
	}
	return k
}

// lengthen is the reverse of shorten. A `by` has either strings or listed values.
func (all *spelling) lengthen(k Key) Key {
	for by, l := range k {
		if 0 < l.Place && l.Place <= len(all[by]) {
			k[by] = Label{Text: all[by][l.Place-1]}
		}
	}
	return k
}

func (w *writer) census(c *census) (spelled []string) {
	spelled = slices.Sorted(maps.Keys(c.texts))
	w.uint(c.lost)
	w.uint(len(spelled))
	for _, s := range spelled {
		t := c.texts[s]
		w.blob(s)
		w.uint(t.routers)
		w.flags(t.partial, t.pinned)
	}
	return spelled
}

func (r *reader) census(c *census) (spelled []string) {
	c.lost = r.uint(math.MaxInt32)
	for range r.uint(maxCarried) {
		s, t := r.text(r.blob()), text{routers: r.uint(math.MaxInt32)}
		r.flags(&t.partial, &t.pinned)
		c.texts[s], spelled = t, append(spelled, s)
	}
	return spelled
}
