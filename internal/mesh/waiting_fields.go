package mesh

import "slices"

// FieldBit stands for the i-th of Questions.Fields in a set. Fields that are 64 apart share one.
func FieldBit(i int) uint64 { return 1 << (i % 64) }

// WaitingFields has the FieldBit of each value of r for which AwaitDate holds.
func (q *Questions) WaitingFields(r Record, now Moment) (fields uint64) {
	for i, e := range r.entries {
		if q.AwaitDate(Record{entries: r.entries[i : i+1]}, now) {
			fields |= FieldBit(slices.Index(q.Fields, q.Field(e.name)))
		}
	}
	return fields
}
