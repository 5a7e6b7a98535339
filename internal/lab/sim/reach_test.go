package sim

import (
	"net/netip"
	"reflect"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// callers has each node send to those listed for it, once a second from time 0. It never serves.
type callers map[int32][]int32

type caller struct {
	host  *Host
	peers []int32
	next  time.Duration
}

func (c callers) Kinds() []string { return []string{"call"} }

func (c callers) Start(_ Boot, host *Host, now time.Duration) Process {
	return &caller{host, c[host.index], now}
}

func (c *caller) Tick(now time.Duration) {
	if c.next = now + time.Second; c.host.shard.now < 0 {
		return
	}
	for _, peer := range c.peers {
		c.host.Send(addressOf(peer, firstPort), []byte{0})
	}
}

func (c *caller) Receive(time.Duration, netip.AddrPort, uint64, []byte) {}
func (c *caller) NextTick() time.Duration                               { return c.next }
func (c *caller) SetRecord(time.Duration, scenario.Record)              {}

func smallWorld(t *testing.T, nodes int, events string, protocol Protocol) *world {
	t.Helper()
	return newWorld(smallPlan(t, nodes, events), protocol, Options{})
}

func playOut(t *testing.T, w *world) Report {
	t.Helper()
	report, err := w.run(t.Context(), nil)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// Nodes 0 to 2 are cut off from nodes 3 and 4, from 1 to 4.
func TestBlockedPairsAreACutOnlyWhereTheyLeaveNoPath(t *testing.T) {
	const cut = `{"at": 1, "do": "partition", "nodes": "0-2", "for": 3}, `
	island := func(from, to int, sides ...int32) []scenario.Cut {
		return []scenario.Cut{{Span: scenario.Span{From: time.Duration(from) * time.Minute, To: time.Duration(to) * time.Minute}, Side: sides}}
	}
	block := func(nodes string) string {
		return `{"at": 2, "do": "block_pairs", "nodes": "` + nodes + `", "value": 1, "for": 4}`
	}
	for name, c := range map[string]struct {
		events string
		want   []scenario.Cut
	}{
		"a side of two, until the heal": {block("3-4"), island(2, 4, 0, 0, 0, 0, 1)},
		"the last two, after the heal":  {block("3-4") + `, {"at": 4.5, "do": "kill", "nodes": "0-2"}, {"at": 5, "do": "kill", "nodes": 3}`, append(island(2, 4, 0, 0, 0, 0, 1), scenario.Cut{Span: scenario.Span{From: 270 * time.Second, To: 5 * time.Minute}, Side: []int32{0, 0, 0, 0, 1}})},
		"a pair with a go-between":      {block("0-1"), nil},
		"a pair across the cut":         {block("2-3"), nil},
		"the go-between dies":           {block("0-1") + `, {"at": 3, "do": "kill", "nodes": 2}`, island(3, 4, 0, 1, 0, 0, 0)},
		"one of the two dies":           {block("3-4") + `, {"at": 3, "do": "kill", "nodes": 4}`, island(2, 3, 0, 0, 0, 0, 1)},
	} {
		w := smallWorld(t, 5, cut+c.events, callers{})
		if playOut(t, w); !reflect.DeepEqual(w.islands, c.want) {
			t.Errorf("%s: got %v, want %v", name, w.islands, c.want)
		}
	}
}

// Nodes 0 and 1 are blocked from each other from 2 to 3. All but node 0 may be behind NAT.
func TestARouterBehindNATIsCutOffIfBlockedFromAllThatItCanDial(t *testing.T) {
	const block = `{"at": 2, "do": "block_pairs", "nodes": "0-1", "value": 1, "for": 1}`
	for name, c := range map[string]struct {
		nodes  int
		hidden string
		calls  callers
		apart  bool
	}{
		"the others are behind NAT":   {3, "1-2", callers{}, true},
		"many others are behind NAT":  {30, "1-29", callers{}, true},
		"it can dial another":         {30, "1-28", callers{}, false},
		"the others can dial it":      {3, "2", callers{}, false},
		"two keep a hole open":        {3, "1-2", callers{1: {2}, 2: {1}}, false},
		"only one of them ever sends": {3, "1-2", callers{1: {2}}, true},
	} {
		w := smallWorld(t, c.nodes, `{"at": 1, "do": "dial_out_only", "nodes": "`+c.hidden+`"}, `+block, c.calls)
		var want []scenario.Cut
		if c.apart {
			want = []scenario.Cut{{Span: scenario.Span{From: 2 * time.Minute, To: 3 * time.Minute}, Side: make([]int32, c.nodes)}}
			want[0].Side[1] = 1
		}
		if playOut(t, w); !reflect.DeepEqual(w.islands, want) {
			t.Errorf("%s: got %v, want %v", name, w.islands, want)
		}
	}
}

// Nodes 0 and 1 are cut off from node 2 at time 1, and blocked from each other from 2 to 3. Node 3 joins on their side.
func TestAJoinerIsAGoBetweenUnlessNobodyCanKnowIt(t *testing.T) {
	const (
		faults = `{"at": 1, "do": "partition", "nodes": 2, "for": 3}, {"at": 2, "do": "block_pairs", "nodes": "0-1", "value": 1, "for": 1}, `
		behind = `{"at": 1.5, "do": "join", "nodes": "random:1"}`
	)
	split := []scenario.Cut{{Span: scenario.Span{From: 2 * time.Minute, To: 3 * time.Minute}, Side: []int32{0, 1, 0, 0}}}
	for name, c := range map[string]struct {
		events string
		seeds  []int
		isSeed bool // of node 0
		calls  callers
		want   []scenario.Cut
	}{
		"its seed is across the cut":     {events: behind, seeds: []int{2}, want: split},
		"it ignores a seed on its side":  {events: behind, seeds: []int{2, 0}},
		"it started before the cut":      {events: `{"at": 0.99, "do": "join", "nodes": "random:1"}`, seeds: []int{2}},
		"a router on its side names it":  {events: behind, seeds: []int{2}, isSeed: true},
		"a router on its side calls it":  {events: behind, seeds: []int{2}, calls: callers{0: {3}}},
		"it has run before, and is back": {events: `{"at": 0.5, "do": "join", "nodes": "random:1"}, {"at": 1.5, "do": "restart", "nodes": 3, "for": 0.1}`, seeds: []int{2}},
	} {
		w := smallWorld(t, 3, faults+c.events, c.calls)
		advance := func(to time.Duration) {
			for now := w.shards[0].now; now < to; now = w.shards[0].now {
				if err := w.advance(min(w.nextStop(now), to)); err != nil {
					t.Fatal(err)
				}
			}
		}
		advance(110 * time.Second)
		if w.hosts[3].seeds = w.addressesOf(c.seeds); c.isSeed {
			w.hosts[0].seeds = w.addressesOf([]int{3})
		}
		if advance(5 * time.Minute); !reflect.DeepEqual(w.islands, c.want) {
			t.Errorf("%s: got %v, want %v", name, w.islands, c.want)
		}
	}
}

// Node 0 founds the mesh, and node 2 joins through node 1. Since nothing is served,
// every running node that has no excuse counts as unrecovered.
func TestAJoinerIsExcusedOnlyWhileItHasNoRoadToTheMesh(t *testing.T) {
	amongThemselves := callers{1: {2}, 2: {1}}
	calledIn := callers{0: {1}, 1: {2}, 2: {1}}
	for name, c := range map[string]struct {
		calls  callers
		seed   int32 // of node 1
		events string
		want   int
	}{
		"two that know only each other": {amongThemselves, 2, ``, 1},
		"one of them hears the founder": {calledIn, 2, ``, 3},
		"it hears and cannot answer":    {calledIn, 2, `{"at": 0, "do": "partition_one_way", "nodes": "1-2"}`, 1},
		"it hears and fails at once":    {calledIn, 2, `{"at": 0.2, "do": "kill", "nodes": 1}`, 1},
		"it hears and fails later":      {calledIn, 2, `{"at": 0.3, "do": "kill", "nodes": 1}`, 2},
		"one ignores a working seed":    {amongThemselves, 0, ``, 3},
		"the seed is cut off":           {amongThemselves, 0, `{"at": 0, "do": "partition", "nodes": 0}`, 1},
		"the seed has moved":            {amongThemselves, 0, `{"at": 0, "do": "change_address", "nodes": 0}`, 1}, // the seed, which must answer for itself
		"the seed lasts one epoch end":  {amongThemselves, 0, `{"at": 0.9, "do": "kill", "nodes": 0}`, 0},
		"the seed lasts two epoch ends": {amongThemselves, 0, `{"at": 1.1, "do": "kill", "nodes": 0}`, 2},
	} {
		w := smallWorld(t, 3, c.events, c.calls)
		w.history.Calm = 5 * time.Minute
		w.hosts[1].seeds, w.hosts[2].seeds = []netip.AddrPort{addressOf(c.seed, firstPort)}, w.addressesOf([]int{1})
		if got := playOut(t, w).Unrecovered; got != c.want {
			t.Errorf("%s: %d nodes have no excuse, want %d", name, got, c.want)
		}
	}
}

// Node 0 founds the mesh. From time 0 it calls node 1, which calls node 2, which calls node 3.
func TestAJoinerIsInFromItsFirstPacketIfTheGoBetweenLasts(t *testing.T) {
	for events, want := range map[string]bool{``: true, `{"at": 0.2, "do": "kill", "nodes": 1}`: false} {
		w := smallWorld(t, 4, events, callers{0: {1}, 1: {2}, 2: {3}})
		playOut(t, w)
		for _, node := range []int{2, 3} {
			if at := w.hosts[node].rootedAt; at < 5*time.Second != want {
				t.Errorf("with events %q, node %d is in from %v", events, node, at)
			}
		}
	}
}

// The plan kills both routers while the aimed restart has them down, so they come back.
func TestAJoinerIsGivenAContactWhileAnyRouterSurvives(t *testing.T) {
	f := smallPlan(t, 2, `{"at": 1.49, "do": "restart", "nodes": "mixers", "for": 0.5},
		{"at": 1.6, "do": "kill", "nodes": "0-1"}, {"at": 1.7, "do": "join", "nodes": "random:1"}`).File
	if r := simulate(t, f, NoSabotage, 1); r.Wrong > 0 || r.AnswersChecked == 0 {
		t.Errorf("%d of %d answers were wrong: %v", r.Wrong, r.AnswersChecked, r.Findings)
	}
}

// Node 1 starts from a copy of node 2's disk, which names node 1 as its seed. Node 0 is a member.
func TestACircleOfSeedsGetsAMemberOnlyIfNoneCanCallIt(t *testing.T) {
	for name, c := range map[string]struct {
		joined, memberDown bool
		seeds              int
	}{
		"the disk has been in the mesh": {true, true, 1},
		"the member can call":           {false, false, 1},
		"the member is down":            {false, true, 2},
	} {
		w := smallWorld(t, 3, ``, callers{})
		for node := range 3 {
			w.apply(scenario.Step{Do: scenario.Start, Node: node, Disk: scenario.OwnDisk})
			w.hosts[node].rootedAt, w.hosts[node].heardAt, w.hosts[node].disk = 0, 0, "a disk"
		}
		if w.hosts[2].seeds = w.addressesOf([]int{1}); !c.joined {
			w.hosts[2].rootedAt = scenario.Forever
		}
		w.steps = []scenario.Step{{Do: scenario.Start, Node: 0}}
		w.apply(scenario.Step{Do: scenario.SaveImage, Node: 2})
		if w.apply(scenario.Step{Do: scenario.Crash, Node: 1}); c.memberDown {
			w.apply(scenario.Step{Do: scenario.Crash, Node: 0})
		}
		w.apply(scenario.Step{Do: scenario.Start, Node: 1, Disk: scenario.ImageDisk})
		if h := &w.hosts[1]; h.rooted() != c.joined || len(h.seeds) != c.seeds {
			t.Errorf("%s: the copy has seeds %v, and has reached the mesh: %v", name, h.seeds, h.rooted())
		}
	}
}

// Nodes 2 to 4 share an uplink, which drops between two of the simulator's stops.
func TestADroppedUplinkTakesAwayTheGoBetweenOfBlockedPairs(t *testing.T) {
	dropped := scenario.Span{From: 127 * time.Second, To: 193 * time.Second}
	for blocked, want := range map[string][]scenario.Cut{
		"2-4": {{Span: dropped, Side: []int32{0, 0, 0, 1, 0}}},
		"3-4": nil,
	} {
		plan := smallPlan(t, 5, `{"at": 1, "do": "block_pairs", "nodes": "`+blocked+`", "groups": 2, "value": 1, "for": 4}`)
		plan.Drops = []scenario.Drop{{Span: dropped, Uplink: scenario.Uplink{First: 2, End: 5}}}
		w := newWorld(plan, callers{}, Options{})
		if playOut(t, w); !reflect.DeepEqual(w.islands, want) {
			t.Errorf("with %s blocked: got %v, want %v", blocked, w.islands, want)
		}
	}
}
