package tally

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// Routers of different builds mix with each other, so these bytes may change only with the protocol's version.
func TestBytesAreFixed(t *testing.T) {
	l := layoutFor(t, testQuestions)
	v := l.vectorOf(record(18.5, "a"), record(math.Pi, "a"), record(2000, "b"))
	got := fmt.Sprintf("%x %x %x", l.Entry(record(18.5, "a"), time.Time{}), v.AppendHalf(nil), v.Candidate(1))
	const want = "c3500e " +
		"050020600100410a0f95b6560b00006a48abfa750d00102028600100400d6955bfb60000a086b4aa5f430500feff422519800142251900402503f09ff41f " +
		"150060ac002048e1a1d2d66a0500400d6955bfae0000020405ac0000a821adead7560000d49056f56be8bf542ffdeb5f2b"
	if got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestEntriesAreExactAndShort(t *testing.T) {
	l, rng := layoutFor(t, testQuestions), rand.New(rand.NewPCG(8, 8))
	for _, distribution := range distributions {
		for range 50 {
			x := distribution.draw(rng)
			for _, x := range []float64{x, math.Round(x*100) / 100} {
				if got := l.vectorOf(record(x, "b")).Estimates()[1]; got != (Estimate{"x", x, 1}) {
					t.Fatalf("%v comes back as %+v", x, got)
				}
			}
		}
	}
	l = referenceLayout(t)
	for most, values := range map[int][2]float64{18: {math.Pi, 1 / math.Pi}, 5: {18.5, 0.002}} {
		e := l.Entry(mesh.NewRecord(map[string]mesh.Value{
			"uplink_mbps": mesh.Number(values[0]), "loss": mesh.Number(values[1]), "region": mesh.Category("r15"),
		}), time.Time{})
		if len(e) > most || l.CheckEntry(e) != nil {
			t.Errorf("%v takes %d bytes: %v", values, len(e), l.CheckEntry(e))
		}
	}
}

func TestCutOrPaddedBytesAreRefused(t *testing.T) {
	l := layoutFor(t, richQuestions)
	records := drawRich(rand.New(rand.NewPCG(9, 9)), 30, (*rand.Rand).NormFloat64)
	v := l.vectorOf(records...)
	for name, c := range map[string]struct {
		whole []byte
		check func([]byte) error
	}{
		"entry":     {l.Entry(records[0], time.Time{}), func(b []byte) error { return l.CheckEntry(b) }},
		"half":      {v.AppendHalf(nil), func(b []byte) error { return l.CheckHalf(b) }},
		"candidate": {v.Candidate(1), func(b []byte) error { _, err := l.ParseCandidate(b); return err }},
	} {
		padded := append(slices.Clone(c.whole), 0)
		for n := range len(padded) + 1 {
			if err := c.check(padded[:n]); (err == nil) != (n == len(c.whole)) {
				t.Errorf("%d of the %s's %d bytes: %v", n, name, len(c.whole), err)
			}
		}
	}
	if wider := layoutFor(t, `fields.x = {type = "number"}`); layoutFor(t, `fields.x = {type = "number", max = 1}`).CheckEntry(wider.Entry(record(2, ""), time.Time{})) == nil {
		t.Error("a value above the maximum passes")
	}
}

// takeAnyBytes uses the bytes as an entry, a half and a candidate. Whatever passes must leave every later step sound.
func takeAnyBytes(t *testing.T, l *Layout, b []byte, token float64) {
	v := l.NewVector()
	v.AddEntry(b)
	if l.CheckHalf(b) == nil {
		v.AddHalf(b, -1)
	}
	if h := v.AppendHalf(nil); l.CheckHalf(h) != nil {
		t.Fatalf("after %x, the half %x is refused", b, h)
	}
	if _, err := l.ParseCandidate(v.Candidate(token)); err != nil {
		t.Fatalf("after %x, with a token of %v: %v", b, token, err)
	}
	for _, candidate := range [][]byte{b, v.Candidate(token)} {
		if c, err := l.ParseCandidate(candidate); err == nil {
			if g := c.Residual(v, token); slices.ContainsFunc(g[:], math.IsNaN) {
				t.Fatalf("%x has the residual %v", b, g)
			}
		}
		if _, err := json.Marshal(l.Figures(Totals{Candidate: candidate, Bound: Gap{0.3, 0.3, 0.3, 0.3}})); err != nil {
			t.Fatalf("%x: %v", candidate, err)
		}
	}
}

func samples(l *Layout) (samples [][]byte) {
	rng := rand.New(rand.NewPCG(10, 10))
	for _, distribution := range distributions {
		records := drawRich(rng, 20, distribution.draw)
		v := l.vectorOf(records...)
		samples = append(samples, l.Entry(records[0], time.Time{}), v.AppendHalf(nil), v.Candidate(1))
		v.AddHalf(l.vectorOf(drawRich(rng, 40, distribution.draw)...).AppendHalf(nil), -1)
		samples = append(samples, v.AppendHalf(nil))
	}
	return samples
}

func TestFlippedBitsAreSafe(t *testing.T) {
	flipBits(t, layoutFor(t, richQuestions))
	flipBits(t, layoutFor(t, linearQuestions(1)))
	flipBits(t, layoutFor(t, sketchQuestions(allSketched, 3)))
}

func flipBits(t *testing.T, l *Layout) {
	rng := rand.New(rand.NewPCG(11, 11))
	tokens := []float64{1, -1, 0, 1e-300, 5e-324, math.Inf(1), math.NaN()}
	for _, sample := range samples(l) {
		for range 40 {
			b := slices.Clone(sample)
			b[rng.IntN(len(b))] ^= 1 << rng.IntN(8)
			takeAnyBytes(t, l, b, tokens[rng.IntN(len(tokens))])
		}
	}
}

func FuzzAnyBytes(f *testing.F) {
	l := layoutFor(f, richQuestions)
	for _, sample := range samples(l) {
		f.Add(sample, 1.0)
	}
	f.Fuzz(func(t *testing.T, b []byte, token float64) { takeAnyBytes(t, l, b, token) })
}
