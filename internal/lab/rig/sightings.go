package rig

import (
	"encoding/json"
	"math"
	"time"
)

// ticksPerEpoch is the resolution of a sighting's times: a quarter of the promises' finest blur.
const ticksPerEpoch = 120

// sighting is a run of polls at which a node served one answer.
// Its ticks are rounded inward, so it claims no more than was seen.
type sighting struct {
	Answer      int // place on the shelf
	First, Last int
	ByID        bool // as in check.Sighting
}

func (p *play) tick() time.Duration { return p.Epoch / ticksPerEpoch }

func (p *play) tickBefore(t time.Duration) int {
	return int(math.Floor(float64(t) / float64(p.tick())))
}

// sightings is one node's list, oldest first. Its JSON holds each entry's differences
// from the one before, which are nearly constant and so compress well.
type sightings []sighting

// note merges a sighting with the latest of its answer, unless the node was seen to serve another between the two.
// Requests overlap, so replies are not noted in the order in which they were served.
func (list *sightings) note(s sighting) {
	for i := len(*list) - 1; i >= 0; i-- {
		earlier := &(*list)[i]
		if earlier.Answer == s.Answer {
			if !s.ByID {
				earlier.Last, earlier.ByID = max(earlier.Last, s.Last), false
			}
			return
		}
		if !earlier.ByID && !s.ByID && earlier.First <= s.Last {
			break
		}
	}
	*list = append(*list, s)
}

// MarshalJSON gives a row a fourth number only if it is ByID.
func (list sightings) MarshalJSON() ([]byte, error) {
	rows := make([][]int, len(list))
	var before sighting
	for i, s := range list {
		rows[i] = []int{s.Answer - before.Answer, s.First - before.Last, s.Last - s.First}
		if s.ByID {
			rows[i] = append(rows[i], 1)
		}
		before = s
	}
	return json.Marshal(rows)
}

func (list *sightings) UnmarshalJSON(text []byte) error {
	var rows [][4]int
	if err := json.Unmarshal(text, &rows); err != nil {
		return err
	}
	var s sighting
	for _, row := range rows {
		s = sighting{Answer: s.Answer + row[0], First: s.Last + row[1], Last: s.Last + row[1] + row[2], ByID: row[3] != 0}
		*list = append(*list, s)
	}
	return nil
}
