package check

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/cases"
	"tidepool.example/tidepool/internal/lab/scenario"
)

func TestTheTableOfCases(t *testing.T) { try(t, cases.All()) }

func try(t *testing.T, all []cases.Case) { tryWithStep(t, all, cases.Epoch/2) }

func tryWithStep(t *testing.T, all []cases.Case, step time.Duration) {
	promises := map[Kind]cases.Promise{
		KindCoverage: cases.Numbers, KindInconsistent: cases.Numbers, KindOtherSide: cases.Numbers,
		KindUnlabeled: cases.Label, KindMislabeled: cases.Label, KindScope: cases.Label, KindSameSide: cases.Label,
	}
	for _, c := range all {
		t.Run(c.Name, func(t *testing.T) {
			h := historyOf(c)
			h.Step = step
			g := NewGrader(h)
			served := observe(t, g, c.Replies...)
			r, last := g.Report(), c.Replies[len(c.Replies)-1]
			if r.AnswersChecked != served || r.Wrong != min(len(c.Broken), 1) || promises[r.firstKind()] != c.Broken ||
				r.Wrong > 0 && (r.Findings[0].Node != last.By || r.Findings[0].End != last.End) {
				t.Errorf("of %d answers %d are wrong, want %q: %v", r.AnswersChecked, r.Wrong, c.Broken, r.Findings)
			}
		})
	}
}

func observe(t *testing.T, g *Grader, replies ...cases.Reply) (served int) {
	t.Helper()
	sightings := map[int][]Sighting{}
	var servers []int
	for _, reply := range replies {
		var a Answer
		body, err := reply.Body()
		if err != nil || json.Unmarshal(body, &a) != nil {
			t.Fatalf("%s: %v", body, err)
		}
		a.Epoch.ID = g.history.epochEndingAt(at(reply.End))
		for _, node := range reply.Servers() {
			if served++; sightings[node] == nil {
				servers = append(servers, node)
			}
			sightings[node] = append(sightings[node], Sighting{Answer: &a, First: at(reply.ServedAt()), Last: at(reply.ServedAt())})
		}
	}
	for _, node := range servers {
		g.Observe(node, sightings[node])
	}
	return served
}

func recordOf(node int) scenario.Record {
	r := cases.RecordOf(node)
	return scenario.Record{UplinkMbps: r.UplinkMbps, Loss: r.Loss, Region: r.Region}
}

func spanOf(f cases.Fault) span {
	if f.Until == 0 {
		return span{From: at(f.At), To: scenario.Forever}
	}
	return span{From: at(f.At), To: at(f.Until)}
}

// planOf holds what a case does to the network.
func planOf(c cases.Case) *scenario.Plan {
	count := c.Nodes
	for _, f := range c.Faults {
		count = max(count, slices.Max(f.Nodes)+1)
	}
	p := &scenario.Plan{Epoch: cases.Epoch, Records: make([]scenario.Record, count)}
	p.File.Epochs, p.File.Records.Regions = 8, len(cases.Regions())
	for node := range count {
		p.Lines = append(p.Lines, p.Line(node))
	}
	for _, f := range c.Faults {
		cut := scenario.Cut{Span: spanOf(f), Side: slices.Repeat([]int32{1}, count), Region: len(f.Nodes) == cases.SmallRegion && f.Nodes[0] == 0}
		loss := scenario.Condition{Span: spanOf(f), Kind: scenario.DoSetLoss, Share: 0.9, Nodes: make([]bool, count)}
		uplink := scenario.Uplink{First: int32(f.Nodes[0]), End: int32(f.Nodes[0] + len(f.Nodes))}
		for _, node := range f.Nodes {
			cut.Side[node], loss.Nodes[node] = 0, true
			if f.Do == cases.DropUplink {
				p.Lines[node].Uplink = uplink
			}
			if f.Do == cases.OtherQuestions {
				p.Lines[node].Odd = scenario.OddOtherRevision
			}
		}
		switch f.Do {
		case cases.Cut:
			p.Cuts = append(p.Cuts, cut)
		case cases.PoorLine, cases.Unanswered:
			p.Conditions = append(p.Conditions, loss)
		case cases.DropUplink:
			p.Drops = append(p.Drops, scenario.Drop{Span: spanOf(f), Uplink: uplink})
		default:
		}
	}
	return p
}

func historyOf(c cases.Case) *History {
	h := NewHistory(planOf(c), cases.Time(0))
	for node := range c.Nodes {
		h.Start(node, at(cases.Founded), recordOf(node), scenario.EmptyDisk)
	}
	var phase time.Duration // of the ends that the replies name
	if len(c.Replies) > 0 {
		phase = at(c.Replies[0].End) % (cases.Epoch / 2)
	}
	for _, f := range c.Faults {
		end := (at(f.At) - phase).Truncate(cases.Epoch/2) + phase
		if h.reached[end] == nil {
			h.NoteReached(end, map[int][]int{})
		}
		for _, node := range f.Nodes {
			h.reached[end][node] = f.Reached
			h.undergo(node, f.Do, spanOf(f))
		}
	}
	return h
}

func (h *History) undergo(node int, do cases.Verb, during span) {
	switch do {
	case cases.Leave, cases.Crash, cases.Wipe:
		if do == cases.Leave {
			h.Leave(node, during.From)
		}
		h.Stop(node, during.From)
		if during.To != scenario.Forever {
			h.Start(node, during.To, recordOf(node), map[bool]scenario.Disk{true: scenario.EmptyDisk}[do == cases.Wipe])
		}
	case cases.Join:
		h.Start(node, during.From, recordOf(node), scenario.EmptyDisk)
	case cases.Pause:
		h.Pause(node, during.From)
		h.Resume(node, during.To)
	case cases.Blackout:
		h.mishaps(node).blackouts = append(h.mishaps(node).blackouts, during)
	case cases.Unanswered:
		h.NoteSilence(node, during)
	case cases.AcceptLosses:
		h.AcceptLosses(node, during.From)
	case cases.WrongClock:
		h.SpoilClock(node, at(cases.Founded))
	default:
	}
}

func at(lengths float64) time.Duration { return time.Duration(lengths * float64(cases.Epoch)) }
