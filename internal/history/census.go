package history

import (
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// A change is dated only if the node had answers within this many epochs of it. A large outage may be followed by a few refusals.
const blurEpochs = 4

// reading is one region's count in the answer for the epoch that ended At.
type reading struct {
	At    time.Time `json:"at"`
	Count count     `json:"count"`
}

// above bounds how many more routers r has than another reading.
func (r reading) above(other reading) tidepool.Span {
	return shortfall(r.Count.number(), other.Count.number())
}

// census is what one answer says of the mesh's size and its regions.
type census struct {
	At       time.Time      `json:"at"`
	Scope    tidepool.Scope `json:"scope"`
	Minority bool           `json:"minority,omitempty"`
	Total    count          `json:"total"`
	By       string         `json:"by,omitempty"`
	// Groups is never changed.
	Groups map[string]reading `json:"groups,omitempty"`
}

func censusOf(answer *tidepool.Answer, q *mesh.Questions) census {
	c := census{At: answer.Epoch.End, Scope: answer.Scope, Minority: answer.Minority() || answer.Scope.Alone, Total: countOf(answer.Count)}
	if c.partition() && c.Scope.Since.IsZero() {
		c.Scope.Since = c.At
	}
	if f := q.Locality(); f != nil {
		c.By, c.Groups = f.Name, make(map[string]reading, len(f.Values))
		for _, value := range f.Values {
			c.Groups[value] = reading{c.At, countOf(routersWith(answer.Fields[f.Name], value))}
		}
	}
	return c
}

func (c census) partition() bool { return c.Scope.Kind == tidepool.ScopePartition }

// filledFrom gives each region whose count was refused its reading in the census before.
func (c census) filledFrom(last census) census {
	groups := make(map[string]reading, len(c.Groups))
	for group, r := range c.Groups {
		if !r.Count.number().Served {
			r = last.Groups[group]
		}
		groups[group] = r
	}
	c.Groups = groups
	return c
}

// shortfall bounds how far a count lies below an earlier one.
func shortfall(before, now tidepool.Number) tidepool.Span {
	if !before.Served || !now.Served {
		return tidepool.Span{}
	}
	return tidepool.Span{Low: before.Low - now.High, High: before.High - now.Low, Served: true}
}

func exceeds(missing tidepool.Span, before tidepool.Number, share, routers float64) bool {
	return missing.Served && missing.Low >= max(share*before.Low, routers)
}
