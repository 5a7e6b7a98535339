package rig

import (
	"encoding/json"
	"math"
	"slices"
	"time"
)

// ticksPerEpoch is the resolution of a sighting's times: a quarter of the promises' finest blur.
const ticksPerEpoch = 120

// sighting is a run of polls at which a node served one answer.
// Its ticks are rounded inward, so it claims no more than was seen.
type sighting struct {
	Answer      int // place on the shelf
	First, Last int
}

func (p *play) tick() time.Duration { return p.Epoch / ticksPerEpoch }

func (p *play) tickBefore(t time.Duration) int {
	return int(math.Floor(float64(t) / float64(p.tick())))
}

// sightings is one node's list, oldest first. Its JSON holds each entry's differences
// from the one before, which are nearly constant and so compress well.
type sightings []sighting

func (list *sightings) note(answer, asked, replied int) {
	if n := len(*list); n > 0 && (*list)[n-1].Answer == answer {
		(*list)[n-1].Last = asked
		return
	}
	*list = append(*list, sighting{Answer: answer, First: replied, Last: asked})
}

// noteOlder adds an answer that was fetched by its id. The newest stays last, so that its run of polls goes on.
func (list *sightings) noteOlder(s sighting) { *list = slices.Insert(*list, max(len(*list)-1, 0), s) }

func (list sightings) MarshalJSON() ([]byte, error) {
	rows := make([][3]int, len(list))
	var before sighting
	for i, s := range list {
		rows[i] = [3]int{s.Answer - before.Answer, s.First - before.Last, s.Last - s.First}
		before = s
	}
	return json.Marshal(rows)
}

func (list *sightings) UnmarshalJSON(text []byte) error {
	var rows [][3]int
	if err := json.Unmarshal(text, &rows); err != nil {
		return err
	}
	var s sighting
	for _, row := range rows {
		s = sighting{Answer: s.Answer + row[0], First: s.Last + row[1], Last: s.Last + row[1] + row[2]}
		*list = append(*list, s)
	}
	return nil
}
