package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// Node 0 calls nodes 1 and 2, or only node 1, and fails at time 1.
func TestRoutersThatCanHaveNoAddressOfEachOtherAreCutOff(t *testing.T) {
	const kill = `{"at": 1, "do": "kill", "nodes": 0}`
	move := func(nodes string) string {
		return kill + `, {"at": 2, "do": "change_address", "nodes": "` + nodes + `"}`
	}
	for name, c := range map[string]struct {
		events string
		calls  callers
		from   time.Duration
	}{
		"node 0 could tell them of each other": {kill, callers{1: {0}, 0: {2}}, 0},
		"it never called":                      {kill, callers{1: {0}, 2: {0}}, time.Minute},
		"one moves":                            {move("1"), callers{0: {1, 2}, 1: {0}, 2: {0}}, 0},
		"both move":                            {move("1-2"), callers{0: {1, 2}, 1: {0}, 2: {0}}, 2 * time.Minute},
	} {
		w := smallWorld(t, 3, c.events, c.calls)
		w.hosts[2].seeds = w.addressesOf([]int{0})
		if playOut(t, w); (len(w.strangers) == 1) != (c.from != 0) || c.from != 0 && w.strangers[0].From != c.from {
			t.Errorf("%s: got %v, want a cut from %v", name, w.strangers, c.from)
		}
		for _, cut := range w.strangers {
			if cut.SideOf(0) == cut.SideOf(1) || cut.SideOf(0) == cut.SideOf(2) {
				t.Errorf("%s: the node that is down is on the side of another: %v", name, cut.Side)
			}
		}
	}
}

// Node 0 is the seed of all, and calls the others. Each case has a twin in which nodes 1 and 2 could meet.
func TestAnAddressCountsOnlyWhereItCouldGetAndBeUsed(t *testing.T) {
	const (
		kill    = `{"at": 2, "do": "kill", "nodes": 0}`
		cutBoth = `{"at": 2, "do": "partition", "nodes": "1-2"}`
		// Node 2 has always heard of node 1, but its own new address gets to node 0 only.
		moveUntold = `{"at": 1, "do": "partition", "nodes": 1, "for": 1}, {"at": 1.5, "do": "change_address", "nodes": 2}, `
		moveTold   = `{"at": 1, "do": "change_address", "nodes": 2}, `
		hide       = `{"at": 2, "do": "dial_out_only", "nodes": 1}, `
		block      = `{"at": 2, "do": "block_pairs", "nodes": "0-1", "value": 1}`
		moveBoth   = `{"at": 1.5, "do": "change_address", "nodes": 1}, `
	)
	star := callers{0: {1, 2}, 1: {0}, 2: {0}}
	for name, c := range map[string]struct {
		nodes  int
		events string
		apart  bool
	}{
		"both moved while one was cut off":                {3, moveUntold + moveBoth + kill, true},
		"one moved while the other was cut off":           {3, moveUntold + kill, false},
		"their go-between is across a cut":                {3, moveUntold + moveBoth + cutBoth, true},
		"they need no go-between across the cut":          {3, moveUntold + cutBoth, false},
		"the one whose address is known is behind NAT":    {3, moveUntold + hide + kill, true},
		"the one behind NAT has been told of the other":   {3, moveTold + hide + kill, false},
		"it is blocked from the only one that it knows":   {3, moveUntold + hide + block, true},
		"it is blocked from one of two that it knows":     {3, moveTold + hide + block, false},
		"both moved, in a mesh of a few hundred":          {200, moveUntold + moveBoth + `{"at": 2, "do": "kill", "nodes": "3-199"}, ` + kill, true},
		"one moved, in a mesh of a few hundred":           {200, moveUntold + `{"at": 2, "do": "kill", "nodes": "3-199"}, ` + kill, false},
		"both moved, and their go-between is still there": {3, moveUntold + strings.TrimSuffix(moveBoth, ", "), false},
	} {
		w := smallWorld(t, c.nodes, c.events, star)
		w.hosts[2].seeds = w.addressesOf([]int{0})
		playOut(t, w)
		const late = 3 * time.Minute
		apart := slices.ContainsFunc(w.strangers, func(cut scenario.Cut) bool { return cut.From <= late && late < cut.To && cut.Blocks(1, 2) })
		if apart != c.apart {
			t.Errorf("%s: apart is %v, with %v", name, apart, w.strangers)
		}
	}
}

// Nodes 2 and 3 get copies of a disk at time 1, and node 0, through which they had heard of each other, fails.
func TestACopiedDiskKnowsWhatItsSourceKnewOfOthers(t *testing.T) {
	clone := func(nodes string, source int) string {
		return fmt.Sprintf(`{"at": 1, "do": "restart_cloned_disk", "nodes": %q, "for": 0.5, "value": %d}, `, nodes, source)
	}
	const kill = `{"at": 1.2, "do": "kill", "nodes": "0-1"}`
	for name, c := range map[string]struct {
		events string
		apart  bool
	}{
		"the source knew both":    {clone("2-3", 0) + kill, false},
		"the source knew neither": {clone("2-3", 1) + kill, true},
	} {
		w := smallWorld(t, 4, c.events, callers{0: {2, 3}, 2: {0}, 3: {0}})
		for node := range w.hosts[1:] {
			w.hosts[1+node].seeds = w.addressesOf([]int{0})
		}
		playOut(t, w)
		const late = 3 * time.Minute
		apart := slices.ContainsFunc(w.strangers, func(cut scenario.Cut) bool { return cut.From <= late && late < cut.To && cut.Blocks(2, 3) })
		if apart != c.apart {
			t.Errorf("%s: apart is %v, with %v", name, apart, w.strangers)
		}
	}
}

// Node 0 has failed, but its last packets have told the other two of each other.
func TestAPacketBetweenStrangersEndsTheirCut(t *testing.T) {
	w := smallWorld(t, 3, `{"at": 1, "do": "kill", "nodes": 0}`, callers{1: {0}, 2: {0}})
	w.hosts[2].seeds = w.addressesOf([]int{0})
	playOut(t, w)
	const now = 2 * time.Minute
	apart := func() bool {
		return slices.ContainsFunc(w.strangers, func(cut scenario.Cut) bool { return now < cut.To && cut.Blocks(1, 2) })
	}
	if !apart() {
		t.Fatalf("they are no strangers to begin with: %v", w.strangers)
	}
	w.up[1], w.up[2] = true, true
	w.books[1].add(2)
	w.books[2].add(1)
	if w.tell(&packet{from: 1, to: 2}, now); apart() {
		t.Errorf("the cut outlasts a packet across it: %v", w.strangers)
	}
}
