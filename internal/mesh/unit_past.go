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
//	units@PARENT=UNKNOWN,FIELD:UNIT:OTHER,...
//
// PARENT is the number of the revision that it describes, FIELD and UNIT are checksums, and the rest is a unitPast.
// A revision that lacks the word, or is not the next after PARENT, tells nothing of those before it.
const (
	unitsPrefix = "units@"
	unitsFormat = unitsPrefix + "%d=%d"
	fieldFormat = "%x:%x:%d"
)

// unitPast is what a revision tells of a field's units before it. Each is the highest number of such a revision, or 0.
type unitPast struct {
	// unknown may have named any unit.
	unknown uint32
	// other named one that the field did not keep. It is at least 1 if the field has none, and had one in the mesh file.
	other uint32
}

// unitsPast is a unitPast for every field, by the checksum of its name.
type unitsPast struct {
	unknown uint32
	other   map[uint32]uint32
}

func checksum[T ~string](text T) uint32 { return crc32.ChecksumIEEE([]byte(text)) }

func (p unitsPast) of(field string) unitPast { return unitPast{p.unknown, p.other[checksum(field)]} }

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
	units, other := r.Questions.namedUnits(), map[uint32]uint32{}
	for field := range units {
		other[field] = 0
	}
	maps.Copy(other, r.past.other)
	for _, lost := range losers {
		for field, unit := range lost.Questions.namedUnits() {
			if unit != units[field] {
				other[field] = max(other[field], lost.Number)
			}
		}
	}
	parts := []string{fmt.Sprintf(unitsFormat, r.Number, r.past.unknown)}
	for _, field := range slices.Sorted(maps.Keys(other)) {
		parts = append(parts, fmt.Sprintf(fieldFormat, field, units[field], other[field]))
	}
	return strings.Join(parts, ",")
}

func isUnitsWord(word string) bool { return strings.HasPrefix(word, unitsPrefix) }

// cutUnitsWord returns the word of a lineage that tells of units, split at its commas, and the other words.
func cutUnitsWord(lineage string) (parts, rest []string) {
	words, word := strings.Fields(lineage), ""
	if i := slices.IndexFunc(words, isUnitsWord); i >= 0 {
		word = words[i]
	}
	return strings.Split(word, ","), slices.DeleteFunc(words, isUnitsWord)
}

// LineageAfter stands in for a router of an earlier release, which gives no lineage for the successor of its newest revision.
// The others are those that it holds beside that: the one in force, and the losers.
func LineageAfter(newest *Revision, others []*Revision) string {
	_, earlier := cutUnitsWord(LineageIn(newest.Document))
	return strings.Join(slices.Insert(earlier, 0, newest.unitsWord(others)), " ")
}

// WithLostUnits adds to a lineage what LineageAfter cannot know: the fields that have a unit in the mesh file, and none in the parent.
func (f *File) WithLostUnits(lineage string) string {
	parts, rest := cutUnitsWord(lineage)
	for _, field := range slices.Sorted(maps.Keys(f.Revision.Questions.namedUnits())) {
		listed := func(part string) bool { return strings.HasPrefix(part, fmt.Sprintf("%x:", field)) }
		if parts[0] != "" && !slices.ContainsFunc(parts, listed) {
			parts = append(parts, fmt.Sprintf(fieldFormat, field, 0, 1))
		}
	}
	return joinUnitsWord(parts, rest)
}

func joinUnitsWord(parts, rest []string) string {
	return strings.Join(slices.Insert(rest, 0, strings.Join(parts, ",")), " ")
}

// WithSameUnits adds to the lineage of the revision with a number that the earlier ones of which it tells nothing changed no unit.
// That must have the units of the last of those, so that a change which this revision makes is seen.
func WithSameUnits(lineage string, number uint32) (string, error) {
	parts, rest := cutUnitsWord(lineage)
	if number > 1 && !strings.HasPrefix(parts[0], fmt.Sprintf("%s%d=", unitsPrefix, number-1)) {
		return "", fmt.Errorf("nothing here shows the units of revision %d, so --same-units could hide a change; "+
			"sign the next number, beside a node or from a draft that this release's `tidepool revision show` has printed", number-1)
	}
	parts[0] = fmt.Sprintf(unitsFormat, number-1, 0)
	return joinUnitsWord(parts, rest), nil
}

// onTimeFormat is the word by which a signer states that no router got a revision late, up to some number.
const onTimeFormat = "on-time@%d"

// WithOnTime adds that word to the lineage of the revision with a number. It goes near the front, since a long lineage loses its end.
func WithOnTime(lineage string, number uint32) string {
	parts, rest := cutUnitsWord(lineage)
	return joinUnitsWord(parts, slices.Insert(rest, 0, fmt.Sprintf(onTimeFormat, number-1)))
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
	var complete bool
	if r.past, complete = r.toldPast(); !complete {
		r.past = unitsPast{r.Number - 1, map[uint32]uint32{}}
	}
	if file != nil { // or only the mesh's name is known
		units := r.Questions.namedUnits()
		for field := range file.Questions.namedUnits() {
			if units[field] == 0 {
				r.past.other[field] = max(r.past.other[field], 1)
			}
		}
	}
	for _, f := range r.Questions.Fields {
		if f.past = r.past.of(f.Name); f.past != (unitPast{}) {
			r.Questions.past = digestOf(fmt.Sprint(r.Questions.past, f.Name, f.past))
		}
	}
}

// TellsOfUnits reports whether r tells of those of the revision before it, if there is one.
func (r *Revision) TellsOfUnits() bool { return r.Number == 1 || r.past.unknown < r.Number-1 }

// DoubtfulFirstUnits lists the fields to which r gives a unit that they lack in some questions, though it may not be their first.
func (r *Revision) DoubtfulFirstUnits(before *Questions) (names []string) {
	for _, f := range r.Questions.Fields {
		if was := before.Field(f.Name); was != nil && was.In() == "" && f.In() != "" && f.past != (unitPast{}) {
			names = append(names, f.Name)
		}
	}
	return names
}

// Reading identifies questions and the way in which they read a record. Those of one Digest differ in it if their revisions tell of other units before them.
type Reading struct{ digest, past uint64 }

// Reading returns that of the questions.
func (q *Questions) Reading() Reading { return Reading{q.digest, q.past} }

func (r *Revision) toldPast() (past unitsPast, complete bool) {
	parts, _ := cutUnitsWord(LineageIn(r.Document))
	var parent uint32
	if _, err := fmt.Sscanf(parts[0], unitsFormat, &parent, &past.unknown); err != nil || parent != r.Number-1 {
		return past, false
	}
	units := r.Questions.namedUnits()
	past.other = map[uint32]uint32{}
	for _, part := range parts[1:] {
		var field, unit, other uint32
		if _, err := fmt.Sscanf(part, fieldFormat, &field, &unit, &other); err != nil {
			return past, false
		}
		if unit != 0 && unit != units[field] {
			other = parent
		}
		if other != 0 {
			past.other[field] = other
		}
	}
	return past, true
}
