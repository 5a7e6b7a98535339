package tally

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// wireCase is a layout with a sum that bytes may be a difference from, and sound bytes of each kind.
type wireCase struct {
	*Layout
	base    *Sum
	record  mesh.Record
	samples [][]byte
}

func wireCases(t testing.TB) (cases []wireCase) {
	rng := rand.New(rand.NewPCG(16, 16))
	for _, text := range []string{
		richQuestions, testQuestions + "score = true\n", linearQuestions(1), sketchQuestions(allSketched, 3),
		sketchQuestions(allSketched+"\nhistogram = [1, 10]", 30),
	} {
		l := layoutFor(t, text)
		records := drawRich(rng, 30, (*rand.Rand).NormFloat64)
		c := wireCase{Layout: l, base: l.sumOf(records...), record: records[0]}
		for _, distribution := range distributions {
			s := l.sumOf(drawRich(rng, 1+rng.IntN(20), distribution.draw)...)
			totals := l.Round(c.base, s)
			c.samples = append(c.samples, s.Append(nil), totals.Exact(), l.AppendChange(nil, l.Round(c.base, nil), totals))
			s.Merge(c.base)
			c.samples = append(c.samples, s.AppendSince(nil, c.base))
		}
		cases = append(cases, c)
	}
	return cases
}

// take uses the bytes as a sum, as totals and as a difference of either. Whatever passes must leave every later step sound.
func (c wireCase) take(t *testing.T, b []byte) {
	read := func(totals Totals, err error) {
		if err != nil {
			return
		}
		if again, err := c.ParseTotals(totals.Exact()); err != nil || !again.Equal(totals) {
			t.Fatalf("after %x, totals change on the wire: %v", b, err)
		}
		e := c.Entry(c.record, time.Time{})
		if _, err := json.Marshal([]any{c.Figures(totals), c.Ranks(totals, c.record, time.Time{}), c.Scored(e, totals, e)}); err != nil {
			t.Fatalf("%x: %v", b, err)
		}
	}
	use := func(s *Sum, err error) {
		if err != nil {
			return
		}
		overTheWire(t, s)
		read(c.Round(s, c.base), nil)
		read(c.Round(c.base, s), nil)
		s.Merge(c.base)
		s.AppendSince(nil, c.base)
	}
	use(c.ParseSum(b))
	use(c.ParseSince(c.base, b))
	read(c.ParseTotals(b))
	read(c.ApplyChange(c.Round(c.base, nil), b))
}

func TestFlippedBitsOfSumsAndTotalsAreSafe(t *testing.T) {
	rng := rand.New(rand.NewPCG(17, 17))
	for _, c := range wireCases(t) {
		for _, sample := range c.samples {
			for range 8 {
				b := slices.Clone(sample)
				b[rng.IntN(len(b))] ^= 1 << rng.IntN(8)
				c.take(t, b)
			}
		}
	}
}

func FuzzSumsAndTotals(f *testing.F) {
	cases := wireCases(f)
	for i, c := range cases {
		for _, sample := range c.samples[16:24] {
			f.Add(uint(i), sample)
		}
	}
	f.Fuzz(func(t *testing.T, i uint, b []byte) { cases[i%uint(len(cases))].take(t, b) })
}

// A layout remembers the last changes, so each is applied again, from a buffer that is reused, and to another base.
func TestAChangeThatComesAgainGivesWhatItWouldHaveGivenFirst(t *testing.T) {
	for _, c := range wireCases(t) {
		var buffer []byte
		base := c.Round(c.base, nil)
		for _, sample := range c.samples {
			buffer = append(buffer[:0], sample...)
			for _, from := range []Totals{base, base, {}, {}, base} {
				want, wantErr := NewLayout(c.questions).ApplyChange(from, sample)
				if got, err := c.ApplyChange(from, buffer); !got.Equal(want) || (err == nil) != (wantErr == nil) {
					t.Fatalf("%x gives other totals, or the error %v for %v", sample, err, wantErr)
				}
			}
		}
	}
}
