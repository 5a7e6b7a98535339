package sim

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
)

// servingHost is a router of a mesh whose epoch n ends at n seconds, and expires 16 later.
func servingHost() *Host {
	return &Host{shard: &shard{world: &world{plan: &scenario.Plan{Epoch: 16 * time.Second}, origin: time.Unix(0, 0), step: time.Second}}}
}

func TestSightingsComeBackAsTheyWereSeen(t *testing.T) {
	const s, ns = time.Second, time.Nanosecond
	h, answers := servingHost(), map[int64]*check.Answer{}
	serve := func(at time.Duration, id int64) {
		answers[id], h.shard.now = &check.Answer{Epoch: check.Epoch{ID: id}}, at
		h.noteServed(answers[id])
	}
	poll := func(at time.Duration, id int64) {
		h.shard.now = at
		h.noteNewest(id)
	}
	h.startedAt = -5 * s
	serve(-2*s+ns, -3)
	serve(3*s, 2)
	serve(4*s, 1) // after a newer one
	serve(30*s, 28)
	poll(31*s, 2) // long after its expiry
	poll(32*s, 28)
	h.shard.now = 33 * s
	h.stopServing()
	serve(60*s, 29) // after its expiry
	serve(61*s, 59)
	want := []check.Sighting{
		{Answer: answers[-3], First: -2*s + ns, Last: 3 * s},
		{Answer: answers[2], First: 3 * s, Last: 31 * s},
		{Answer: answers[1], First: 4 * s, Last: 4 * s, ByID: true},
		{Answer: answers[28], First: 30 * s, Last: 33 * s},
		{Answer: answers[29], First: 60 * s, Last: 60 * s, ByID: true},
		{Answer: answers[59], First: 61 * s, Last: 61 * s},
	}
	if got := h.appendSightings(nil); !slices.Equal(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

func TestACalmSightingTakesUnderEightBytes(t *testing.T) {
	const ids = 100
	h := servingHost()
	for id := range int64(ids) {
		h.shard.now = time.Duration(id)*time.Second + time.Duration(id%7)*time.Millisecond
		h.noteServed(&check.Answer{Epoch: check.Epoch{ID: id}})
	}
	if size := len(h.sightings.packed); size >= 8*ids || len(h.appendSightings(nil)) != ids {
		t.Errorf("%d sightings take %d bytes", len(h.appendSightings(nil)), size)
	}
}
