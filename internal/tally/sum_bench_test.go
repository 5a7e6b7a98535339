package tally

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// drawEntries adds so many entries of the reference mesh, drawn as in scenarios/real-day.json.
// With a slope, each region's uplinks are so much slower than the last one's.
func drawEntries(s *Sum, rng *rand.Rand, routers int, slope float64) *Sum {
	zipf := rand.NewZipf(rng, 1.2, 1, 15)
	for range routers {
		region := int(zipf.Uint64())
		readings := []reading{
			{x: float64(rng.IntN(2)) * 0.004 * rng.ExpFloat64()},
			{bin: region},
			{x: 18 * math.Exp(1.2*rng.NormFloat64()-slope*float64(region))},
		}
		for i := range readings {
			readings[i].present = rng.IntN(100) > 0
		}
		s.Add(s.layout.entryOf(readings))
	}
	return s
}

// steps returns the sums of successive steps, in each of which a share of the routers, on average, give way to others.
func steps(l *Layout, routers int, share, slope float64, count int) (sums []*Sum) {
	rng := rand.New(rand.NewPCG(1, 2))
	if share == 1 {
		for range count {
			sums = append(sums, drawEntries(l.NewSum(), rng, routers, slope))
		}
		return sums
	}
	batch := func() *Sum {
		return drawEntries(l.NewSum(), rng, int(2*rng.Float64()*share*float64(routers)+rng.Float64()), slope)
	}
	steady, passing := drawEntries(l.NewSum(), rng, routers, slope), []*Sum{}
	for range 8 {
		passing = append(passing, batch())
	}
	for range count {
		passing = append(passing[1:], batch())
		sum := l.NewSum()
		for _, part := range passing {
			sum.Merge(part)
		}
		sum.Merge(steady)
		sum.roundings = 15 // as in a tree of one shape
		sums = append(sums, sum)
	}
	return sums
}

// BenchmarkBytes reports what travels for the reference mesh. Run it with -benchtime 1x.
func BenchmarkBytes(b *testing.B) {
	l := referenceLayout(b)
	for _, routers := range []int{3, 100, 1000, 10_000, 100_000, 4_000_000} {
		for _, c := range []struct {
			share, slope float64
			steps        int
		}{{0.00005, 0, 400}, {0.00005, 0.15, 400}, {1, 0, 4}} {
			b.Run(fmt.Sprintf("routers=%d/changing=%v/slope=%v", routers, c.share, c.slope), func(b *testing.B) {
				sizes := map[string][]int{}
				for b.Loop() {
					sums := steps(l, routers, c.share, c.slope, c.steps)
					for i, s := range sums[1:] {
						sizes["sum"] = append(sizes["sum"], len(s.Append(nil)))
						sizes["since"] = append(sizes["since"], len(s.AppendSince(nil, sums[i])))
						sizes["totals"] = append(sizes["totals"], len(l.Round(s, nil).Exact()))
						sizes["change"] = append(sizes["change"], len(l.AppendChange(nil, l.Round(sums[i], nil), l.Round(s, nil))))
					}
				}
				for name, each := range sizes {
					all := 0
					for _, size := range each {
						all += size
					}
					b.ReportMetric(float64(all)/float64(len(each)), name+"-B")
				}
				b.ReportMetric(float64(slices.Max(sizes["change"])), "most-change-B")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// BenchmarkSum times each step on sums of the reference mesh.
func BenchmarkSum(b *testing.B) {
	l, room := referenceLayout(b), make([]byte, 0, 2048)
	for _, routers := range []int{100, 100_000} {
		sums := steps(l, routers, 2/float64(routers), 0, 2)
		before, after, scratch := sums[0], sums[1], l.NewSum()
		from, to := l.Round(before, nil), l.Round(after, nil)
		entry := l.Entry(drawRecords(l, rand.New(rand.NewPCG(1, 2)))(1), time.Time{})
		whole, since, change := after.Append(nil), after.AppendSince(nil, before), l.AppendChange(nil, from, to)
		for _, step := range []struct {
			name string
			run  func()
		}{
			{"Add", func() { scratch.Add(entry) }},
			{"Merge", func() { scratch.Reset(); scratch.Merge(before); scratch.Merge(after) }},
			{"Append", func() { after.Append(room) }},
			{"ParseSum", func() { _, _ = l.ParseSum(whole) }},
			{"AppendSince", func() { after.AppendSince(room, before) }},
			{"ParseSince", func() { _, _ = l.ParseSince(before, since) }},
			{"Round", func() { l.Round(after, nil) }},
			{"AppendChange", func() { l.AppendChange(room, from, to) }},
			{"ApplyChange", func() { clear(l.applied[:]); _, _ = l.ApplyChange(from, change) }},
			{"Digest", func() { to.Digest() }},
			{"Figures", func() { l.Figures(to) }},
		} {
			b.Run(fmt.Sprintf("routers=%d/%s", routers, step.name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					step.run()
				}
			})
		}
	}
}
