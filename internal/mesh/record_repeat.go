package mesh

import (
	"slices"
	"time"
)

// repeatSlack is how long the disk keeps the date of a value without a max_age that is set again. That costs a
// feeder 48 writes a day at most, and after a crash a max_age that a revision brings overrates an age by no more.
const repeatSlack = time.Hour

// Repeats reports whether a record that has just been Written says nothing new beside the one before, under any of some revisions.
func (r Record) Repeats(before Record, now Moment, revisions ...*Revision) bool {
	expires := func(name string) bool {
		return slices.ContainsFunc(revisions, func(revision *Revision) bool {
			f := revision.Questions.Field(name)
			return f != nil && f.MaxAge > 0
		})
	}
	return slices.EqualFunc(r.entries, before.entries, func(e, old entry) bool {
		if e == old {
			return true
		}
		age, basis := old.age(now)
		recent := basis == exactAge && age < repeatSlack
		return recent && e.undated() == old.undated() && !expires(e.name)
	})
}

// Freshened returns r with the date that another record has for the same value, where that is surely later.
func (r Record) Freshened(other Record, now Moment) Record {
	return r.edited(func(e *entry) {
		i := slices.IndexFunc(other.entries, func(o entry) bool { return o.uptimeHasAge() && o.undated() == e.undated() })
		if i < 0 {
			return
		}
		age, _ := e.age(now)
		if otherAge, _ := other.entries[i].age(now); otherAge < age {
			*e = other.entries[i]
		}
	})
}

func (e *entry) undated() entry {
	bare := *e
	bare.setAt, bare.since, bare.saved, bare.basis = 0, 0, nil, exactAge
	return bare
}
