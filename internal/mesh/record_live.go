package mesh

import (
	"cmp"
	"fmt"
	"time"
)

// FieldLike returns the field that a slip of the fingers would turn into name.
func (q *Questions) FieldLike(name string) (string, bool) { return nearest(name, q.fieldNames()) }

// FromReply reads a value that another program has printed. JSON's true and false are 1 and 0 in a number field.
func (f *Field) FromReply(text string) (Value, error) {
	if f.Kind == KindNumber {
		text = Numeral(text)
	}
	return f.Parse(text)
}

// Numeral is the text itself, but for JSON's true and false.
func Numeral(text string) string {
	switch text {
	case "true":
		return "1"
	case "false":
		return "0"
	}
	return text
}

// CheckUnit refuses numbers that are said to be in another unit than the field's.
func (f *Field) CheckUnit(said Unit) error {
	if said == "" || said == f.In() {
		return nil
	}
	return fmt.Errorf("the sources file gives it in %s, and the field's unit is %s; change times and unit there", said, cmp.Or(f.In(), unnamedUnit))
}

// WithLive returns r with a value that was read at the given uptime. Such a record is never stored.
func (r Record) WithLive(f *Field, v Value, readAt time.Duration) Record {
	r = r.With(f.Name, v, time.Time{})
	i, _ := r.find(f.Name)
	r.entries[i].since = readAt
	if f.Kind == KindNumber {
		r.entries[i].unit, r.entries[i].unitState = f.In(), unitKnown
	}
	return r
}

// NamesSet lists the fields to which a JSON object for Patch gives a value, as far as it can be read.
func NamesSet(object []byte) (names []string) {
	_ = eachMember(object, func(name string, v *Value) error { // Patch says what is wrong with it
		if v != nil {
			names = append(names, name)
		}
		return nil
	})
	return names
}
