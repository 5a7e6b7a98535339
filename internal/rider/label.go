package rider

import (
	"cmp"
	"hash/crc32"
	"math"
	"sort"
	"strings"
)

// maxText is the longest string of an open category.
const maxText = 256

// Label is a router's value for one `by`. The zero Label is that of a router without one.
type Label struct {
	// Text is an open category's string. If it is empty, Place is that of a listed value from 1, or Other.
	Text  string
	Place int
}

// Other is the Place of the strings that have no group of their own.
const Other = -1

// Key names a group.
type Key [MaxBy]Label

func (k Key) compare(o Key) int {
	for i := range k {
		if c := cmp.Or(cmp.Compare(k[i].Place, o[i].Place), strings.Compare(k[i].Text, o[i].Text)); c != 0 {
			return c
		}
	}
	return 0
}

func (w *writer) key(k Key, by int) {
	for _, l := range k[:by] {
		if l.Text == "" {
			w.uint(2 * (l.Place - Other))
		} else {
			w.uint(2*len(l.Text) - 1)
			*w = append(*w, l.Text...)
		}
	}
}

func (r *reader) key(by int) (k Key) {
	for i := range by {
		if code := r.uint(math.MaxInt32); code%2 == 0 {
			k[i].Place = code/2 + Other
		} else if r.require(code < 2*maxText) {
			k[i].Text = r.text(r.take(code/2 + 1))
		}
	}
	return k
}

// naming holds the strings that keep their groups, for each `by`.
type naming [MaxBy]map[string]bool

func (n naming) fold(k Key) Key {
	for i, l := range k {
		if l.Text != "" && !n[i][l.Text] {
			k[i] = Label{Place: Other}
		}
	}
	return k
}

// Of over maxCarried strings, a half has the heaviest and the MaxNamed with the lowest hashes. The rest travel as Other, and the
// giver keeps them with a debt under Other. So no string's total changes, and one that turns out to be common is mixed after all.
const (
	maxCarried   = 128
	carriedHeavy = maxCarried - MaxNamed
)

type weighed struct {
	text   string
	weight float64
}

// textsOf lists the strings of one `by`, the heaviest first.
func textsOf(rows []*row, by int) (texts []weighed) {
	places := map[string]int{}
	for _, r := range rows {
		text := r.key[by].Text
		if text == "" {
			continue
		}
		if _, seen := places[text]; !seen {
			places[text], texts = len(texts), append(texts, weighed{text: text})
		}
		texts[places[text]].weight += r.sums.Weight()
	}
	sort.SliceStable(texts, func(i, j int) bool { return texts[i].weight > texts[j].weight })
	return texts
}

// sampleOf is a few strings that every mixer carries if it has them, however rare they are.
func sampleOf(texts []weighed) map[string]bool {
	order, sample := make([]uint64, len(texts)), map[string]bool{}
	for i, t := range texts {
		order[i] = uint64(crc32.ChecksumIEEE([]byte(t.text)))<<32 | uint64(i)
	}
	sort.Slice(order, func(i, j int) bool { return order[i] < order[j] }) //nolint:modernize // slices.Sort would add 12 KB on MIPS
	for _, o := range order[:MaxNamed] {
		sample[texts[uint32(o)].text] = true
	}
	return sample
}

// carried chooses the strings of a half.
func carried(rows []*row) (n naming) {
	for by := range n {
		texts := textsOf(rows, by)
		if n[by] = map[string]bool{}; len(texts) > maxCarried {
			n[by], texts = sampleOf(texts), texts[:carriedHeavy]
		}
		for _, t := range texts {
			n[by][t.text] = true
		}
	}
	return n
}

// commonest chooses the strings of a candidate, among those that all mixers carry. sampled is set if that has passed over some.
func commonest(rows []*row, token float64) (n naming, sampled bool) {
	for by := range n {
		texts, least := textsOf(rows, by), math.Inf(-1)
		var sample map[string]bool
		if len(texts) > maxCarried {
			sample, least = sampleOf(texts), 2*texts[carriedHeavy].weight
		}
		sort.Slice(texts, func(i, j int) bool {
			a, b := math.Round(texts[i].weight/token), math.Round(texts[j].weight/token)
			return a > b || a == b && texts[i].text < texts[j].text
		})
		n[by] = map[string]bool{}
		for _, t := range texts {
			switch {
			case len(n[by]) == MaxNamed || t.weight < token/2:
			case t.weight > least || sample[t.text]:
				n[by][t.text] = true
			default:
				sampled = true
			}
		}
	}
	return n, sampled
}
