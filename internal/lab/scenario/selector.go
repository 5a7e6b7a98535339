package scenario

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Selector is an event's nodes: 7, 0-19, random:10%, random:3, region:3, machine:2, machine:0-2, outliers, or an Aim.
type Selector struct {
	text        string
	kind        selectorKind
	first, last int // node or machine numbers; first alone is a region or a count
	share       float64
	aim         Aim
}

type selectorKind uint8

const (
	selectNothing selectorKind = iota
	selectRange
	selectShare
	selectCount
	selectRegion
	selectMachines
	selectOutliers
	selectAim
)

// Aim chooses nodes by their part in the running pass, which only the simulator can see.
type Aim string

// The aims.
const (
	AimWinner  Aim = "winner" // of the floods, at any moment
	AimLeader  Aim = "leader"
	AimMixer   Aim = "mixer"   // one mixer
	AimMixers  Aim = "mixers"  // all of them
	AimBusiest Aim = "busiest" // the mixer that the most routers hand in to
	AimPair    Aim = "pair"    // a mixer and its first backup
	AimBackups Aim = "backups" // all of one mixer's backups; a file may also call them executors
	AimFamily  Aim = "family"  // a mixer and all of its backups
)

// Aims lists those that the swarm draws from. One more would change all of its scenarios.
func Aims() []Aim {
	return []Aim{AimLeader, AimMixer, AimMixers, AimBusiest, AimPair, AimBackups, AimFamily}
}

func allAims() []Aim { return append(Aims(), AimWinner) }

// ParseSelector reads an event's nodes.
func ParseSelector(text string) (Selector, error) {
	s := Selector{text: text}
	var err error
	switch prefix, rest, _ := strings.Cut(text, ":"); {
	case text == "outliers":
		s.kind = selectOutliers
	case text == "executors":
		s.kind, s.aim = selectAim, AimBackups
	case slices.Contains(allAims(), Aim(text)):
		s.kind, s.aim = selectAim, Aim(text)
	case prefix == "region":
		s.kind = selectRegion
		s.first, err = strconv.Atoi(rest)
	case prefix == "machine":
		s.kind = selectMachines
		s.first, s.last, err = ParseRange(rest)
	case prefix == "random" && strings.HasSuffix(rest, "%"):
		s.kind = selectShare
		s.share, err = strconv.ParseFloat(strings.TrimSuffix(rest, "%"), 64)
		s.share /= 100
	case prefix == "random":
		s.kind = selectCount
		s.first, err = strconv.Atoi(rest)
	default:
		s.kind = selectRange
		s.first, s.last, err = ParseRange(text)
	}
	if err != nil || within("", s.first, 0, MaxNodes) != nil || within("", s.share, 0, 1000) != nil {
		return Selector{}, fmt.Errorf("nodes is %q; write 7, 0-19, random:10%%, random:3, region:3, machine:2, outliers or one of %v", text, allAims())
	}
	return s, nil
}

// ParseRange reads the numbers of nodes or machines, as 7 or 0-19.
func ParseRange(text string) (first, last int, err error) {
	from, to, isRange := strings.Cut(text, "-")
	if first, err = strconv.Atoi(from); err != nil || !isRange {
		return first, first, err
	}
	if last, err = strconv.Atoi(to); err != nil {
		return 0, 0, err
	}
	return first, last, within("the last node", last, first, MaxNodes)
}

// IsZero reports that the event names no nodes.
func (s Selector) IsZero() bool { return s.kind == selectNothing }

// IsRegion reports that the nodes are those of one region.
func (s Selector) IsRegion() bool { return s.kind == selectRegion }

// Aim is empty unless the nodes are chosen by their role.
func (s Selector) Aim() Aim { return s.aim }

// MarshalJSON writes the selector as it was read.
func (s Selector) MarshalJSON() ([]byte, error) { return json.Marshal(s.text) }

// UnmarshalJSON takes a string, or one node's number.
func (s *Selector) UnmarshalJSON(text []byte) (err error) {
	*s, err = ParseSelector(strings.Trim(string(text), `"`))
	return err
}
