package rig

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// Fault is something done to whole machines from outside. It took effect on
// each of them at some moment from From to Until.
type Fault struct {
	From, Until time.Time
	Kind        FaultKind
	// Groups holds the machines hit, or the sides of a Partition. Machines on no side form one more.
	Groups [][]int
}

// FaultKind is a fault's word in the log.
type FaultKind string

// The faults.
const (
	PowerLoss FaultKind = "power_loss" // every process dies; the disk keeps what was synced
	Destroy   FaultKind = "destroy"    // the machine is gone for good
	Pause     FaultKind = "pause"
	Resume    FaultKind = "resume"
	Partition FaultKind = "partition" // replaces any partition in force
	Heal      FaultKind = "heal"
)

// ParseFaults reads a fault log for a rig of so many machines, and returns it in order of time.
// A line is FROM UNTIL KIND MACHINES..., with times in Unix seconds and machines as in 3,7-9.
func ParseFaults(text string, machines int) ([]Fault, error) {
	var faults []Fault
	err := eachLine(text, func(words []string) error {
		fault, err := parseFault(words, machines)
		faults = append(faults, fault)
		return err
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return a.From.Compare(b.From) })
	return faults, nil
}

func parseFault(words []string, machines int) (Fault, error) {
	if len(words) < 3 {
		return Fault{}, errors.New("want FROM UNTIL KIND, then the machines")
	}
	from, errFrom := ParseTime(words[0])
	until, errUntil := ParseTime(words[1])
	groups, errGroups := parseGroups(words[3:], machines)
	if err := errors.Join(errFrom, errUntil, errGroups); err != nil {
		return Fault{}, err
	}
	f := Fault{From: from, Until: until, Kind: FaultKind(words[2]), Groups: groups}
	switch {
	case !slices.Contains([]FaultKind{PowerLoss, Destroy, Pause, Resume, Partition, Heal}, f.Kind):
		return f, fmt.Errorf("%q is not power_loss, destroy, pause, resume, partition or heal", f.Kind)
	case until.Before(from):
		return f, errors.New("UNTIL is before FROM")
	case f.Kind == Heal && len(groups) > 0:
		return f, errors.New("heal takes no machines")
	case f.Kind != Heal && len(groups) == 0:
		return f, fmt.Errorf("%s needs machines, such as 3,7-9", f.Kind)
	}
	return f, nil
}

// ParseTime reads Unix seconds, which may have a fraction, to the millisecond.
func ParseTime(word string) (time.Time, error) {
	const year2200 = 7.26e9 // nanoseconds since 1970 overflow not long after
	seconds, err := strconv.ParseFloat(word, 64)
	if err != nil || !(seconds >= 0 && seconds < year2200) {
		return time.Time{}, fmt.Errorf("%q is not a time in Unix seconds", word)
	}
	return time.UnixMilli(int64(math.Round(seconds * 1000))), nil
}

func parseGroups(words []string, machines int) ([][]int, error) {
	groups, named := make([][]int, len(words)), map[int]bool{}
	for i, word := range words {
		for part := range strings.SplitSeq(word, ",") {
			first, last, err := scenario.ParseRange(part)
			if err != nil || last >= machines {
				return nil, fmt.Errorf("%q is not a machine or a range within 0-%d", part, machines-1)
			}
			for machine := first; machine <= last; machine++ {
				if named[machine] {
					return nil, fmt.Errorf("machine %d is named twice", machine)
				}
				named[machine] = true
				groups[i] = append(groups[i], machine)
			}
		}
	}
	return groups, nil
}

// groupOf is the group that holds a machine, or len(f.Groups) if none does.
func (f Fault) groupOf(machine int) int {
	for i, group := range f.Groups {
		if slices.Contains(group, machine) {
			return i
		}
	}
	return len(f.Groups)
}

// hits reports whether the fault acts on a machine's processes.
func (f Fault) hits(machine int) bool {
	return f.Kind != Partition && f.groupOf(machine) < len(f.Groups)
}
