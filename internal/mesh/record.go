package mesh

import (
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"
	"time"

	"tidepool.example/tidepool"
)

// Record is what one router states about itself. It is immutable, and the zero Record has every field missing.
// It outlives revisions, so it may hold values that the questions in force do not allow; those count as missing.
type Record struct {
	entries []entry // by name
	// name is set only on the record that a router shares, and is no part of its JSON.
	name string
}

type entry struct {
	name  string
	value Value
	// unit is that of a number, as far as unitState says.
	unit      Unit
	unitState unitState
	setAt     int64 // Unix milliseconds; 0 if unknown
	// since is the uptime at which it was set, or at which saved was true. That is negative for an earlier process.
	since time.Duration
	// saved is what the disk holds beside the date.
	saved *savedAge
	// basis is what setAt rests on. Dated gives it.
	basis ageBasis
}

// NewRecord returns a record of the given values, with no times. It checks nothing.
func NewRecord(values map[string]Value) Record {
	entries := make([]entry, 0, len(values))
	for name, v := range values {
		entries = append(entries, entry{name: name, value: v})
	}
	return recordOf(entries)
}

func recordOf(entries []entry) Record {
	if len(entries) == 0 {
		return Record{}
	}
	sort.Slice(entries, func(i, j int) bool { return entries[i].name < entries[j].name })
	return Record{entries: entries}
}

func (r Record) find(name string) (int, bool) {
	return slices.BinarySearchFunc(r.entries, name, func(e entry, name string) int { return strings.Compare(e.name, name) })
}

// Name returns what the member has chosen to be listed as, or "".
func (r Record) Name() string { return r.name }

// Named returns r with a Name.
func (r Record) Named(name string) Record { return Record{r.entries, name} }

// Len returns the number of values.
func (r Record) Len() int { return len(r.entries) }

// Get returns a field's value.
func (r Record) Get(name string) (Value, bool) {
	i, ok := r.find(name)
	if !ok {
		return Value{}, false
	}
	return r.entries[i].value, true
}

// Has reports whether a field has a value.
func (r Record) Has(name string) bool {
	_, ok := r.find(name)
	return ok
}

// SetAt returns when a field's value was set, or the zero time if that is unknown.
func (r Record) SetAt(name string) time.Time {
	i, ok := r.find(name)
	if !ok || r.entries[i].setAt == 0 {
		return time.Time{}
	}
	return time.UnixMilli(r.entries[i].setAt).UTC()
}

// All yields the values in order of name.
func (r Record) All() iter.Seq2[string, Value] {
	return func(yield func(string, Value) bool) {
		for _, e := range r.entries {
			if !yield(e.name, e.value) {
				return
			}
		}
	}
}

// Equal reports whether two records have the same name and values, set at the same times.
func (r Record) Equal(other Record) bool {
	return r.name == other.name && slices.Equal(r.entries, other.entries)
}

// With returns r with one value set at the given time. One set at the zero time ages from the process's start: see Dated.
func (r Record) With(name string, v Value, at time.Time) Record {
	e := entry{name: name, value: v, setAt: unixMilli(at)}
	i, ok := r.find(name)
	rest := r.entries[i:]
	if ok {
		rest = rest[1:]
	}
	return Record{slices.Concat(r.entries[:i], []entry{e}, rest), r.name}
}

// FilledFrom returns r with those of other's values that it lacks.
func (r Record) FilledFrom(other Record) Record {
	lacking := slices.DeleteFunc(slices.Clone(other.entries), func(e entry) bool { return r.Has(e.name) })
	return recordOf(append(lacking, r.entries...)).Named(r.name)
}

// Without returns r with one field missing.
func (r Record) Without(name string) Record {
	i, ok := r.find(name)
	if !ok {
		return r
	}
	return Record{slices.Concat(r.entries[:i], r.entries[i+1:]), r.name}
}

func unixMilli(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

// Current returns the field's value, and whether it counts at the given time. At the zero time none is too old.
func (f *Field) Current(r Record, at time.Time) (Value, bool) {
	i, ok := r.find(f.Name)
	if !ok || f.otherUnit(&r.entries[i]) != "" || !f.Allows(r.entries[i].value) || f.mayHaveExpired(&r.entries[i], at) {
		return Value{}, false
	}
	return r.entries[i].value, true
}

func (f *Field) mayHaveExpired(e *entry, at time.Time) bool {
	if f.MaxAge == 0 || at.IsZero() {
		return false
	}
	// A date far in the future counts too, or a wrong clock would keep a value fresh for years.
	return e.basis > boundedAge || e.setAt != 0 && at.Sub(time.UnixMilli(e.setAt)).Abs() > f.MaxAge
}

// whyExpired explains mayHaveExpired.
func (f *Field) whyExpired(e *entry) string {
	date, limit := time.UnixMilli(e.setAt).UTC().Format(time.RFC3339), formatDuration(f.MaxAge)
	switch e.basis {
	case exactAge:
		return fmt.Sprintf("set at %s, which is more than its max_age of %s from now", date, limit)
	case acrossLeap:
		return fmt.Sprintf("mesh time has leapt and the router has been off, so it may have been set as early as %s, "+
			"which is more than its max_age of %s from now; set it again", date, limit)
	case sinceEarlierValue:
		return fmt.Sprintf("the router went off before its mesh had given the value a date, so it may have been set as early as %s, "+
			"which is more than its max_age of %s from now; set it again", date, limit)
	case boundedAge:
		return fmt.Sprintf("set at %s as far as its dates show, which is more than its max_age of %s from now", date, limit)
	default:
		return fmt.Sprintf("its age is unknown and may be over its max_age of %s: %s", limit, e.basis.objection())
	}
}

// Current returns r without the values that count as missing at the given time.
func (q *Questions) Current(r Record, at time.Time) Record {
	for _, lapse := range q.Lapses(r, at) {
		r = r.Without(lapse.Field)
	}
	return r
}

// Lapses explains each of r's values that counts as missing at the given time.
func (q *Questions) Lapses(r Record, at time.Time) []tidepool.Lapse {
	var lapses []tidepool.Lapse
	for _, e := range r.entries {
		lapse := tidepool.Lapse{Field: e.name}
		switch f := q.Field(e.name); {
		case f == nil:
			lapse.Why = "the questions in force do not have this field"
		case f.otherUnit(&e) != "":
			lapse.Why, lapse.Unit = f.whyOtherUnit(&e), string(f.otherUnit(&e))
		case !f.Allows(e.value):
			lapse.Why = "not allowed by the questions in force: " + f.objection(e.value).Error()
		case f.mayHaveExpired(&e, at):
			lapse.Why = f.whyExpired(&e)
		default:
			continue
		}
		lapses = append(lapses, lapse)
	}
	return lapses
}

// Expiry says which of the named fields must be set again, and how soon. It is empty if none has a max_age.
func (q *Questions) Expiry(named func(field string) bool) string {
	var limits []string
	for _, f := range q.Fields {
		if f.MaxAge > 0 && named(f.Name) {
			limits = append(limits, fmt.Sprintf("%s after %s", f.Name, formatDuration(f.MaxAge)))
		}
	}
	if len(limits) == 0 {
		return ""
	}
	return "A value past its max_age counts as missing until it is set again: " + strings.Join(limits, ", ") + "."
}

// Check says why the questions do not allow one of r's values, or returns nil.
func (q *Questions) Check(r Record) error {
	for name, v := range r.All() {
		f := q.Field(name)
		if f == nil {
			return unknown("field", name, q.fieldNames())
		}
		if err := f.Check(v); err != nil {
			return err
		}
	}
	return nil
}

// lookup finds a field by its name as a person types it, ignoring letter case and surrounding space.
func (q *Questions) lookup(name string) (*Field, error) {
	names := q.fieldNames()
	if f := q.Field(spelling(name, names)); f != nil {
		return f, nil
	}
	return nil, unknown("field", name, names)
}
