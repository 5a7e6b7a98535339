package scope

import (
	"encoding/binary"
	"slices"
)

const (
	// KeptTags is how many Tags holds.
	KeptTags = 256
	// If those reach up to a share s of all tags, there are between fewestPerShare/s and mostPerShare/s routers. Each end is wrong once in a million times.
	fewestPerShare, mostPerShare = 187, 340
)

// Tags stands for a set of routers by the least of their tags, as the gaps between them. A union is the same in any order, and however often it is taken.
type Tags string

// TagsOf is the set of one router.
func TagsOf(tag uint32) Tags { return Tags(binary.AppendUvarint(nil, uint64(tag))) }

// list reads as far as the tags are well formed.
func (t Tags) list() (tags []uint32) {
	for rest, last := []byte(t), uint64(0); len(tags) < KeptTags; {
		gap, read := binary.Uvarint(rest)
		if gap == 0 || gap > lastTag-last {
			break
		}
		rest, last = rest[read:], last+gap
		tags = append(tags, uint32(last))
	}
	return tags
}

// With is the union of two sets.
func (t Tags) With(other Tags) Tags {
	tags := slices.Concat(t.list(), other.list())
	slices.Sort(tags)
	tags = slices.Compact(tags)
	var gaps []byte
	var last uint32
	for _, tag := range tags[:min(len(tags), KeptTags)] {
		gaps, last = binary.AppendUvarint(gaps, uint64(tag-last)), tag
	}
	return Tags(gaps)
}

// Hearsay bounds the number of routers in a mesh that has never been counted. Most is under twice Fewest, so a side that has them all holds over half.
type Hearsay struct{ Fewest, Most uint32 }

// Exactly is the hearsay of a number that is known.
func Exactly(routers uint32) Hearsay { return Hearsay{routers, routers} }

// Or is the greater of two.
func (h Hearsay) Or(other Hearsay) Hearsay {
	return Hearsay{max(h.Fewest, other.Fewest), max(h.Most, other.Most)}
}

// Routers is exact while the set holds all of its tags.
func (t Tags) Routers() Hearsay {
	tags := t.list()
	if len(tags) < KeptTags {
		return Exactly(uint32(len(tags)))
	}
	share := float64(tags[KeptTags-1]) / lastTag
	return Hearsay{max(Routers(fewestPerShare/share), KeptTags), Routers(mostPerShare / share)}
}
