//go:build linux

package audit

import (
	"bufio"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const findingsShown = 4

func (v *verdict) report(t *testing.T) {
	ends, figures := map[float64]map[string]int{}, 0
	for s := range v.answers {
		end := v.epoch(s.answer.Epoch.ID).to
		if ends[end] == nil {
			ends[end] = map[string]int{}
		}
		ends[end][fmt.Sprintf("%s of %v", s.answer.Scope.Kind, s.answer.figures["/count"].value)]++
		figures += len(s.answer.figures)
	}
	var table strings.Builder
	eligible, answered := 0, 0
	for end := 1.0; end+1 < v.runs[len(v.runs)-1].ended.from; end += 0.5 {
		up, did := v.attendance(end)
		eligible, answered = eligible+up, answered+did
		fmt.Fprintf(&table, "\n%5.1f  %3d of %3d  %v", end, did, up, ends[end])
	}
	t.Logf("by epoch: its end, the nodes that answered, and how many processes served what%s", &table)
	t.Logf("total: %d replies, %d answers with %d figures in %d epochs, %d wrong; answered %d of %d, of which %d owed; %d machine stalls",
		len(v.exchanges), len(v.answers), figures, len(ends), len(v.wrong), answered, eligible, v.owed, len(v.stalls))
	if len(v.stalls) > 0 {
		t.Logf("the machine stood still during %.3f", v.stalls)
	}
	if v.owed == 0 {
		t.Error("no epoch was calm, so refusing everything would have passed")
	}
	for _, check := range slices.Sorted(maps.Keys(v.findings)) {
		list := v.findings[check]
		t.Errorf("%s: %d findings\n%s", check, len(list), strings.Join(list[:min(len(list), findingsShown)], "\n"))
	}
}

// attendance counts the nodes that were up through an epoch and one length more, and those of them that answered it.
func (v *verdict) attendance(end float64) (up, answered int) {
	for _, r := range v.runs {
		if s := (span{end - 1, end + 1}); r.surely().contains(s) && !r.pausedIn(s) {
			up++
			if v.answered(r, end) {
				answered++
			}
		}
	}
	return up, answered
}

// save writes each exchange as a line of JSON. A body stands only where it is first seen, and has a number.
func (h *history) save(t *testing.T) {
	file, err := os.Create(filepath.Join(t.ArtifactDir(), "exchanges.jsonl"))
	must(t, err)
	out, numbers := bufio.NewWriter(file), map[string]int{}
	for _, x := range h.exchanges {
		line := map[string]any{
			"node": x.run.node, "sent": x.from, "received": x.to, "call": x.method + " " + x.path, "request": x.request, "status": x.status,
		}
		if numbers[x.body] == 0 {
			numbers[x.body] = len(numbers) + 1
			line["body"] = x.body
		}
		line["body_number"] = numbers[x.body]
		fmt.Fprintln(out, toJSON(line))
	}
	must(t, out.Flush())
	must(t, file.Close())
}
