package scenario

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Each purpose has its own random stream, so that adding an event leaves the records alone.
const (
	streamRecords = iota + 1
	streamFaults
	streamLineFaults
)

// These have a stream for each node.
const (
	streamSeeds = (iota + 1) << 32
	streamLines
	streamBlackouts
	streamQueues
)

// maxSteps bounds a plan's memory.
const maxSteps = 50_000_000

var errTooLarge = fmt.Errorf("the scenario grows past %d nodes or %d steps", MaxNodes, maxSteps)

// Expand draws a file's records and faults for one epoch length.
// Only the draws of its lines depend on that length.
func Expand(f File, epoch time.Duration) (*Plan, error) {
	if err := f.Validate(); err != nil {
		return nil, err
	}
	if epoch < 100*time.Millisecond || epoch > 6*time.Hour {
		return nil, errors.New("the epoch must be from 100ms to 6h")
	}
	p := newPlanner(f, epoch)
	if p.drawStartingLines(); p.tooLarge {
		return nil, errTooLarge
	}
	for i, e := range f.Events {
		p.schedule(p.Time(e.At), func() { p.play(i) })
	}
	p.scheduleChurn()
	p.scheduleLineFaults(rand.New(rand.NewPCG(f.Seed, streamLineFaults)))
	for len(p.agenda) > 0 && p.agenda[0].at < p.Length() {
		next := heap.Pop(&p.agenda).(appointment)
		p.now = next.at
		next.do()
		if p.tooLarge || len(p.Steps) > maxSteps {
			return nil, errTooLarge
		}
	}
	// Images of old disks were planned in hindsight.
	p.Steps = append(p.oldImages, p.Steps...)
	slices.SortStableFunc(p.Steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return p.Plan, nil
}

// planner plays a scenario through, to know which nodes each event can hit.
type planner struct {
	*Plan
	rng       *rand.Rand
	source    *recordSource
	now       time.Duration
	agenda    agenda
	scheduled int
	nodes     []plannedNode
	living    int               // nodes not gone for good
	changes   map[int][]change  // of records, for old disks
	cutShares map[int][]float64 // by cut, for placing joiners
	oldImages []Step
	images    int
	tooLarge  bool
}

type plannedNode struct {
	state nodeState
	// turn counts changes of state, so that a later fault cancels the pending end of an earlier one.
	turn uint32
	born time.Duration
}

type nodeState uint8

const (
	running nodeState = iota
	paused
	down
	gone
)

type change struct {
	at     time.Duration
	record Record
}

func newPlanner(f File, epoch time.Duration) *planner {
	source := newRecordSource(f.Records, rand.New(rand.NewPCG(f.Seed, streamRecords)))
	return &planner{
		Plan:      &Plan{File: f, Epoch: epoch, Settings: Settings{Turn: f.Turn}, Records: source.drawStarting(f.Nodes)},
		rng:       rand.New(rand.NewPCG(f.Seed, streamFaults)),
		source:    source,
		nodes:     make([]plannedNode, f.Nodes),
		living:    f.Nodes,
		changes:   map[int][]change{},
		cutShares: map[int][]float64{},
	}
}

func (p *planner) emit(s Step) {
	s.At = p.now
	p.Steps = append(p.Steps, s)
}

func (p *planner) schedule(at time.Duration, do func()) {
	p.scheduled++
	heap.Push(&p.agenda, appointment{at, p.scheduled, do})
}

// recordBefore is the record that a node held just before a moment.
func (p *planner) recordBefore(node int, at time.Duration) Record {
	for _, c := range slices.Backward(p.changes[node]) {
		if c.at < at {
			return c.record
		}
	}
	return p.Records[node]
}

func (p *planner) record(node int) Record { return p.recordBefore(node, Forever) }

func (p *planner) setRecord(node int, r Record) {
	p.changes[node] = append(p.changes[node], change{p.now, r})
}

type appointment struct {
	at    time.Duration
	order int
	do    func()
}

type agenda []appointment

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(a[i].at, a[j].at), cmp.Compare(a[i].order, a[j].order)) < 0
}
func (a *agenda) Push(x any) { *a = append(*a, x.(appointment)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
