// Package swarm draws random scenarios that mix every kind of fault, and simulates many at once.
package swarm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/lab/sim"
)

// The kinds of failure that are no finding of the checker.
const (
	KindPanic                   = sim.KindPanic
	KindRefused                 = sim.KindRefused // a majority refused more ids than the faults may cost
	KindSlowMinority check.Kind = "slow_minority" // a minority had no answer of its own by its fourth id
	KindWithheld     check.Kind = "withheld"      // odd routers cost the others too much
	KindEndless      check.Kind = "endless"       // the run or its check outlasted Options.Patience
)

// Options say what to run. The result does not depend on Cores.
type Options struct {
	// Scenarios are drawn from FirstSeed on, until they hold Epochs graded epochs.
	FirstSeed uint64
	Epochs    int
	// MaxNodes, if set, skips the seeds of larger meshes.
	MaxNodes int
	// Only, if set, lists the seeds to play in place of those.
	Only  []uint64
	Epoch time.Duration
	// Settings are those of the mesh file. A turn of 0 leaves each scenario its own.
	scenario.Settings
	Cores int
	// Asks and Figures are those of every scenario.
	Asks    []string
	Figures bool
	// Patience, if set, is the real time after which one large scenario is given up as a failure. Smaller ones get less, down to a tenth.
	Patience time.Duration
	Protocol func(*scenario.Plan) (sim.Protocol, error)
	// Progress, if set, is called after each scenario with the share of them that is done, from one goroutine at a time.
	Progress func(s *Summary, done float64)
}

// Summary is the grade of a swarm.
type Summary struct {
	Scenarios       int `json:"scenarios"`
	FailedScenarios int `json:"failed_scenarios"`
	// WrongScenarios are those of them with a wrong answer or a panic.
	WrongScenarios int `json:"wrong_scenarios"`
	EpochsChecked  int `json:"epochs_checked"`
	AnswersChecked int `json:"answers_checked"`
	Wrong          int `json:"wrong"`
	WeaklyChecked  int `json:"weakly_checked"`
	Unlucky        int `json:"excused_as_unlucky"`
	// NodeEpochs sums nodes times graded epochs. LargeNodeEpochs is the part in meshes of 1,000 or more, all on uneven lines.
	NodeEpochs      int `json:"node_epochs"`
	LargeNodeEpochs int `json:"large_node_epochs"`
	// Even and Uneven count the ids refused for no fault, by the kind of lines.
	Even   Refusals `json:"even"`
	Uneven Refusals `json:"uneven"`
	Asks   sim.Asks `json:"asks,omitzero"`
	Odd    OddCost  `json:"odd_routers"`
	// TooSlow takes the place of Even and Uneven for lines that are too slow for the epoch.
	TooSlow TooSlow `json:"too_slow"`
	// AnsweredShare is taken over all pairs of a node and an epoch, in the thick of the faults too.
	AnsweredShare float64                  `json:"answered_share"`
	Failures      map[check.Kind]*Failures `json:"failures"`
	// Overlooked holds the scenarios with a result, served or not, in which a router was neither counted nor doubted.
	Overlooked Failures `json:"overlooked"`

	eligible, answered int
	pace               pace
}

// Failures holds the scenarios whose first failure was of one kind.
type Failures struct {
	Scenarios int `json:"scenarios"`
	// Examples holds every one of them, the smallest first.
	Examples []Failure `json:"examples"`
}

// Failure is one failed scenario.
type Failure struct {
	Seed   uint64     `json:"seed"`
	Kind   check.Kind `json:"kind"`
	Nodes  int        `json:"nodes"`
	Events int        `json:"events"`
	Detail string     `json:"detail"`
}

// outcome is one scenario's report and, if it failed, how.
type outcome struct {
	sim.Report
	refusals Refusals
	odd      OddCost
	kind     check.Kind
	detail   string
	// tooSlow is set if its lines are, and short if it would otherwise have failed for want of answers.
	tooSlow, short bool
}

// Run simulates the swarm. If the context ends first, it returns the summary so far with the error.
func Run(ctx context.Context, options Options) (*Summary, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	summary := &Summary{Failures: map[check.Kind]*Failures{}}
	seeds := options.seeds()
	files := make(chan scenario.File)
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range max(options.Cores, 1) {
		workers.Go(func() {
			for f := range files {
				result, err := options.playInTime(ctx, f)
				if err != nil {
					stop(err)
					continue
				}
				mu.Lock()
				if summary.add(f, result); options.Progress != nil {
					options.Progress(summary, float64(summary.Scenarios)/float64(len(seeds)))
				}
				mu.Unlock()
			}
		})
	}
	for i := 0; i < len(seeds) && ctx.Err() == nil; i++ {
		files <- Scenario(seeds[i])
	}
	close(files)
	workers.Wait()
	return summary, context.Cause(ctx)
}

// seeds counts an epoch for each half length, so that every engine and step plays the same ones.
func (o Options) seeds() (seeds []uint64) {
	if len(o.Only) > 0 {
		return o.Only
	}
	for seed, epochs := o.FirstSeed, 0; epochs < o.Epochs; seed++ {
		if f := Scenario(seed); o.MaxNodes == 0 || f.Nodes <= o.MaxNodes {
			epochs += 2*f.Epochs - 1
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

func (o Options) simulate(ctx context.Context, f scenario.File) (sim.Report, error) {
	f.Asks, f.Figures = o.Asks, o.Figures
	plan, err := scenario.Expand(f, o.Epoch)
	if err != nil {
		return sim.Report{}, err
	}
	plan.Apply(o.Settings)
	protocol, err := o.Protocol(plan)
	if err != nil {
		return sim.Report{}, err
	}
	return sim.Run(ctx, plan, protocol, sim.Options{Cores: 1})
}

// patienceFor is at least 30 ms for a node and an epoch under a Patience of ten minutes. They take about 4.
func (o Options) patienceFor(f scenario.File) time.Duration {
	const largeNodeEpochs, leastShare = 20_000, 0.1
	share := min(max(float64(f.Nodes*f.Epochs)/largeNodeEpochs, leastShare), 1)
	return time.Duration(share * float64(o.Patience))
}

// playInTime leaves behind a scenario that does not end: a loop in a process or in the checker looks at no context.
// A panic outside the processes, as in the checker, fails only its own scenario too.
func (o Options) playInTime(ctx context.Context, f scenario.File) (outcome, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var result outcome
	ended := make(chan error, 1)
	go func() {
		var err error
		defer func() {
			if cause := recover(); cause != nil {
				result = outcome{kind: KindPanic, detail: fmt.Sprint("in the lab: ", cause)}
			}
			ended <- err
		}()
		result, err = o.play(ctx, f)
	}()
	var late <-chan time.Time
	if o.Patience > 0 {
		late = time.After(o.patienceFor(f))
	}
	select {
	case err := <-ended:
		return result, err
	case <-ctx.Done():
		return outcome{}, context.Cause(ctx)
	case <-late:
		return outcome{kind: KindEndless, detail: fmt.Sprintf("it had not ended after %v", o.patienceFor(f))}, nil
	}
}

func (o Options) play(ctx context.Context, f scenario.File) (outcome, error) {
	report, err := o.simulate(ctx, f)
	result := outcome{Report: report}
	if err == nil && f.Lines.OddRouters > 0 && len(f.Events) == 0 && f.Nodes >= large {
		plain := f
		plain.Lines.OddRouters = 0
		var without sim.Report
		without, err = o.simulate(ctx, plain)
		result.odd = OddCost{Pairs: 1, With: figuresOf(report), Without: figuresOf(without)}
	}
	if p, panicked := errors.AsType[*sim.PanicError](err); panicked {
		return outcome{kind: KindPanic, detail: p.Cause}, nil
	}
	if err == nil {
		result.grade(f, o.Epoch)
	}
	return result, err
}

// grade keeps the gravest way in which a scenario failed.
func (o *outcome) grade(f scenario.File, epoch time.Duration) {
	o.tooSlow = tooSlow(f, epoch)
	fail := func(kind check.Kind, detail string) {
		if o.kind == "" && detail != "" {
			o.kind, o.detail = kind, detail
		}
	}
	lack := func(kind check.Kind, detail string) {
		if !o.tooSlow {
			fail(kind, detail)
		} else if detail != "" {
			o.short = true
		}
	}
	if finding, found := o.Gravest(); found && finding.Kind == check.KindUnrecovered {
		lack(finding.Kind, finding.String())
	} else if found {
		fail(finding.Kind, finding.String())
	}
	var ends []float64
	p := pace(o.IDsPerEpoch)
	if o.refusals, ends = unexplainedRefusals(f, o.Epochs, p); o.refusals.tooMany(p) {
		lack(KindRefused, fmt.Sprintf("the majority refused the epochs that end at %v, beyond what the faults may cost", ends))
	}
	lack(KindSlowMinority, slowMinority(f, o.Epochs, p))
	fail(KindWithheld, o.odd.excess(p))
}

// Verdict is nil if the swarm passes. Some limits are too fine for one scenario, and apply to all together.
func (s *Summary) Verdict() error {
	var errs []error
	if s.FailedScenarios > 0 {
		errs = append(errs, fmt.Errorf("%d of %d scenarios failed", s.FailedScenarios, s.Scenarios))
	}
	for _, r := range []Refusals{s.Even, s.Uneven} {
		if r.tooMany(s.pace) {
			errs = append(errs, fmt.Errorf("%d of %d ids were refused for no fault, where the targets allow %.1f", r.Unexplained, r.IDs, r.allowed()))
		}
	}
	if excess := s.Odd.excess(s.pace); excess != "" {
		errs = append(errs, errors.New(excess))
	}
	return errors.Join(errs...)
}

// Rate is the one line by which engines are compared.
func (s *Summary) Rate() string {
	endless := 0
	if group := s.Failures[KindEndless]; group != nil {
		endless = group.Scenarios
	}
	return fmt.Sprintf("%d scenarios: %d wrong (%.2f%%), %d endless, %d failed otherwise; %.2f%% answered",
		s.Scenarios, s.WrongScenarios, 100*ratio(s.WrongScenarios, s.Scenarios), endless, s.FailedScenarios-s.WrongScenarios-endless, 100*s.AnsweredShare)
}

// BySeed lists every failed scenario.
func (s *Summary) BySeed() (all []Failure) {
	for _, group := range s.Failures {
		all = append(all, group.Examples...)
	}
	slices.SortFunc(all, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return all
}

func (s *Summary) add(f scenario.File, result outcome) {
	s.Scenarios++
	s.pace = max(s.pace, pace(result.IDsPerEpoch))
	s.EpochsChecked += result.EpochsChecked
	s.AnswersChecked += result.AnswersChecked
	s.Wrong += result.Wrong
	s.Asks.Add(result.Asks)
	s.Unlucky += result.Unlucky
	s.WeaklyChecked += result.WeaklyChecked
	if s.NodeEpochs += f.Nodes * result.EpochsChecked; f.Nodes >= large {
		s.LargeNodeEpochs += f.Nodes * result.EpochsChecked
	}
	switch s.Odd.add(result.odd); {
	case result.tooSlow:
		s.TooSlow.add(result)
	case f.Uneven():
		s.Uneven.add(result.refusals)
	default:
		s.Even.add(result.refusals)
	}
	for _, epoch := range result.Epochs {
		s.eligible += epoch.Eligible
		s.answered += epoch.Answered
	}
	s.AnsweredShare = float64(s.answered) / float64(max(s.eligible, 1))
	if len(result.Overlooked) > 0 {
		s.Overlooked.add(f, check.KindOverlooked, result.Overlooked[0].String())
	}
	if result.kind == "" {
		return
	}
	s.FailedScenarios++
	if result.Wrong > 0 || result.kind == KindPanic {
		s.WrongScenarios++
	}
	if s.Failures[result.kind] == nil {
		s.Failures[result.kind] = &Failures{}
	}
	s.Failures[result.kind].add(f, result.kind, result.detail)
}

func (group *Failures) add(f scenario.File, kind check.Kind, detail string) {
	group.Scenarios++
	group.Examples = append(group.Examples, Failure{f.Seed, kind, f.Nodes, len(f.Events), detail})
	slices.SortFunc(group.Examples, func(a, b Failure) int {
		return cmp.Or(cmp.Compare(a.Events, b.Events), cmp.Compare(a.Nodes, b.Nodes), cmp.Compare(a.Seed, b.Seed))
	})
}

// Shrink drops events and churn from a failing scenario for as long as it fails in the same way.
func Shrink(ctx context.Context, f scenario.File, options Options) (scenario.File, error) {
	original, err := options.playInTime(ctx, f)
	if err != nil || original.kind == "" {
		return f, cmp.Or(err, errors.New("the scenario does not fail, so there is nothing to shrink"))
	}
	for shrunk := true; shrunk; {
		shrunk = false
		for _, candidate := range simplifications(f) {
			result, err := options.playInTime(ctx, candidate)
			if err != nil {
				return f, err
			}
			if shrunk = result.kind == original.kind; shrunk {
				f = candidate
				break
			}
		}
	}
	return f, nil
}

func simplifications(f scenario.File) []scenario.File {
	var simpler []scenario.File
	try := func(applies bool, change func(*scenario.File)) {
		if candidate := f; applies {
			change(&candidate)
			simpler = append(simpler, candidate)
		}
	}
	try(f.Churn != scenario.Churn{}, func(c *scenario.File) { c.Churn = scenario.Churn{} })
	for i := range slices.Backward(f.Events) {
		try(true, func(c *scenario.File) { c.Events = slices.Concat(f.Events[:i], f.Events[i+1:]) })
	}
	try(f.Uneven(), func(c *scenario.File) { c.Lines = scenario.Lines{} })
	try(f.Lines.OddRouters > 0, func(c *scenario.File) { c.Lines.OddRouters = 0 })
	try(f.Network.Loss > 0, func(c *scenario.File) { c.Network.Loss = 0 })
	try(f.Network.Duplicate > 0, func(c *scenario.File) { c.Network.Duplicate = 0 })
	return simpler
}
