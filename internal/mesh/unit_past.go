package mesh

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
)

// Routers forget a revision once a later one has begun. So one word of each lineage says which units the earlier ones had:
//
//	units@PARENT=UNKNOWN,FIELD:UNIT:OTHER:DUE:FIRST,...
//
// PARENT is the number of the revision that it describes, FIELD and UNIT are checksums, and the rest is a unitPast.
// A revision that lacks the word, or is not the next after PARENT, tells nothing of those before it.
const (
	unitsPrefix = "units@"
	unitsFormat = unitsPrefix + "%d=%d"
	fieldFormat = "%x:%x:%d:%d:%d"
)

// unitPast is what a revision tells of a field's units before it. Each is the highest number of such a revision, or 0.
type unitPast struct {
	// unknown may have named any unit.
	unknown uint32
	// other named one that the field did not keep. It is at least 1 if the field has none, and had one in the mesh file.
	other uint32
	// due is other without those that were overtaken, and so in force only if their successor came late.
	due uint32
}

// fieldPast is one field's part of the word.
type fieldPast struct {
	// unit is a checksum, or 0.
	unit, other, due uint32
	// first is the earliest epoch in which the field can have had a unit. A revision that applies by then overtakes all of them.
	first int64
}

// hadOther notes a revision with another unit that may have been in force at any time.
func (p fieldPast) hadOther(number uint32) fieldPast {
	return fieldPast{unit: p.unit, other: max(p.other, number), due: max(p.due, number)}
}

// unitsPast has the fields that have or had a unit, by the checksums of their names.
type unitsPast struct {
	unknown uint32
	fields  map[uint32]fieldPast
}

// word describes the revision with a number.
func (p unitsPast) word(number uint32) string {
	parts := []string{fmt.Sprintf(unitsFormat, number, p.unknown)}
	for _, field := range slices.Sorted(maps.Keys(p.fields)) {
		f := p.fields[field]
		parts = append(parts, fmt.Sprintf(fieldFormat, field, f.unit, f.other, f.due, f.first))
	}
	return strings.Join(parts, ",")
}

// parseUnitsWord is the reverse of word.
func parseUnitsWord(word string) (p unitsPast, number uint32, ok bool) {
	parts := strings.Split(word, ",")
	if _, err := fmt.Sscanf(parts[0], unitsFormat, &number, &p.unknown); err != nil {
		return p, 0, false
	}
	p.fields = map[uint32]fieldPast{}
	for _, part := range parts[1:] {
		var field uint32
		var f fieldPast
		switch read, err := fmt.Sscanf(part, fieldFormat, &field, &f.unit, &f.other, &f.due, &f.first); {
		case read == 3: // it tells of none that was overtaken
			f.due = f.other
		case err != nil:
			return p, 0, false
		}
		p.fields[field] = f
	}
	return p, number, true
}

func checksum[T ~string](text T) uint32 { return crc32.ChecksumIEEE([]byte(text)) }

func (p unitsPast) of(field string) unitPast {
	f := p.fields[checksum(field)]
	return unitPast{p.unknown, f.other, f.due}
}

// namedUnits has the checksums of the fields that name a unit, and of their units.
func (q *Questions) namedUnits() map[uint32]uint32 {
	units := map[uint32]uint32{}
	for _, f := range q.Fields {
		if f.In() != "" {
			units[checksum(f.Name)] = checksum(f.In())
		}
	}
	return units
}

// unitsWord is for the lineage of a revision that follows r. A loser may have been in force on its side of a cut.
func (r *Revision) unitsWord(losers []*Revision) string {
	past := unitsPast{r.past.unknown, map[uint32]fieldPast{}}
	maps.Copy(past.fields, r.past.fields)
	for _, lost := range losers {
		for field, unit := range lost.Questions.namedUnits() {
			f := past.fields[field]
			if f.first = 0; unit != f.unit {
				f = f.hadOther(lost.Number)
			}
			past.fields[field] = f
		}
	}
	return past.word(r.Number)
}

// Following returns r as it is while some revision is in force. No later one can overtake the units of that.
func (r *Revision) Following(inForce *Revision) *Revision {
	next := *r
	next.past.fields = maps.Clone(r.past.fields)
	for field := range inForce.Questions.namedUnits() {
		if f, listed := next.past.fields[field]; listed {
			f.first = 0
			next.past.fields[field] = f
		}
	}
	return &next
}

func isUnitsWord(word string) bool { return strings.HasPrefix(word, unitsPrefix) }

// cutUnitsWord returns the word of a lineage that tells of units, and the other words.
func cutUnitsWord(lineage string) (word string, rest []string) {
	words := strings.Fields(lineage)
	if i := slices.IndexFunc(words, isUnitsWord); i >= 0 {
		word = words[i]
	}
	return word, slices.DeleteFunc(words, isUnitsWord)
}

// WithLostUnits adds to a lineage what LineageAfter cannot know: the fields that have a unit in the mesh file, and none in the parent.
func (f *File) WithLostUnits(lineage string) string {
	word, rest := cutUnitsWord(lineage)
	past, parent, ok := parseUnitsWord(word)
	if !ok {
		return lineage
	}
	past.hadUnitsOf(f.Revision)
	return joinUnitsWord(past.word(parent), rest)
}

// hadUnitsOf takes in the mesh file's questions.
func (p unitsPast) hadUnitsOf(file *Revision) {
	for field := range file.Questions.namedUnits() {
		f := p.fields[field]
		if f.first = 0; f.unit == 0 {
			f = f.hadOther(1)
		}
		p.fields[field] = f
	}
}

func joinUnitsWord(word string, rest []string) string {
	return strings.Join(slices.Insert(rest, 0, word), " ")
}

// WithSameUnits adds to the lineage of the revision with a number that the earlier ones of which it tells nothing changed no unit,
// and that those which were overtaken never came into force.
// That must have the units of the last of those, so that a change which this revision makes is seen.
func WithSameUnits(lineage string, number uint32) (string, error) {
	word, rest := cutUnitsWord(lineage)
	past, parent, _ := parseUnitsWord(word)
	if parent != number-1 {
		return "", fmt.Errorf("nothing here shows the units of revision %d, so --same-units could hide a change; "+
			"sign the next number, beside a node or from a draft that this release's `tidepool revision show` has printed", number-1)
	}
	for field, f := range past.fields {
		f.other = f.due
		past.fields[field] = f
	}
	past.unknown = 0
	return joinUnitsWord(past.word(parent), rest), nil
}

// onTimeFormat is the word by which a signer states that no router got a revision late or under stale clocks, up to some number.
const onTimeFormat = "on-time@%d"

// WithOnTime adds that word to the lineage of the revision with a number. It goes near the front, since a long lineage loses its end.
func WithOnTime(lineage string, number uint32) string {
	word, rest := cutUnitsWord(lineage)
	return joinUnitsWord(word, slices.Insert(rest, 0, fmt.Sprintf(onTimeFormat, number-1)))
}

// onTime is the highest number that such a word of r has.
func (r *Revision) onTime() (upTo uint32) {
	for word := range strings.FieldsSeq(LineageIn(r.Document)) {
		var number uint32
		if _, err := fmt.Sscanf(word, onTimeFormat, &number); err == nil {
			upTo = max(upTo, number)
		}
	}
	return upTo
}

// readPast takes the past of r's units from its document, and from the mesh file's questions.
func (r *Revision) readPast(file *Revision) {
	word, _ := cutUnitsWord(LineageIn(r.Document))
	before, parent, ok := parseUnitsWord(word)
	if !ok || parent != r.Number-1 {
		before = unitsPast{r.Number - 1, map[uint32]fieldPast{}}
	}
	r.past = before.followedBy(r)
	if file != nil { // or only the mesh's name is known
		r.past.hadUnitsOf(file)
	}
	for _, f := range r.Questions.Fields {
		if f.past = r.past.of(f.Name); f.past != (unitPast{}) {
			r.Questions.past = digestOf(fmt.Sprint(r.Questions.past, f.Name, f.past))
		}
	}
}

// TellsOfUnits reports whether r tells of those of the revision before it, if there is one.
func (r *Revision) TellsOfUnits() bool { return r.Number == 1 || r.past.unknown < r.Number-1 }

// MayHaveHadAnotherUnit reports whether the field has a unit that is not known to be its first.
func (f *Field) MayHaveHadAnotherUnit() bool { return f.In() != "" && f.past != (unitPast{}) }

// DoubtfulFirstUnits lists the fields to which r gives a unit that they lack in some questions, though it may not be their first.
func (r *Revision) DoubtfulFirstUnits(before *Questions) (names []string) {
	for _, f := range r.Questions.Fields {
		if was := before.Field(f.Name); was != nil && was.In() == "" && f.MayHaveHadAnotherUnit() {
			names = append(names, f.Name)
		}
	}
	return names
}

// Reading identifies questions and the way in which they read a record. Those of one Digest differ in it if their revisions tell of other units before them.
type Reading struct{ digest, past uint64 }

// Reading returns that of the questions.
func (q *Questions) Reading() Reading { return Reading{q.digest, q.past} }

// followedBy is the past of a revision whose parent p describes. It changes p's fields.
func (p unitsPast) followedBy(r *Revision) unitsPast {
	units := r.Questions.namedUnits()
	for field, unit := range units {
		if _, had := p.fields[field]; !had {
			f := fieldPast{unit: unit}
			if p.unknown == 0 {
				f.first = r.FromEpoch
			}
			p.fields[field] = f
		}
	}
	for field, f := range p.fields {
		if f.unit != 0 && f.unit != units[field] {
			f.other, f.due = r.Number-1, r.Number-1
		}
		if f.first != 0 && r.FromEpoch <= f.first {
			f.due, f.first = 0, r.FromEpoch
		}
		f.unit = units[field]
		p.fields[field] = f
	}
	return p
}
