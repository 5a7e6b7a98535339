// Package scenario reads scenario files and expands them, from their seed, into a Plan:
// every node's record and every fault with its time. The simulator, the runner of real
// processes and each machine of a rig expand the same file and so play the same run.
package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"tidepool.example/tidepool/internal/plaintext"
)

// File is a scenario as written. Its times are in epoch lengths.
type File struct {
	Name   string `json:"name"`
	Why    string `json:"why,omitempty"`
	Scale  bool   `json:"scale,omitempty"`
	Seed   uint64 `json:"seed"`
	Nodes  int    `json:"nodes"`
	Epochs int    `json:"epochs"`
	// Ballast is how many number fields a revise event adds, which every record fills.
	Ballast int `json:"ballast,omitempty"`
	// Figures adds percentiles, trimmed means and a linear model to the mesh file.
	Figures bool `json:"figures,omitempty"`
	// Asks names one-off questions, each of which a random router is given in every epoch. Only the simulator asks them.
	Asks []string `json:"asks,omitempty"`
	// MaxAge is that of both number fields, or 0 for none.
	MaxAge float64 `json:"max_age,omitempty"`
	// Turn is the mesh file's, or 0 for none.
	Turn        int        `json:"turn,omitempty"`
	Records     Population `json:"records"`
	Network     Network    `json:"network"`
	Lines       Lines      `json:"lines,omitzero"`
	Machines    Machines   `json:"machines,omitzero"`
	Churn       Churn      `json:"churn,omitzero"`
	Events      []Event    `json:"events,omitempty"`
	MinAnswered float64    `json:"min_answered"`
	// CalmAfter, if set, is when churn stops and every fault is over.
	// Each node must hold a complete answer two epochs later.
	CalmAfter float64 `json:"calm_after,omitempty"`
	// MaxRefused, if set, is the most epoch ids that may be refused. Each stands for half an epoch of them, whatever the step.
	MaxRefused *int `json:"max_refused,omitempty"`
}

// Network describes what happens to each packet between peers.
type Network struct {
	Loss      float64 `json:"loss"`
	Duplicate float64 `json:"duplicate,omitempty"`
	DelayMs   float64 `json:"delay_ms"`
	JitterMs  float64 `json:"jitter_ms"`
}

// Churn holds chances per node and epoch length.
type Churn struct {
	Leave   float64 `json:"leave_per_epoch,omitempty"`
	Join    float64 `json:"join_per_epoch,omitempty"`
	Restart float64 `json:"restart_per_epoch,omitempty"`
}

// Limits on a file, so that a typing mistake is refused instead of exhausting memory.
const (
	MaxNodes     = 16_000_000 // the simulator numbers nodes within 240.0.0.0/8
	MaxEpochs    = 100_000
	MaxRegions   = 250
	maxBallast   = 400 // more would not fit in a revision
	maxRepeat    = 10_000
	maxDelayMs   = 3_600_000
	maxFileBytes = 64 << 20
)

// Load reads and validates a scenario file.
func Load(path string) (File, error) {
	return plaintext.Load(path, maxFileBytes, func(text string) (File, error) { return Parse([]byte(text)) })
}

// Parse reads and validates a scenario. An unknown key is an error.
func Parse(text []byte) (File, error) {
	var f File
	if err := decodeStrictly(text, &f); err != nil {
		return File{}, err
	}
	return f, f.Validate()
}

// Validate reports everything that is wrong with the file.
func (f File) Validate() error {
	errs := []error{
		within("nodes", f.Nodes, 1, MaxNodes),
		within("epochs", f.Epochs, 1, MaxEpochs),
		within("ballast", f.Ballast, 0, maxBallast),
		within("max_age", f.MaxAge, 0, MaxEpochs),
		within("turn", f.Turn, 0, MaxNodes),
		within("min_answered", f.MinAnswered, 0, 1),
		within("calm_after", f.CalmAfter, 0, MaxEpochs),
		within("network.loss", f.Network.Loss, 0, 1),
		within("network.duplicate", f.Network.Duplicate, 0, 1),
		within("network.delay_ms", f.Network.DelayMs, 0, maxDelayMs),
		within("network.jitter_ms", f.Network.JitterMs, 0, maxDelayMs),
		within("churn.leave_per_epoch", f.Churn.Leave, 0, 1),
		within("churn.join_per_epoch", f.Churn.Join, 0, 1),
		within("churn.restart_per_epoch", f.Churn.Restart, 0, 1),
		f.Records.validate(),
		f.Lines.validate(),
		f.Machines.validate(),
	}
	for i, e := range f.Events {
		if err := errors.Join(e.validate(f.Records.regionCount()), e.Nodes.validateMachines(f.MachineCount())); err != nil {
			errs = append(errs, fmt.Errorf("events[%d] (%s): %w", i, e.Do, err))
		}
	}
	return errors.Join(errs...)
}

func within[T int | float64](name string, v, low, high T) error {
	if v >= low && v <= high {
		return nil
	}
	return fmt.Errorf("%s is %v; it must be from %v to %v", name, v, low, high)
}

// Text writes the file with one line for each key and each event. It must be valid.
func (f File) Text() []byte {
	text, err := json.Marshal(f)
	if err != nil {
		panic(err)
	}
	// Quotes inside strings are escaped, so these patterns match only keys.
	for _, key := range []string{"why", "seed", "records", "network", "lines", "machines", "churn", "events", "min_answered"} {
		text = bytes.Replace(text, []byte(`,"`+key+`":`), []byte(",\n \""+key+`":`), 1)
	}
	return append(bytes.ReplaceAll(text, []byte(`{"at":`), []byte("\n  "+`{"at":`)), '\n')
}
