package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Event is one entry of a file's events.
type Event struct {
	At    float64         `json:"at"`
	Do    Verb            `json:"do"`
	Nodes Selector        `json:"nodes,omitzero"`
	For   float64         `json:"for,omitempty"`
	Sides []float64       `json:"sides,omitempty"`
	Value json.RawMessage `json:"value,omitempty"`
	// Groups makes block_pairs spare the pairs within a group. Node i is in group i mod Groups.
	Groups int `json:"groups,omitempty"`
	// Against narrows block_pairs and delay to the packets between Nodes and these, and Only to one direction of those.
	Against Selector  `json:"against,omitzero"`
	Only    Direction `json:"only,omitempty"`
	// UpTo is the longest time by which delay and replay hold a packet, and AtLeast the shortest for delay.
	UpTo    float64 `json:"up_to,omitempty"`
	AtLeast float64 `json:"at_least,omitempty"`
	// Spread hits each node at its own random moment within this long after At.
	Spread float64 `json:"spread,omitempty"`
	// Repeat is how many times in all the event hits the same nodes, Every apart.
	Repeat int     `json:"repeat,omitempty"`
	Every  float64 `json:"every,omitempty"`
}

// Direction is that of a packet, as an event's nodes see it. The zero value is both.
type Direction string

// The directions.
const (
	Sent     Direction = "sent"
	Received Direction = "received"
)

// Verb is what an event does. docs/lab.md describes each.
type Verb string

// The verbs.
const (
	DoKill              Verb = "kill"
	DoLeave             Verb = "leave"
	DoRestart           Verb = "restart"
	DoRestartPolitely   Verb = "restart_politely"
	DoRestartEmptyDisk  Verb = "restart_empty_disk"
	DoRestartOldDisk    Verb = "restart_old_disk"
	DoRestartClonedDisk Verb = "restart_cloned_disk"
	DoPause             Verb = "pause"
	DoStarve            Verb = "starve"
	DoJoin              Verb = "join"
	DoSetRecord         Verb = "set_record"
	DoPartition         Verb = "partition"
	DoPartitionOneWay   Verb = "partition_one_way"
	DoHeal              Verb = "heal"
	DoSetLoss           Verb = "set_loss"
	DoDelay             Verb = "delay"
	DoReplay            Verb = "replay"
	DoBlockPairs        Verb = "block_pairs"
	DoDialOutOnly       Verb = "dial_out_only"
	DoChangeAddress     Verb = "change_address"
	DoStepClock         Verb = "step_clock"
	DoSpeedClock        Verb = "speed_clock"
	DoUnsetClock        Verb = "unset_clock"
	DoSetClock          Verb = "set_clock"
	DoRevise            Verb = "revise"
	DoAcceptLosses      Verb = "accept_losses"
)

// grammar says what a verb takes.
type grammar struct {
	needsNodes bool
	aimable    bool // its nodes may be chosen by their role in a pass
	number     bool // its value is a number from low to high
	low, high  float64
}

const centurySeconds = 100 * 365 * 24 * 3600

var grammars = map[Verb]grammar{
	DoKill:              {needsNodes: true, aimable: true},
	DoLeave:             {needsNodes: true, aimable: true},
	DoRestart:           {needsNodes: true, aimable: true},
	DoRestartPolitely:   {needsNodes: true},
	DoRestartEmptyDisk:  {needsNodes: true},
	DoRestartOldDisk:    {needsNodes: true},
	DoRestartClonedDisk: {needsNodes: true, number: true, high: MaxNodes},
	DoPause:             {needsNodes: true, aimable: true},
	DoStarve:            {needsNodes: true, number: true, high: 0.99},
	DoJoin:              {needsNodes: true},
	DoSetRecord:         {needsNodes: true},
	DoPartition:         {aimable: true},
	DoPartitionOneWay:   {aimable: true},
	DoHeal:              {},
	DoSetLoss:           {number: true, high: 1},
	DoDelay:             {number: true, high: 1},
	DoReplay:            {number: true, high: 1},
	DoBlockPairs:        {number: true, high: 1},
	DoDialOutOnly:       {needsNodes: true},
	DoChangeAddress:     {needsNodes: true},
	DoRevise:            {needsNodes: true, number: true, high: MaxEpochs},
	DoAcceptLosses:      {needsNodes: true},
	DoStepClock:         {needsNodes: true, number: true, low: -centurySeconds, high: centurySeconds},
	DoSpeedClock:        {needsNodes: true, number: true, low: 0.5, high: 2},
	DoSetClock:          {needsNodes: true},
	DoUnsetClock:        {needsNodes: true},
}

func (e Event) validate(regions int) error {
	g, known := grammars[e.Do]
	if !known {
		return fmt.Errorf("unknown verb; do must be one of %v", slices.Sorted(maps.Keys(grammars)))
	}
	return errors.Join(
		within("at", e.At, 0, MaxEpochs),
		within("for", e.For, 0, MaxEpochs),
		within("up_to", e.UpTo, 0, MaxEpochs),
		within("at_least", e.AtLeast, 0, e.UpTo),
		within("spread", e.Spread, 0, MaxEpochs),
		within("every", e.Every, 0, MaxEpochs),
		within("repeat", e.Repeat, 0, maxRepeat),
		within("groups", e.Groups, 0, MaxNodes),
		e.validateNodes(g),
		e.validatePaths(),
		e.validateValue(g, regions))
}

func (e Event) validateNodes(g grammar) error {
	cuts := e.Do == DoPartition || e.Do == DoPartitionOneWay
	switch {
	case g.needsNodes && e.Nodes.IsZero():
		return errors.New("nodes is missing")
	case e.Nodes.aim != "" && !g.aimable:
		return fmt.Errorf("it cannot be aimed at %q", e.Nodes.aim)
	case e.Groups != 0 && e.Do != DoBlockPairs:
		return errors.New("only block_pairs takes groups")
	case e.Do == DoJoin && e.Nodes.kind != selectShare && e.Nodes.kind != selectCount:
		return errors.New("nodes must be random:P% or random:N")
	case cuts && e.Nodes.IsZero() == (len(e.Sides) == 0), len(e.Sides) == 1:
		return errors.New("it needs either nodes or at least two sides")
	case len(e.Sides) > 0:
		return validShares("sides", e.Sides)
	}
	return nil
}

func (e Event) validatePaths() error {
	switch {
	case e.AtLeast != 0 && e.Do != DoDelay:
		return errors.New("only delay takes at_least")
	case e.Only != "" && (e.Against.IsZero() || e.Only != Sent && e.Only != Received):
		return fmt.Errorf("only needs against, and must be %q or %q", Sent, Received)
	case e.Against.IsZero():
		return nil
	case e.Do != DoBlockPairs && e.Do != DoDelay:
		return errors.New("only block_pairs and delay take against")
	case e.Nodes.kind != selectRange || e.Against.kind != selectRange || e.Groups != 0:
		return errors.New("with against, both it and nodes must be numbers or ranges, and there are no groups")
	}
	return nil
}

func (e Event) validateValue(g grammar, regions int) error {
	if e.Do == DoSetRecord || e.Do == DoJoin {
		_, err := parsePatch(e.Value, regions)
		return err
	}
	if !g.number {
		return nil
	}
	v, err := e.number()
	if err != nil {
		return errors.New("value must be a number")
	}
	return within("value", v, g.low, g.high)
}

func (e Event) number() (v float64, err error) {
	err = json.Unmarshal(e.Value, &v)
	return v, err
}
