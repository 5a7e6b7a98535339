// Package demo runs a mesh of real node processes on this machine and prints each
// epoch's answer beside the truth, while the user kills, restarts and cuts off nodes.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// Limits and defaults.
const (
	DefaultNodes = 50
	// MaxNodes keeps the nodes' threads within Linux's default limit on process ids.
	MaxNodes = 5000
	// MaxChurn leaves enough nodes running for joiners to find the mesh through.
	MaxChurn = 0.5

	shortEpoch = 4 * time.Second
	// epochPerNode is how much epoch one node needs on one core for its pass to fit with room to spare.
	epochPerNode = 300 * time.Millisecond
)

// Options describes a demo. The zero value of each field but Program is its default.
type Options struct {
	// Program is the path of tidepool.
	Program string
	// Records is the path of a CSV file with a row for each node. Without one, records are generated.
	Records string
	// Mesh is the path of a mesh file that gives the types of the columns. Numbers and Categories give them by name.
	Mesh                string
	Numbers, Categories []string
	// EveryRow takes even a row that looks like a total for a router.
	EveryRow bool
	// Nodes defaults to the rows of Records, or DefaultNodes. Rows are drawn at random, and reused if there are too few.
	Nodes int
	// Churn is the share of the nodes that crash, and are replaced, in each epoch length.
	Churn float64
	// Epoch defaults to a length that suits the number of nodes and of cores.
	Epoch time.Duration
	// Engine and Step are as in a mesh file. Whatever the step, the demo shows two answers an epoch.
	Engine mesh.Engine
	Step   time.Duration
	// Answers is how many epochs to show before stopping; 0 means until ctx ends.
	Answers int
	// Commands is where the user types. It may be nil.
	Commands io.Reader
}

func (o Options) validate() error {
	switch {
	case o.Nodes < 0 || o.Nodes > MaxNodes:
		return fmt.Errorf("a demo runs 1 to %d nodes, not %d; choose the number with --nodes", MaxNodes, o.Nodes)
	case !(o.Churn >= 0 && o.Churn <= MaxChurn):
		return fmt.Errorf("churn is the share of nodes replaced each epoch, from 0 to %v, not %v", MaxChurn, o.Churn)
	case o.Answers < 0:
		return errors.New("the number of answers cannot be negative")
	case o.Epoch != 0:
		if err := mesh.CheckEpoch(o.Epoch); err != nil {
			return fmt.Errorf("the epoch: %w", err)
		}
	}
	return nil
}

// epochFor gives a larger demo a longer epoch, since all of its nodes share this machine's cores.
func epochFor(nodes, cores int) time.Duration {
	if nodes <= DefaultNodes {
		return shortEpoch
	}
	return max(shortEpoch, (epochPerNode * time.Duration(nodes) / time.Duration(cores)).Round(2*time.Second))
}

// Run runs a demo until ctx ends or it has shown its answers. It leaves no process and no file behind.
// It goes on after an answer that misses the truth, and reports that as an error at its end.
func Run(ctx context.Context, o Options, out io.Writer) error {
	records, err := openRecords(o)
	if err != nil {
		return err
	}
	if o.Nodes == 0 {
		o.Nodes = records.count
	}
	if err := o.validate(); err != nil {
		return err
	}
	fmt.Fprint(out, records.introduce(o.Nodes))
	if o.Epoch == 0 {
		cores := runtime.GOMAXPROCS(0)
		if o.Epoch = epochFor(o.Nodes, cores); o.Epoch > shortEpoch {
			fmt.Fprintf(out, "With %d nodes on %d cores, the demo uses a longer epoch: %v instead of %v.\n", o.Nodes, cores, o.Epoch, shortEpoch)
		}
	}
	if o.Step != 0 {
		if err := o.Engine.CheckStep(o.Epoch, o.Step); err != nil {
			return fmt.Errorf("the step %w", err)
		}
	}
	dir, err := os.MkdirTemp("", "tidepool-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	l, err := newLocalMesh(o, dir, records)
	if err != nil {
		return err
	}
	defer fmt.Fprintln(out, "\nAll nodes have stopped.")
	defer l.close()
	s := &show{Options: o, localMesh: l, out: out}
	if err := s.run(ctx); !errors.Is(err, context.Canceled) && err != nil {
		return err
	}
	return s.missed
}
