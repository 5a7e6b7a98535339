package rig

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
)

func TestFollowingTakesOneRequestAnIDAndFindsThoseOutOfOrder(t *testing.T) {
	// 102 is there when 104 has overtaken it, 103 comes late, and 105 never.
	script := []struct {
		query string
		id    int
	}{
		{"after=0", 100}, {"after=100", 101}, {"after=101", 104}, {"epoch=102", 102}, {"epoch=103", 0},
		{"after=104", 106}, {"epoch=105", 0}, {"after=106", 107}, {"epoch=103", 103},
		{"after=107", 108}, {"after=108", 109}, {"epoch=105", 0}, {"after=109", 110},
	}
	ctx, done := context.WithCancel(t.Context())
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(script) == 0 || r.URL.RawQuery != script[0].query {
			done()
			w.WriteHeader(http.StatusServiceUnavailable) // the reply may still be read
			return
		}
		id := script[0].id
		if script = script[1:]; id == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintf(w, `{"epoch": {"id": %d}}`, id)
	}))
	m := &machine{
		play: &play{Setup: Setup{Epoch: 8 * time.Minute, Step: time.Minute, Engine: mesh.Seats, Machines: 1}, origin: time.Now()},
		http: node.Client(), buffers: sync.Pool{New: func() any { return new(bytes.Buffer) }},
		history: &History{Nodes: make([]nodeLog, 1)}, places: map[string]int{},
	}
	k := &keeper{machine: m, log: &m.history.Nodes[0], process: &fleet.Process{Node: fleet.Node{HTTP: node.Listener.Addr().String()}}}
	k.follow(ctx)
	node.Close()

	var got []string
	for _, s := range k.log.Sightings {
		got = append(got, fmt.Sprint(m.history.Answers.Answers[s.Answer].Epoch.ID, s.ByID))
	}
	want := []string{"100 false", "101 false", "104 false", "102 true", "106 false", "107 false", "103 true", "108 false", "109 false", "110 false"}
	if len(script) > 0 || !slices.Equal(got, want) {
		t.Errorf("saw %q, and never asked %v", got, script)
	}
}

func TestOverlappingRepliesMakeOneSightingOfEachAnswer(t *testing.T) {
	var list sightings
	for _, s := range []sighting{
		{Answer: 0, First: 10, Last: 9},
		{Answer: 1, First: 21, Last: 10}, // to a request that waited
		{Answer: 0, First: 21, Last: 20}, // to a poll that it overtook
		{Answer: 1, First: 26, Last: 25},
		{Answer: 0, First: 31, Last: 30}, // the node has gone back
		{Answer: 1, First: 41, Last: 40, ByID: true},
	} {
		list.note(s)
	}
	if want := (sightings{{Answer: 0, First: 10, Last: 20}, {Answer: 1, First: 21, Last: 25}, {Answer: 0, First: 31, Last: 30}}); !slices.Equal(list, want) {
		t.Errorf("got %+v", list)
	}
}

func TestEveryNodeTakesItsTurnAsAScout(t *testing.T) {
	const teams, polls = 6, 30
	m := &machine{play: &play{Setup: Setup{Epoch: time.Minute, Machines: 1}}, history: &History{Nodes: make([]nodeLog, teams*scouts)}, cfg: Config{PollsPerEpoch: polls}}
	for node := range m.history.Nodes {
		k, period, turns := &keeper{machine: m, node: node}, time.Minute/polls, 0
		for poll := range polls {
			if k.scoutsAt(time.Duration(poll)*period + k.phase(period) + time.Millisecond) {
				turns++
			}
		}
		if turns != polls/teams {
			t.Errorf("node %d is asked %d times in an epoch", node, turns)
		}
	}
}

func TestAPromptJoinerIsExcusedForATickTooLongAtMost(t *testing.T) {
	p := &play{Setup: Setup{Epoch: time.Minute}}
	if prompt, stuck := p.untilJoinCheck(0, p.Epoch/4), p.untilJoinCheck(0, p.Epoch); prompt != p.tick() || stuck < p.Epoch/4 {
		t.Errorf("it is looked at again after %v, and one that is stuck after %v", prompt, stuck)
	}
}
