package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/sleep"
)

// request is a way to ask a node for an answer. All but the first end in an id.
type request string

const (
	newest request = "/v1/stats"
	after  request = "/v1/stats?after="
	byID   request = "/v1/stats?epoch="
)

var errUndated = errors.New("the reply took so long that there is no telling when the node served it")

// firstLook leaves out the answers for epochs in which the mesh was still being launched.
func (p *play) firstLook() time.Duration { return -p.Epoch / 4 }

// follow keeps a request for the next answer waiting at the node, until ctx ends.
// So an id costs one request, and its answer is dated by when it came and not by a poll.
func (k *keeper) follow(ctx context.Context) {
	sleep.For(ctx, k.firstLook()-k.now())
	var awaited []int64
	for ctx.Err() == nil {
		id, err := k.query(ctx, after, k.followed)
		switch {
		case errors.Is(err, errUndated): // asked again, it replies at once
		case err != nil || id == k.followed:
			sleep.For(ctx, k.tick())
		default:
			// A pass may end after a later one. So a skipped id is asked for now, and again when it is promised: half an epoch on.
			due, _ := slices.BinarySearch(awaited, id-int64(k.schedule().Steps()/2)+1)
			k.fetchEach(ctx, awaited[:due])
			awaited = append(awaited[due:], k.fetchEach(ctx, k.skippedBefore(id))...)
			k.followed = id
		}
	}
}

// skippedBefore lists the ids between the last that was followed and a later one, but for those that have expired.
func (k *keeper) skippedBefore(id int64) (ids []int64) {
	if k.followed == 0 {
		return nil
	}
	for skipped := max(k.followed, id-int64(k.schedule().Steps())) + 1; skipped < id; skipped++ {
		ids = append(ids, skipped)
	}
	return ids
}

// fetchEach returns the ids that the node did not answer.
func (k *keeper) fetchEach(ctx context.Context, ids []int64) []int64 {
	return slices.DeleteFunc(ids, func(id int64) bool {
		_, err := k.query(ctx, byID, id)
		return err == nil
	})
}

// query notes the answer that a request brings, and returns its id.
// All nodes of a side serve the same bytes, so few replies need decoding.
func (k *keeper) query(ctx context.Context, how request, id int64) (served int64, err error) {
	path := string(how)
	if how != newest {
		path += strconv.FormatInt(id, 10)
	}
	asked := k.now()
	body := k.buffers.Get().(*bytes.Buffer)
	defer k.buffers.Put(body)
	if err := k.process.Fetch(ctx, k.http, path, body); err != nil {
		return 0, err
	}
	replied := k.now()
	if replied-asked > k.Epoch/4 {
		return 0, errUndated // the machine may have been frozen
	}
	k.edit(func(h *History) {
		place, known := k.places[string(body.Bytes())]
		if !known {
			var answer check.Answer
			if err = json.Unmarshal(body.Bytes(), &answer); err != nil {
				return
			}
			place = h.Answers.add(&answer)
			k.places[body.String()] = place
		}
		served = h.Answers.Answers[place].Epoch.ID
		k.log.Sightings.note(sighting{Answer: place, First: k.tickBefore(replied) + 1, Last: k.tickBefore(asked), ByID: how == byID})
	})
	if err != nil {
		k.trouble(k.node, fmt.Errorf("its answer cannot be read: %w", err))
	}
	return served, err
}
