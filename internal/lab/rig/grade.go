package rig

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/mesh"
)

// Summary is the grade of a run on real processes.
type Summary struct {
	Scenario     string      `json:"scenario"`
	Seed         uint64      `json:"seed"`
	EpochSeconds float64     `json:"epoch_s"`
	Engine       mesh.Engine `json:"engine,omitempty"`
	StepSeconds  float64     `json:"step_s"`
	Nodes        int         `json:"nodes"`
	// Processes counts every start: the first nodes, joiners and restarts.
	Processes int `json:"processes"`
	Machines  int `json:"machines"`
	// MachinesWatched leaves out those that were lost with their histories.
	MachinesWatched     int `json:"machines_watched"`
	LargestHistoryBytes int `json:"largest_history_bytes,omitempty"`
	Faults              int `json:"outside_faults"`

	// CalmShare is the answered share of the CalmEpochs graded epochs that no fault from outside touched.
	CalmShare  float64 `json:"answered_share_outside_faults"`
	CalmEpochs int     `json:"epochs_outside_faults"`
	Costs      []Cost  `json:"costs,omitempty"`

	SentMean float64 `json:"sent_bytes_per_s_mean"`
	SentMax  float64 `json:"sent_bytes_per_s_max"`
	// CPU and memory are those of one node process under the lab's queries, as its kernel reports them.
	CPUPercent     float64 `json:"cpu_percent_of_a_core_mean"`
	PrivateMiBMean float64 `json:"private_mib_mean"`
	PrivateMiBMax  float64 `json:"private_mib_max"`

	// MachineCPUPercent is the median machine's, with all that runs on it, once grading had begun.
	MachineCPUPercent float64 `json:"machine_cpu_percent_mean"`

	// NetworkFault, unless empty, says how the lab's own network was worse than the scenario. The checker is not told of that.
	NetworkFault string `json:"network_fault,omitempty"`

	// Starved counts the half epochs for which a process was blurred because its machine kept it waiting.
	Starved int `json:"half_epochs_starved"`

	// SlowestJoinSeconds is the longest that a process took to reach a peer, once grading had begun.
	SlowestJoinSeconds float64 `json:"slowest_join_s"`
	// Unjoined counts processes that ran to the end, for over an epoch, and were never seen to reach one.
	Unjoined       int      `json:"never_joined"`
	RecordsChecked int      `json:"records_checked_after_restart"`
	Troubles       []string `json:"troubles,omitempty"`
	Remarks        Remarks  `json:"remarks,omitempty"`
	Vitals         Vitals   `json:"vitals,omitempty"`

	check.Report

	// Showings and Load are for the chart.
	Showings []check.Showing `json:"-"`
	Load     []LoadSample    `json:"-"`

	file scenario.File
}

// Grade checks what the machines saw against what happened to them. Faults are in order of time.
// Slack is how far the machines' clocks may be from each other and from the fault log's.
func Grade(histories []*History, faults []Fault, slack time.Duration) (*Summary, error) {
	if len(histories) == 0 {
		return nil, errors.New("there is no history to grade")
	}
	p, err := newPlay(histories[0].Setup)
	if err != nil {
		return nil, err
	}
	scripts := p.scripts(func(int) bool { return true })
	fates, err := p.fates(histories, faults, scripts)
	if err != nil {
		return nil, err
	}
	s := &Summary{
		Scenario: p.Scenario.Name, Seed: p.Scenario.Seed, EpochSeconds: p.Epoch.Seconds(), Engine: p.Engine, StepSeconds: p.schedule().Step.Seconds(),
		Nodes: p.Scenario.Nodes, Machines: p.Machines, MachinesWatched: len(histories), Faults: len(faults), file: p.Scenario,
	}
	truth := check.NewHistory(p.plan, p.origin)
	truth.Step = p.schedule().Step
	sure, possible := p.cuts(faults)
	truth.Cuts, truth.PossibleCuts, truth.Slack = append(truth.Cuts, sure...), append(truth.PossibleCuts, possible...), slack
	for node := range p.plan.Records {
		f := fates[p.machineOf(node)]
		events := p.events(f, node, scripts[node])
		if p.plan.Line(node).BadClock() {
			truth.SpoilClock(node, scripts[node][0].At)
		}
		(&biography{truth: truth, node: node, script: scripts[node]}).tell(events, f.blows)
		if f.history != nil {
			for _, span := range f.history.Nodes[p.localOf(node)].Starved {
				truth.Hamper(node, span)
				s.Starved++
			}
		}
		if f.history != nil && !f.history.Finished {
			truth.Unwatch(node, f.history.Until)
		}
		s.countStarts(p, events, f)
	}
	grader, known := check.NewGrader(truth), map[string]*check.Answer{}
	for _, h := range histories {
		if err := p.observe(grader, h, known); err != nil {
			return nil, err
		}
	}
	s.Report = grader.Report()
	s.Showings, s.Load = grader.Showings(), p.loadOf(histories)
	s.addMachines(histories)
	s.addCalmShare(p, faults)
	s.Costs = p.costsOf(faults, s.Epochs)
	return s, nil
}

func (p *play) fates(histories []*History, faults []Fault, scripts map[int][]scenario.Step) ([]fate, error) {
	byMachine := make([]*History, p.Machines)
	for _, h := range histories {
		if h.Setup.digest() != p.digest() {
			return nil, fmt.Errorf("the histories of machines %d and %d are from different runs", histories[0].Machine, h.Machine)
		}
		if err := h.fits(scripts, len(p.plan.Records)); err != nil {
			return nil, err
		}
		if other := byMachine[h.Machine]; other != nil {
			return nil, fmt.Errorf("machine %d has two histories; give only its latest", h.Machine)
		}
		byMachine[h.Machine] = h
	}
	fates, errs := make([]fate, p.Machines), make([]error, p.Machines)
	for machine, h := range byMachine {
		fates[machine], errs[machine] = p.fateOf(machine, h, faults)
	}
	return fates, errors.Join(errs...)
}

func (p *play) observe(grader *check.Grader, h *History, known map[string]*check.Answer) error {
	answers, err := h.Answers.unpack(known)
	if err != nil {
		return fmt.Errorf("machine %d: %w", h.Machine, err)
	}
	var seen []check.Sighting
	for local, log := range h.Nodes {
		seen = seen[:0]
		for _, s := range log.Sightings {
			seen = append(seen, check.Sighting{
				Answer: answers[s.Answer], First: time.Duration(s.First) * p.tick(), Last: time.Duration(s.Last) * p.tick(), ByID: s.ByID,
			})
		}
		grader.Observe(p.nodeAt(h.Machine, local), seen)
	}
	return nil
}

func (s *Summary) countStarts(p *play, events []event, f fate) {
	unjoined := false
	for _, e := range events {
		switch e.Do {
		case scenario.Start:
			s.Processes++
			unjoined = e.Joining == 0 && e.At.duration() < p.plan.Length()-p.Epoch
			if e.At+e.Joining > 0 && f.lost == scenario.Forever {
				s.SlowestJoinSeconds = max(s.SlowestJoinSeconds, e.Joining.duration().Seconds())
			}
		case scenario.Crash, scenario.Leave:
			unjoined = false
		default:
		}
	}
	if unjoined && f.lost == scenario.Forever {
		s.Unjoined++
	}
}

func (s *Summary) addMachines(histories []*History) {
	const mib = 1 << 20
	var used usage
	for _, h := range histories {
		used.add(h.Usage)
		if h.Strain.Overflow > 0 || h.Strain.Lag > h.Setup.Epoch/30 { // the promises' blur
			s.NetworkFault = fmt.Sprintf("the machine was so busy that the lab's network was up to %s late and dropped %d packets",
				h.Strain.Lag.Round(time.Millisecond), h.Strain.Overflow)
		}
		s.LargestHistoryBytes = max(s.LargestHistoryBytes, h.fileBytes)
		s.RecordsChecked += h.RecordsChecked
		s.Troubles = append(s.Troubles, h.Troubles...)
		for epoch, v := range h.Vitals {
			s.Vitals.add(epoch, v)
		}
		for epoch, remarks := range h.Remarks {
			for remark, nodes := range remarks {
				s.Remarks.add(epoch, remark, nodes)
			}
		}
	}
	s.Troubles = s.Troubles[:min(len(s.Troubles), maxTroubles)]
	graded := slices.DeleteFunc(slices.Clone(s.Load), func(l LoadSample) bool { return l.At <= 0 })
	for _, l := range graded {
		s.MachineCPUPercent += l.Busy.Median / float64(len(graded))
	}
	if used.NodeSeconds > 0 {
		s.SentMean, s.SentMax = used.SentBytes/used.NodeSeconds, used.MaxSentPerSecond
		s.CPUPercent = 100 * used.CPUSeconds / used.NodeSeconds
		s.PrivateMiBMean, s.PrivateMiBMax = used.PrivateByteSeconds/used.NodeSeconds/mib, float64(used.MaxPrivateBytes)/mib
	}
}

// addCalmShare leaves out a fault's own epochs: those that were running, or waiting
// for their answer, while it took effect. A heal takes a quarter of an epoch more.
func (s *Summary) addCalmShare(p *play, faults []Fault) {
	eligible, answered := 0, 0
	for _, grade := range s.Epochs {
		end := p.plan.Time(grade.End)
		if slices.ContainsFunc(faults, func(f Fault) bool {
			w := p.window(f)
			if f.Kind == Heal {
				w.To += p.Epoch / 4
			}
			return w.From < end+p.Epoch/2 && w.To > end-p.Epoch
		}) {
			continue
		}
		s.CalmEpochs++
		eligible, answered = eligible+grade.Eligible, answered+grade.Answered
	}
	if eligible > 0 {
		s.CalmShare = float64(answered) / float64(eligible)
	}
}

// Verdict is nil if the run passes, and otherwise says how it failed.
// The scenario's least answered share does not apply to the outside faults' own epochs.
func (s *Summary) Verdict() error {
	report := s.Report
	if s.Faults > 0 && s.CalmEpochs > 0 {
		report.AnsweredShare = s.CalmShare
	}
	errs := []error{report.Verdict(s.file)}
	if errs[0] != nil && s.NetworkFault != "" {
		errs[0] = fmt.Errorf("%w\nthe run may be void: %s; repeat it with fewer nodes, more cores or a longer epoch", errs[0], s.NetworkFault)
	}
	for _, trouble := range s.Troubles {
		errs = append(errs, errors.New(trouble))
	}
	return errors.Join(errs...)
}
