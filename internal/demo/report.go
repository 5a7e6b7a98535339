package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// side is how the nodes on one side of a cut, or in the whole mesh, did in one epoch.
type side struct {
	covered []mesh.Record
	// lines and scope are those of the commonest answer, or of one that is wrong.
	lines                  []line
	scope                  string
	nodes, answered, wrong int
	// overcounted is set if an answer has more routers than ran, which no pause explains.
	overcounted bool
	// counts holds each different count that was served.
	counts map[string]bool
}

// judge checks each distinct reply of one side against that side's truth.
func judge(q *mesh.Questions, p *poll, away bool) (side, error) {
	s := side{nodes: p.asked[away], counts: map[string]bool{}}
	for _, m := range p.members {
		if m.away == away && m.started.Before(p.start) {
			s.covered = append(s.covered, m.record)
		}
	}
	facts, most := factsOf(q, s.covered), 0
	for body, nodes := range p.replies[away] {
		var answer tidepool.Answer
		if err := json.Unmarshal([]byte(body), &answer); err != nil {
			return s, fmt.Errorf("a node's answer cannot be read: %w", err)
		}
		lines := compare(facts, answer.Figures)
		s.answered += nodes
		s.overcounted = s.overcounted || answer.Count.Served && answer.Count.Low > float64(len(s.covered))
		s.counts[fmt.Sprintf("%.0f", answer.Count.Value)] = true
		if slices.ContainsFunc(lines, line.wrong) {
			s.lines, s.scope, s.wrong = lines, answer.Scope.Kind, s.wrong+nodes
		} else if s.wrong == 0 && nodes > most {
			s.lines, s.scope, most = lines, answer.Scope.Kind, nodes
		}
	}
	return s, nil
}

// report prints one epoch.
func (s *show) report(ctx context.Context, p *poll) error {
	var sides []side
	for _, away := range []bool{false, true} {
		if side, err := judge(s.questions, p, away); err != nil {
			return err
		} else if side.nodes > 0 {
			sides = append(sides, side)
		}
	}
	wrong := slices.ContainsFunc(sides, func(s side) bool { return s.wrong > 0 })
	if err := s.noticeEnded(); err != nil {
		return err
	}
	if wrong {
		s.noticeMeddling(ctx)
		s.noticePauses(ctx)
	}
	title := fmt.Sprintf("Epoch %d, ended %s", p.epoch, p.end.Local().Format(time.TimeOnly))
	if p.replaced > 0 {
		title += fmt.Sprintf("; %d crashed during it and were replaced", p.replaced)
	}
	switch {
	case wrong && s.relay.guestSince(p.start):
		s.printUnchecked(title, sides, "the demo does not know the record of a node that it did not start")
	case wrong && s.blurred.After(p.start):
		s.printUnchecked(title, sides, s.whyBlurred)
	case wrong && s.paused.After(p.start) && !slices.ContainsFunc(sides, func(s side) bool { return s.overcounted }):
		s.printUnchecked(title, sides, "some nodes were paused, or the machine is too busy for this many")
	default:
		if wrong && s.missed == nil {
			s.missed = fmt.Errorf("some answers missed the truth, first in epoch %d", p.epoch)
		}
		s.printSides(title, sides)
		// Few nodes mix in a mesh's first epochs, and a picture of few shows little.
		const enoughTurns, patience = 16, 4
		if s.reported++; s.mixedAsOne(p, sides) && !s.estimatesShown && (len(p.turns) >= min(enoughTurns, len(p.members)) || s.reported > patience) {
			s.estimatesShown = printEstimates(s.out, s.questions, sides[0].covered, p.turns)
		}
	}
	return nil
}

// mixedAsOne reports whether the estimates of a pass were of all the routers that the demo knows it to cover.
func (s *show) mixedAsOne(p *poll, sides []side) bool {
	return len(sides) == 1 && sides[0].answered > 0 && !s.blurred.After(p.start) && !s.relay.guestSince(p.start)
}

func (s *show) printUnchecked(title string, sides []side, why string) {
	counts := map[string]bool{}
	for _, side := range sides {
		maps.Copy(counts, side.counts)
	}
	fmt.Fprintf(s.out, "%s: the nodes count %s routers. Not checked: %s.\n", title, strings.Join(slices.Sorted(maps.Keys(counts)), " or "), why)
}

// printSides prints the tables only if they have changed, which leaves the user room to type.
func (s *show) printSides(title string, sides []side) {
	var gist strings.Builder
	var all side
	for _, side := range sides {
		fmt.Fprint(&gist, side.scope, side.wrong)
		for _, l := range side.lines {
			fmt.Fprint(&gist, l.truth, l.served.Served)
		}
		all.nodes, all.answered, all.wrong = all.nodes+side.nodes, all.answered+side.answered, all.wrong+side.wrong
	}
	switch {
	case all.answered == 0:
		fmt.Fprintf(s.out, "%s: not converged. The nodes refuse rather than guess.\n", title)
	case gist.String() == s.lastTable:
		fmt.Fprintf(s.out, "%s: as before. %s\n", title, all.score())
	default:
		s.lastTable = gist.String()
		fmt.Fprintf(s.out, "\n%s\n", title)
		for _, side := range sides {
			if len(sides) > 1 {
				fmt.Fprintf(s.out, "On the side with %d nodes:\n", side.nodes)
			}
			s.printTable(side)
		}
	}
}

func (s side) score() string {
	return fmt.Sprintf("%d of %d nodes answered; the bounds of %d contain the truth.", s.answered, s.nodes, s.answered-s.wrong)
}

func (s *show) printTable(side side) {
	if side.answered == 0 {
		fmt.Fprintln(s.out, "  Not converged: the nodes refuse rather than guess.")
		return
	}
	table := tabwriter.NewWriter(s.out, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "  \tanswer\ttruth\n  scope\t%s\t\n", side.scope)
	for _, l := range side.lines {
		n, answer := l.served, "not converged"
		if n.Served {
			margin := max(n.High-n.Value, n.Value-n.Low)
			if margin < 1e-15*math.Abs(n.Value) { // only the rounding of an exact fraction
				margin = 0
			}
			answer = fmt.Sprintf("%.6g ± %.2g", n.Value, margin)
		}
		fmt.Fprintf(table, "  %s\t%s\t%.6g\n", l.name, answer, l.truth)
	}
	table.Flush()
	fmt.Fprintln(s.out, side.score())
}
