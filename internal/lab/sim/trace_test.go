package sim

import (
	"slices"
	"strings"
	"testing"
)

func TestATraceWithoutPacketsHasAllOtherLines(t *testing.T) {
	t.Parallel()
	traced := func(noPackets bool) []string {
		var out strings.Builder
		w := seatsWorld(t, calmSeats(t, 5), NoSabotage, 1)
		w.trace = &Trace{Out: &out, From: -10, To: 10, NoPackets: noPackets}
		playUntil(t, w, 0)
		return strings.Split(out.String(), "\n")
	}
	whole, brief := traced(false), traced(true)
	if len(brief) >= len(whole) || !strings.Contains(strings.Join(brief, "\n"), "node 4 starts as ") {
		t.Errorf("%d lines of %d are left: %q", len(brief), len(whole), brief)
	}
	isPacket := func(line string) bool { return strings.Contains(line, " sends ") || strings.Contains(line, " gets ") }
	if !slices.Equal(brief, slices.DeleteFunc(whole, isPacket)) {
		t.Errorf("more than the packets differ: %q", brief)
	}
}
