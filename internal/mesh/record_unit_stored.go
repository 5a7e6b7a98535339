package mesh

import "slices"

// storedUnit is a number's unit on disk. c128aa3c wrote the first three keys, and the releases before it none.
type storedUnit struct {
	Unit Unit `json:"unit,omitempty"`
	// Bare is set if the field had no unit.
	Bare    bool        `json:"bare,omitempty"`
	Doubt   storedDoubt `json:"unit_doubt,omitzero"`
	Awaited bool        `json:"unit_awaited,omitempty"`
}

// storedDoubt is the part of c128aa3c's that still matters.
type storedDoubt struct {
	// After is not 0 if that release had yet to settle the unit.
	After uint32 `json:"after"`
	// Astray or Untold is set if nothing can.
	Astray bool   `json:"astray,omitempty"`
	Untold uint64 `json:"untold,omitempty"`
}

func (e *entry) storedUnit() storedUnit {
	switch e.unitState {
	case unitKnown:
		return storedUnit{Unit: e.unit, Bare: e.unit == ""}
	case unitAwaited:
		return storedUnit{Awaited: true}
	case unitInDoubt:
		return storedUnit{Doubt: storedDoubt{After: 1, Astray: true}}
	default:
		return storedUnit{}
	}
}

func (s storedUnit) read() (Unit, unitState) {
	switch {
	case s.Awaited:
		return "", unitAwaited
	case s.Bare && s.Unit == "":
		return "", unitKnown
	case s.Doubt.Astray || s.Doubt.Untold != 0:
		return "", unitInDoubt
	case s.Doubt.After == 0 && s.Unit != "":
		return s.Unit, unitKnown
	}
	return s.Unit, unitUnstated // what c128aa3c supposed, if anything
}

// Upgraded states the units of the numbers that an earlier release stored without one. Such a number may have been set
// under any revision so far. So its unit is known only if the router's documents, whoever signed them, are all of those and agree.
func (r Record) Upgraded(file *Revision, documents []string) Record {
	if !slices.ContainsFunc(r.entries, func(e entry) bool { return e.isNumberWith(unitUnstated) }) {
		return r
	}
	past, complete := readPast(file, documents)
	return r.edited(func(e *entry) {
		if !e.isNumberWith(unitUnstated) {
			return
		}
		supposed := e.unit
		if !complete || !e.takeUnit(past...) || supposed != "" && supposed != e.unit {
			e.doubtUnit()
		}
	})
}

// readPast returns the mesh file's questions and those of the documents, and whether no number is missing among them.
func readPast(file *Revision, documents []string) (past []*Revision, complete bool) {
	past = []*Revision{file}
	numbers, highest := map[uint32]bool{}, uint32(0)
	for _, document := range documents {
		r, err := ReadUnverified([]byte(document))
		if err != nil {
			return nil, false
		}
		past, numbers[r.Number], highest = append(past, r), true, max(highest, r.Number)
	}
	return past, uint32(len(numbers)) == highest
}
