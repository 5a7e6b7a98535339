package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/mesh"
)

// placed is where an answer is on the history's shelf.
type placed struct {
	place int
	epoch int64
}

// query asks for the newest answer, and for those that came and went between two polls.
func (k *keeper) query(ctx context.Context) {
	var skipped []int64
	if s, epoch, ok := k.sight(ctx, "/v1/stats"); ok {
		k.edit(func(*History) { k.log.Sightings.note(s.Answer, s.Last, s.First) })
		skipped = k.skips.upTo(epoch, k.schedule())
	}
	for _, epoch := range slices.Concat(k.skips.due(k.schedule(), time.Now()), skipped) {
		// A sighting says that the answer was still good, so none is asked for near its expiry.
		if !time.Now().Before(endOf(k.schedule(), epoch).Add(k.Epoch * 3 / 4)) {
			continue
		}
		if s, _, ok := k.sight(ctx, fmt.Sprint("/v1/stats?epoch=", epoch)); ok {
			k.edit(func(*History) { k.log.Sightings.noteOlder(s) })
		} else if slices.Contains(skipped, epoch) {
			k.skips.awaited = append(k.skips.awaited, epoch)
		}
	}
}

// sight asks for one answer. All nodes of a side serve the same bytes, so few replies need decoding.
func (k *keeper) sight(ctx context.Context, path string) (s sighting, epoch int64, ok bool) {
	asked := k.now()
	body := k.buffers.Get().(*bytes.Buffer)
	defer k.buffers.Put(body)
	if k.process.Fetch(ctx, k.http, path, body) != nil {
		return sighting{}, 0, false
	}
	replied := k.now()
	if replied-asked > k.Epoch/4 {
		return sighting{}, 0, false // the machine was frozen, so there is no telling when the node served this
	}
	shelved, err := k.shelve(body.Bytes())
	if err != nil {
		k.trouble(k.node, fmt.Errorf("its answer cannot be read: %w", err))
		return sighting{}, 0, false
	}
	return sighting{Answer: shelved.place, First: k.tickBefore(replied) + 1, Last: k.tickBefore(asked)}, shelved.epoch, true
}

func (m *machine) shelve(body []byte) (shelved placed, err error) {
	m.edit(func(h *History) {
		var known bool
		if shelved, known = m.places[string(body)]; known {
			return
		}
		var answer check.Answer
		if err = json.Unmarshal(body, &answer); err == nil {
			shelved = placed{h.Answers.add(&answer), answer.Epoch.ID}
			m.places[string(body)] = shelved
		}
	})
	return shelved, err
}

// skips follows the ids that one process was never seen to serve as its newest. With a short step, a poll can miss one.
type skips struct {
	newest int64 // 0 before the first answer
	// awaited holds those that it did not have when a later one was first seen. It may yet get them.
	awaited []int64
}

// upTo lists the ids, of the last epoch's length, that lie between the newest so far and another. With a step of half an epoch, no poll misses any.
func (s *skips) upTo(epoch int64, schedule mesh.Schedule) (skipped []int64) {
	if s.newest != 0 && schedule.Steps() > 2 {
		for id := max(s.newest, epoch-int64(schedule.Steps())) + 1; id < epoch; id++ {
			skipped = append(skipped, id)
		}
	}
	s.newest = epoch
	return skipped
}

// due takes out the awaited ids that are promised by now: half an epoch after their end.
func (s *skips) due(schedule mesh.Schedule, now time.Time) []int64 {
	first := slices.IndexFunc(s.awaited, func(epoch int64) bool { return endOf(schedule, epoch).Add(schedule.Epoch / 2).After(now) })
	if first < 0 {
		first = len(s.awaited)
	}
	due := s.awaited[:first:first]
	s.awaited = s.awaited[first:]
	return due
}

func endOf(schedule mesh.Schedule, epoch int64) time.Time {
	return time.Unix(0, epoch*int64(schedule.Step))
}
