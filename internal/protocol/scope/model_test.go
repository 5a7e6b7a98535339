package scope

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// model reads the promise word for word, and forgets nothing. With the strict thresholds it says when the label is
// required, and with the lax ones when it is allowed.
type model struct {
	lax     bool
	length  time.Duration
	answers []Census
	falls   []modelFall
}

type modelFall struct {
	from  float64
	epoch int64
}

func (m *model) hours(from, to int64) float64 { return float64(to-from) / 2 * m.length.Hours() }

func (m *model) recentMost(now Census) (most float64) {
	left := float64(len(now.Moves))
	for i, a := range slices.Backward(m.answers) {
		aged, off := a.Epoch, left
		// After refusals or a restart, a count may be compared with the last answer as it was. The polite need not be taken off.
		if m.lax && i+1 < len(m.answers) {
			aged, off = max(aged, m.answers[i+1].Epoch-2), 0
		} else if m.lax {
			aged, off = now.Epoch, 0
		}
		if a.Epoch <= now.Epoch-2 {
			most = max(most, math.Ceil(float64(a.Count+a.Joining)*math.Pow(0.9, m.hours(aged, now.Epoch)))-off)
		}
		left += float64(len(a.Moves))
	}
	return most
}

func (m *model) partition(now Census) bool {
	if w := now.Word; w.Count != 0 {
		last := m.answers[len(m.answers)-1]
		last.Moves = nil
		m.answers, m.falls = []Census{{Epoch: w.Date - 1, Count: w.Count}, last}, nil
	}
	fall, shortfall := 0.02, 0.05
	if m.lax {
		fall, shortfall = 0.01, 0.025
	}
	count, most := float64(now.Count), m.recentMost(now)
	for i, a := range slices.Backward(m.answers) {
		last := i == len(m.answers)-1
		if lost := float64(a.Count) - count; (last || a.Epoch == now.Epoch-2 || m.lax && m.answers[i+1].Epoch > now.Epoch-2) && lost >= 3 && lost >= fall*float64(a.Count) {
			m.falls = append(m.falls, modelFall{from: float64(a.Count), epoch: now.Epoch})
		}
	}
	// The promise does not say whether a side that stays under half falls anew.
	if 2*count < most && (m.lax || 2*float64(m.answers[len(m.answers)-1].Count) >= most) {
		m.falls = append(m.falls, modelFall{from: most, epoch: now.Epoch})
	}
	m.falls = m.standing(now)
	m.answers = append(m.answers, now)
	return len(m.falls) > 0 || most > 0 && most-count >= shortfall*most
}

func (m *model) standing(now Census) (falls []modelFall) {
	count := float64(now.Count)
	for _, f := range m.falls {
		back := f.from-count <= 2 || f.from-count <= 0.01*f.from
		if 2*count < f.from || !back && m.hours(f.epoch, now.Epoch) <= 24 {
			falls = append(falls, f)
		}
	}
	return falls
}

// wander draws the censuses of a side that is cut, healed, joined, left and forgiven. Newcomers are left to TestLabels.
func wander(r *rand.Rand, ids int) []Census {
	full := uint32(math.Exp2(1 + 16*r.Float64()))
	c, all := Census{Epoch: first, Count: full}, []Census(nil)
	for range ids {
		c = Census{Epoch: c.Epoch + 1, Count: c.Count}
		switch part := uint32(float64(c.Count-1) * math.Pow(r.Float64(), 4)); r.IntN(40) {
		case 0:
			c.Count -= part
		case 1, 2:
			c.Count -= min(c.Count-1, 1+c.Count/200)
		case 3:
			c.Count = max(c.Count, full-r.Uint32N(min(full, 4)))
		case 4:
			c.Count += part
		case 5:
			c.Joining = part
		case 6:
			c.Moves = leaves(min(c.Count-1, 1+r.Uint32N(3)), c.Epoch)
			c.Count -= uint32(len(c.Moves))
		case 7:
			c.Epoch += r.Int64N(6)
		case 8:
			if r.IntN(4) == 0 && len(all) > 0 {
				c.Word = Word{Date: c.Epoch - 1, Count: c.Count}
			}
		}
		all = append(all, c)
	}
	return all
}

func TestTheLabelIsGivenWhereRequiredAndOnlyWhereAllowed(t *testing.T) {
	var required, forbidden int
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		length := []time.Duration{6 * time.Second, time.Minute, time.Hour}[seed%3]
		strict, lax, m := model{length: length}, model{length: length, lax: true}, Memory{}
		for _, c := range wander(r, 150) {
			m = Next(m, c, length)
			must, may := strict.partition(c), lax.partition(c)
			switch says := m.Label().Partition; {
			case must && !says, !may && says:
				t.Fatalf("seed %d, %+v: required %v, allowed %v, memory %+v", seed, c, must, may, m)
			case must:
				required++
			case !may:
				forbidden++
			}
		}
	}
	if required < 50_000 || forbidden < 50_000 {
		t.Errorf("the label was required %d times and forbidden %d", required, forbidden)
	}
}
