package sim

import (
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
)

// sightings is what one router has served, in order. With a short step those are most of what the lab keeps of a router,
// so all that can no longer change are packed into about eight bytes each.
type sightings struct {
	// packed holds three varints for each: see pack.
	packed []byte
	mark   packingMark
	// open holds the one that is being served, if any, and the older answers that came after it.
	open []check.Sighting
}

// packingMark is what the next sighting is packed against.
type packingMark struct {
	place int64
	last  time.Duration
}

// shelf numbers the answers that the routers of a shard have served.
type shelf struct {
	answers []*check.Answer
	places  map[*check.Answer]int64
}

func (s *shelf) placeOf(a *check.Answer) int64 {
	place, known := s.places[a]
	if !known {
		if s.places == nil {
			s.places = map[*check.Answer]int64{}
		}
		place = int64(len(s.answers))
		s.answers, s.places[a] = append(s.answers, a), place
	}
	return place
}

// pack writes how far the answer's place and the first moment lie from the mark, and for how long it was served, with ByID as the lowest bit.
func (log *sightings) pack(s check.Sighting, answers *shelf) {
	place, served := answers.placeOf(s.Answer), 2*int64(s.Last-s.First)
	if s.ByID {
		served++
	}
	for _, n := range [...]int64{place - log.mark.place, int64(s.First - log.mark.last), served} {
		log.packed = binary.AppendVarint(log.packed, n)
	}
	log.mark = packingMark{place, s.Last}
}

// appendSightings adds all of a router's to a list.
func (h *Host) appendSightings(list []check.Sighting) []check.Sighting {
	rest, mark := h.sightings.packed, packingMark{}
	next := func() int64 {
		n, size := binary.Varint(rest)
		rest = rest[size:]
		return n
	}
	for len(rest) > 0 {
		place, first, served := mark.place+next(), mark.last+time.Duration(next()), next()
		mark = packingMark{place, first + time.Duration(served>>1)}
		list = append(list, check.Sighting{Answer: h.shard.shelf.answers[place], First: first, Last: mark.last, ByID: served&1 == 1})
	}
	return append(list, h.sightings.open...)
}

// noteServed adds a sighting. A result that comes after its expiry, or after a newer one, can only be fetched by its id.
func (h *Host) noteServed(a *check.Answer) {
	log, now := &h.sightings, h.shard.now
	byID := now > h.shard.expiryOf(a) || len(log.open) > 0 && a.Epoch.ID < log.open[0].Answer.Epoch.ID
	if !byID {
		h.stopServing()
	}
	if s := (check.Sighting{Answer: a, First: now, Last: now, ByID: byID}); byID && len(log.open) == 0 {
		log.pack(s, &h.shard.shelf)
	} else {
		log.open = append(log.open, s)
	}
}

func (w *world) expiryOf(a *check.Answer) time.Duration { return w.endOf(a.Epoch.ID) + w.plan.Epoch }

// stopServing closes the newest sighting. Whether the process lets answers expire is seen by poll.
func (h *Host) stopServing() {
	log := &h.sightings
	if len(log.open) == 0 {
		return
	}
	newest := &log.open[0]
	newest.Last = max(newest.Last, min(h.shard.now, h.shard.expiryOf(newest.Answer)))
	for _, s := range log.open {
		log.pack(s, &h.shard.shelf)
	}
	log.open = log.open[:0]
}

// noteNewest takes a poll's word on which epoch a client would get.
func (h *Host) noteNewest(epoch int64) {
	seen := func(list []check.Sighting) bool {
		for i, s := range slices.Backward(list) {
			if s.Answer.Epoch.ID == epoch && s.First >= h.startedAt {
				list[i].Last, list[i].ByID = h.shard.now, false
				return true
			}
		}
		return false
	}
	open := h.sightings.open
	if seen(open) {
		return
	}
	closed := h.appendSightings(nil)
	if closed = closed[:len(closed)-len(open)]; !seen(closed) {
		panic("the process serves epoch " + strconv.FormatInt(epoch, 10) + ", which it never reported")
	}
	h.sightings = sightings{open: open}
	for _, s := range closed {
		h.sightings.pack(s, &h.shard.shelf)
	}
}
