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

// leastUnevenShare is the part of the calm epochs' answers that uneven lines must give. Even lines must give all.
const leastUnevenShare = 0.99

// attendedEnds lists the epochs whose answers the run lasted long enough to ask for.
func (h *history) attendedEnds() (ends []float64) {
	for end := 1.0; end+1 < h.runs[len(h.runs)-1].ended.from; end += 0.5 {
		ends = append(ends, end)
	}
	return ends
}

func (v *verdict) report(t *testing.T, uneven bool) {
	ends, figures, wrong, weak := map[float64]map[string]int{}, 0, 0, 0
	for _, s := range v.answers {
		if ends[s.end] == nil {
			ends[s.end] = map[string]int{}
		}
		ends[s.end][fmt.Sprintf("%s of %.0f", s.answer.Scope.Kind, s.answer.figures["/count"].value)]++
		if figures += len(s.answer.figures); s.wrong {
			wrong++
		} else if s.weak {
			weak++
		}
	}
	var table strings.Builder
	var all attendance
	for _, end := range v.attendedEnds() {
		a := v.attend(end, uneven)
		all = attendance{all.up + a.up, all.answered + a.answered, all.calm + a.calm, all.calmAnswered + a.calmAnswered}
		fmt.Fprintf(&table, "\n%5.1f  %3d of %3d  %v", end, a.answered, a.up, ends[end])
	}
	t.Logf("by epoch: its end, the untroubled nodes that answered, and how many processes served what%s", &table)
	t.Logf("total: %d replies, %d answers with %d figures in %d epochs, %d wrong, %d checked only figure by figure; answered %d of %d, and %d of %d when calm; %d machine stalls",
		len(v.exchanges), len(v.answers), figures, len(ends), wrong, weak, all.answered, all.up, all.calmAnswered, all.calm, len(v.stalls))
	if len(v.stalls) > 0 {
		t.Logf("the machine stood still during %.3f", v.stalls[:min(len(v.stalls), 20)])
	}
	if all.calm == 0 {
		t.Error("no epoch was calm, so refusing everything would have passed")
	}
	if uneven && float64(all.calmAnswered) >= leastUnevenShare*float64(all.calm) {
		delete(v.findings, "answered")
	}
	for _, check := range slices.Sorted(maps.Keys(v.findings)) {
		list := v.findings[check]
		t.Errorf("%s: %d findings\n%s", check, len(list), strings.Join(list[:min(len(list), findingsShown)], "\n"))
	}
}

// keepLog saves the end of what a process has logged.
func (m *mesh) keepLog(p *process) {
	if *keep != "" {
		must(m.t, os.WriteFile(filepath.Join(*keep, fmt.Sprintf("node%d-from-%.3f.log", p.node, p.began.from)), []byte(p.Log()), 0o600))
	}
}

// save writes each exchange as a line of JSON. A body stands only where it is first seen, and has a number.
func (h *history) save(t *testing.T) {
	if *keep == "" {
		return
	}
	file, err := os.Create(filepath.Join(*keep, "exchanges.jsonl"))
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
