package rig

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
)

func TestTheIDsThatAPollSkippedAreListedOnce(t *testing.T) {
	schedule := mesh.Schedule{Epoch: 8 * time.Second, Step: time.Second}
	var s skips
	for _, c := range []struct {
		newest int64
		want   []int64
	}{{100, nil}, {100, nil}, {101, nil}, {104, []int64{102, 103}}, {130, []int64{123, 124, 125, 126, 127, 128, 129}}} {
		if got := s.upTo(c.newest, schedule); !slices.Equal(got, c.want) {
			t.Errorf("at %d: got %v, want %v", c.newest, got, c.want)
		}
	}
	s.awaited = []int64{126, 127, 129}
	if first, again := s.due(schedule, time.Unix(131, 0)), s.due(schedule, time.Unix(132, 0)); !slices.Equal(first, []int64{126, 127}) || len(again) > 0 {
		t.Errorf("due are %v, and then %v", first, again)
	}
}

func TestAnOlderAnswerLeavesTheNewestItsRunOfPolls(t *testing.T) {
	var list sightings
	list.note(5, 10, 11)
	list.noteOlder(sighting{Answer: 4, First: 12, Last: 11})
	list.note(5, 14, 15)
	if want := (sightings{{4, 12, 11}, {5, 11, 14}}); !slices.Equal(list, want) {
		t.Errorf("got %v, want %v", list, want)
	}
}

func TestAnIDThatComesLateIsFetchedWhenItIsDue(t *testing.T) {
	const step = 3 * time.Minute // so that the test's own time does not matter
	p := must(newPlay(Setup{Scenario: scenarioOf(4, 8, ``), Epoch: 16 * step, Engine: mesh.Seats, Step: step, Machines: 1, Start: time.Now()}))
	now := time.Now().UnixNano() / int64(step)
	var has []int64 // the newest is last
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, err := strconv.ParseInt(r.URL.Query().Get("epoch"), 10, 64)
		if err != nil {
			id = has[len(has)-1]
		}
		if !slices.Contains(has, id) {
			w.WriteHeader(http.StatusNotFound)
		}
		fmt.Fprintf(w, `{"epoch": {"id": %d}}`, id)
	}))
	defer node.Close()
	m := &machine{play: p, http: node.Client(), history: &History{}, places: map[string]placed{}}
	m.buffers.New = func() any { return new(bytes.Buffer) }
	k := &keeper{machine: m, log: &nodeLog{}, process: &fleet.Process{Node: fleet.Node{HTTP: node.Listener.Addr().String()}}}
	// Of the ids between the first two polls, one is there at once, one comes late, and one never does.
	for _, has = range [][]int64{{now - 11}, {now - 10, now - 7}, {now - 9, now - 7}} {
		k.query(t.Context())
	}
	var seen []int64
	for _, s := range k.log.Sightings {
		seen = append(seen, now-m.history.Answers.Answers[s.Answer].Epoch.ID)
	}
	if want := []int64{11, 10, 9, 7}; !slices.Equal(seen, want) || len(k.skips.awaited) > 0 {
		t.Errorf("it saw the ids of %v steps ago, want %v, and awaits %v", seen, want, k.skips.awaited)
	}
}
