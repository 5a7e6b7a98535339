package scope

import (
	"encoding/binary"
	"slices"
)

// Roll is what a roll call has found so far. It goes by tags of processes, which a router knows of its links without their help.
type Roll struct {
	// Began is mesh time in milliseconds, and tells the calls apart.
	Began int64 `wire:"varint"`
	// Answered have taken part. Awaited are links of theirs that have not.
	Answered, Awaited Tags
	// Sought are the addresses of the caller's silent contacts, less those to which some router has a working link. It serves on a side of any size.
	Sought Tags `wire:"added"`
}

// With is what two accounts of one call show together.
func (r Roll) With(other Roll) Roll {
	r.Answered, r.Sought = r.Answered.With(other.Answered), r.Sought.Without(r.Sought.Without(other.Sought))
	r.Awaited = r.Awaited.With(other.Awaited).Without(r.Answered)
	// Beyond KeptTags in all a call cannot be complete, and must still fit a packet.
	if room := KeptTags - r.Answered.Count(); r.Awaited.Count() > max(room, 1) {
		r.Awaited = r.Awaited.filtered(func(uint32) bool { room--; return room >= 0 })
	}
	return r
}

// Present is how many routers have answered, or have a working link to one that has. Those of release b1624841 never answer.
func (r Roll) Present() uint32 { return r.Answered.With(r.Awaited).Routers().Fewest }

// Complete reports whether those are all that have any way to the caller.
func (r Roll) Complete() bool {
	return r.Answered != "" && r.Awaited == "" && r.Answered.Count() < KeptTags
}

func (t Tags) all(yield func(tag uint32) bool) {
	for tag, rest := nextTag([]byte(t), 0); tag <= lastTag && yield(tag); {
		tag, rest = nextTag(rest, tag)
	}
}

// Count is how many tags the set holds.
func (t Tags) Count() (tags int) {
	for range t.all {
		tags++
	}
	return tags
}

// AllOf is the set of some tags, however many.
func AllOf(tags []uint32) Tags {
	var gaps []byte
	last := uint32(0)
	for _, tag := range slices.Compact(slices.Sorted(slices.Values(tags))) {
		gaps, last = binary.AppendUvarint(gaps, uint64(tag-last)), tag
	}
	return Tags(gaps)
}

func (t Tags) filtered(keep func(tag uint32) bool) Tags {
	return AllOf(slices.DeleteFunc(slices.Collect(t.all), func(tag uint32) bool { return !keep(tag) }))
}

// Without is the difference of two sets.
func (t Tags) Without(other Tags) Tags {
	their, rest := nextTag([]byte(other), 0)
	return t.filtered(func(tag uint32) bool {
		for their < tag {
			their, rest = nextTag(rest, their)
		}
		return their != tag
	})
}
