package mesh

import (
	"slices"
	"time"
)

// ParseRecordAhead reads the first record of a router that may have missed revisions, so it also takes the fields and
// category values that one could have added. It refuses what is more likely a mistake: a known name in
// other letter case, a value of the wrong type, or a number out of range.
func (q *Questions) ParseRecordAhead(data []byte) (Record, error) {
	var r Record
	err := eachMember(data, func(name string, v *Value) error {
		if v == nil {
			return nil
		}
		r = r.With(name, *v, time.Time{})
		if q.couldComeToAllow(name, *v) {
			return nil
		}
		return q.Check(NewRecord(map[string]Value{name: *v}))
	})
	if err != nil {
		return Record{}, err
	}
	return r, nil
}

func (q *Questions) couldComeToAllow(name string, v Value) bool {
	if f := q.Field(name); f != nil {
		isNew := !slices.Contains(f.Values, spelling(v.category, f.Values))
		return f.Kind == KindCategory && v.isCategory && isOpenText(v.category) && isNew
	}
	if _, err := q.lookup(name); err == nil || checkName(name) != nil {
		return false
	}
	if v.isCategory {
		return isOpenText(v.category)
	}
	return AnyNumber.Contains(v.number)
}
