package mesh

import (
	"bytes"
	"errors"
	"slices"
)

// ParseDraft reads the questions for a revision. It refuses the keys that a revision cannot carry, unless the draft is a whole mesh file, which it then returns too.
func ParseDraft(data []byte) (q *Questions, whole *File, err error) {
	if whole, err := Parse(data); err == nil {
		return whole.Revision.Questions, whole, nil
	}
	q, err = parse(data, func(t table) (*Questions, error) {
		t = t.only(fileKeys...)
		q, err := readQuestions(t)
		for _, key := range t.keys() {
			if err == nil && !slices.Contains(revisionKeys, key) {
				t.fail(errors.New("a revision carries only fields, models, locality and min_group; take this out, and change it in each router's mesh file"), key)
			}
		}
		return q, err
	})
	return q, nil, err
}

// SameSettings reports whether two files differ in their questions at most.
func (f *File) SameSettings(other *File) bool {
	with := *other
	with.Revision = f.Revision
	return bytes.Equal(f.Text(), with.Text())
}
