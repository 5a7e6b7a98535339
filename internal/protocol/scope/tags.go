package scope

import "encoding/binary"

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

// nextTag returns the tag after another, and the rest. It is past lastTag once the tags end, or are malformed.
func nextTag(gaps []byte, after uint32) (tag uint32, rest []byte) {
	gap, read := binary.Uvarint(gaps)
	if gap == 0 || gap > lastTag {
		return lastTag + 1, nil
	}
	return after + uint32(gap), gaps[read:]
}

// With is the union of two sets.
func (t Tags) With(other Tags) Tags {
	own, owns := nextTag([]byte(t), 0)
	their, theirs := nextTag([]byte(other), 0)
	gaps := make([]byte, 0, 3*KeptTags)
	for last, kept := uint32(0), 0; kept < KeptTags && min(own, their) <= lastTag; kept++ {
		tag := min(own, their)
		if gaps, last = binary.AppendUvarint(gaps, uint64(tag-last)), tag; own == tag {
			own, owns = nextTag(owns, own)
		}
		if their == tag {
			their, theirs = nextTag(theirs, their)
		}
	}
	return Tags(gaps)
}

// Hearsay bounds the number of routers in a mesh that has never been counted. Most is under twice Fewest, so a side that has them all holds over half.
type Hearsay struct {
	Fewest uint32 `json:"fewest"`
	Most   uint32 `json:"most"`
}

// Exactly is the hearsay of a number that is known.
func Exactly(routers uint32) Hearsay { return Hearsay{routers, routers} }

// Or is the greater of two.
func (h Hearsay) Or(other Hearsay) Hearsay {
	return Hearsay{max(h.Fewest, other.Fewest), max(h.Most, other.Most)}
}

// Expectation is all that a side which has never been counted can go by.
type Expectation struct {
	// Routers is what the founder has stated or any member has heard of. Met is how many this one surely has heard of.
	Routers Hearsay
	Met     uint32
}

// For is the memory with which such a side goes into the pass for an epoch, or none if it has all that it can expect.
// One that holds over half is short of those that it has met, as after a crash, if they would make a fall. A few may only have been set up anew.
func (e Expectation) For(count, joining uint32, epoch int64) Memory {
	switch there := uint64(count) + uint64(joining); {
	case 2*there <= uint64(e.Routers.Most):
		return Heard(e.Routers, epoch)
	case there+fallRouters <= uint64(e.Met) && !underHalf(count, e.Met):
		met := plain(Size{e.Met, epoch - 2})
		met.Heard = true
		return Memory{Epoch: epoch - 1, Most: met.Size, Books: books{Sizes: []kept{met}}.bytes(), Usual: e.Met, Since: epoch, Guessed: true}
	}
	return Memory{}
}

// Routers is exact while the set holds all of its tags.
func (t Tags) Routers() Hearsay {
	tag, rest := uint32(0), []byte(t)
	for kept := range uint32(KeptTags) {
		if tag, rest = nextTag(rest, tag); tag > lastTag {
			return Exactly(kept)
		}
	}
	share := float64(tag) / lastTag
	return Hearsay{max(Routers(fewestPerShare/share), KeptTags), Routers(mostPerShare / share)}
}
