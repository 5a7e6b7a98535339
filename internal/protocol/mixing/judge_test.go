package mixing_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol/seal"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
)

// outcome is what came of a history.
type outcome struct {
	// wrong lists the broken promises and invariants.
	wrong []string
	// complete counts the routers that served the count, the mean and the fractions, and heirs the wards that got one.
	complete, heirs int
	// seals counts the sketches that mixers trusted, and boundless those with an infinite term.
	seals, boundless int
	// alive is set if the pass was answered, or the one before it, which had no fault.
	alive      bool
	candidates map[uint32]uint8 // with their attempts
	// counts are those of the candidates.
	counts []float64
	sent   [wire.KindCount]int
}

func (o outcome) attempts() (most uint8) {
	for _, attempt := range o.candidates {
		most = max(most, attempt)
	}
	return most
}

// judge watches a pass from inside the mixers, and compares it with the truth afterwards.
type judge struct {
	*play
	outcome
	// heirsOf lists a ward's heirs in order. Each must be the heir of the one before.
	heirsOf map[wire.NodeID][]*router
	// accounted says who stands for a mixer in a seal.
	accounted map[seat]*router
	sealed    map[seat]bool
	bounds    []sealedBound
}

type seat struct {
	mixer     wire.NodeID
	candidate uint32
}

type sealedBound struct {
	by     *router
	at     time.Duration
	totals *tally.Candidate
	bound  tally.Gap
}

// run plays a history to the end of its pass. Any audits follow each call of a Node.
func run(h history, audits ...func(*judge, *router)) outcome {
	j := &judge{
		play: stage(h), outcome: outcome{candidates: map[uint32]uint8{}},
		heirsOf: map[wire.NodeID][]*router{}, accounted: map[seat]*router{}, sealed: map[seat]bool{},
	}
	j.stepped = func(r *router) {
		j.watch(r)
		for _, audit := range audits {
			audit(j, r)
		}
	}
	j.runUntil(end + epoch/2 - time.Second)
	if j.count(func(r *router) bool { return r.blurred }) > mostBlurred {
		j.checkServed(j.withinExtremes)
		j.checkOutlier(j.with(h.Outlier)[0])
	} else {
		j.checkServed(j.describesSome)
		j.checkBounds()
	}
	j.complete, j.seals = j.count(j.servedAll), len(j.bounds)
	j.alive = j.answeredBefore || j.complete > 0
	j.heirs, j.outcome.sent = len(j.heirsOf), j.play.sent
	return j.outcome
}

func (j *judge) fail(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(j.wrong, text) {
		j.wrong = append(j.wrong, text)
	}
}

func (j *judge) name(r *router) string { return fmt.Sprintf("%v (%v)", r, j.roles[r.index]) }

func (j *judge) watch(r *router) {
	m := r.mixer()
	if m == nil {
		return
	}
	var present uint32
	for roll := range m.Rolls {
		if _, seen := j.candidates[roll.ID]; !seen {
			j.counts = append(j.counts, roll.Totals.Count())
		}
		j.candidates[roll.ID], present = roll.Attempt, 0
		own := seat{r.id(), roll.ID}
		if roll.In {
			present = roll.ID
			j.seat(own, r)
		}
		if roll.Sealed && !j.sealed[own] {
			j.sealed[own] = true
			if roll.Sketch[0][0] == wire.Unbounded {
				j.boundless++
			}
			j.bounds = append(j.bounds, sealedBound{r, j.now, roll.Totals, uncapped(roll.Sketch)})
		}
	}
	for id := range m.Estates {
		if heirs := j.heirsOf[id]; !slices.Contains(heirs, r) {
			if len(heirs) > 0 && !slices.Contains(slices.Collect(m.Estates), heirs[len(heirs)-1].id()) {
				j.fail("heirs: %s and %s have inherited from one ward", j.name(heirs[len(heirs)-1]), j.name(r))
			}
			j.heirsOf[id] = append(heirs, r)
		}
		if present != 0 {
			j.seat(seat{id, present}, r)
		}
	}
}

func (j *judge) seat(s seat, r *router) {
	if other := j.accounted[s]; other != nil && other != r {
		j.fail("heirs: %s and %s stand for one mixer in one seal", min(j.name(other), j.name(r)), max(j.name(other), j.name(r)))
	}
	j.accounted[s] = r
}

// uncapped is a sketch's bound without the limit of four tolerances that a result has. In a small mesh nearly any term is
// over that limit, and the refusal would hide a missing term. In a large one the same terms are small, and are served.
func uncapped(s *seal.Sketch) (gap tally.Gap) {
	const stepsPerOctave = 6
	for class := range gap {
		for scaled, factor := *s, 1.0; ; factor *= 2 {
			gap[class] = seal.Allowance + factor*(seal.GapOf(scaled.Bound())[class]-seal.Allowance)
			if !math.IsInf(gap[class], 1) || slices.Contains(scaled[class][:], wire.Unbounded) {
				break
			}
			for i, register := range scaled[class] {
				scaled[class][i] = max(register, stepsPerOctave+1) - stepsPerOctave
			}
		}
	}
	return gap
}

// anyTruth reports whether a test holds for one of the sets of routers that an answer may cover.
func (j *judge) anyTruth(holds func(covered []*router) bool) bool {
	var choose func(chosen, rest []*router) bool
	choose = func(chosen, rest []*router) bool {
		if len(rest) == 0 {
			return holds(chosen)
		}
		return choose(append(chosen, rest[0]), rest[1:]) || rest[0].blurred && choose(chosen, rest[1:])
	}
	return choose(nil, j.routers)
}

func (j *judge) describesSome(f tidepool.Figures) bool {
	return j.anyTruth(func(covered []*router) bool { return describes(f, covered) })
}

func (j *judge) checkServed(isRight func(tidepool.Figures) bool) {
	layout, right := tally.LayoutOf(questions().Questions), map[string]bool{}
	for _, s := range j.served {
		f, key := layout.Figures(s.Totals), fmt.Sprint(s.Totals)
		if s.by.apart {
			continue
		}
		if right[key] = right[key] || isRight(f); !right[key] {
			j.fail("served: %s has count %v and mean %v, of %d routers", j.name(s.by), f.Count, *f.Fields["x"].Mean, j.Routers)
		}
	}
}

func (j *judge) count(is func(*router) bool) (n int) {
	for _, r := range j.routers {
		if is(r) {
			n++
		}
	}
	return n
}

func (j *judge) servedAll(r *router) bool {
	return slices.ContainsFunc(j.served, func(s serving) bool {
		return s.by == r && tally.LayoutOf(questions().Questions).Figures(s.Totals).Complete()
	})
}

// With over mostBlurred routers that may count either way, the sets are too many to try.
const mostBlurred = 14

// withinExtremes reports whether, for some one number of blurred routers, each figure is between the least and the most that so many can give.
func (j *judge) withinExtremes(f tidepool.Figures) bool {
	blurred := slices.DeleteFunc(slices.Clone(j.routers), func(r *router) bool { return !r.blurred })
	sure := slices.DeleteFunc(slices.Clone(j.routers), func(r *router) bool { return r.blurred })
	meets := func(n tidepool.Number, least, most float64) bool {
		return !n.Served || n.Low-1e-9 <= most && least <= n.High+1e-9
	}
	for in := range len(blurred) + 1 {
		count, x := float64(len(sure)+in), f.Fields["x"]
		isMean := func(n tidepool.Number, of func(*router) float64) bool {
			slices.SortFunc(blurred, func(a, b *router) int { return cmp.Compare(of(a), of(b)) })
			return meets(n, (sum(sure, of)+sum(blurred[:in], of))/count, (sum(sure, of)+sum(blurred[len(blurred)-in:], of))/count)
		}
		isOff := func(region string) bool {
			return !isMean(f.Fields["region"].Fractions[region], func(r *router) float64 { return map[string]float64{region: 1}[r.region] })
		}
		// Adding a value never lowers the sum of squared deviations.
		if meets(f.Count, count, count) && meets(x.Count, count, count) && isMean(*x.Mean, valueOf) &&
			meets(*x.Variance, deviations(sure)/count, deviations(j.routers)/count) && !slices.ContainsFunc(regions, isOff) {
			return true
		}
	}
	return false
}

func valueOf(r *router) float64 { return r.x }

func sum(routers []*router, of func(*router) float64) (total float64) {
	for _, r := range routers {
		total += of(r)
	}
	return total
}

func deviations(routers []*router) float64 {
	mean := sum(routers, valueOf) / float64(len(routers))
	return sum(routers, func(r *router) float64 { return (r.x - mean) * (r.x - mean) })
}

// checkOutlier tests only that each trusted sketch leaves room for the outlier, unless that is in a blur itself.
func (j *judge) checkOutlier(outlier *router) {
	layout := tally.LayoutOf(questions().Questions)
	all, one := layout.NewVector(), layout.NewVector()
	for _, r := range j.routers {
		all.AddEntry(layout.Entry(r.record(), trialEpoch.End(epoch)))
	}
	one.AddEntry(layout.Entry(outlier.record(), trialEpoch.End(epoch)))
	for _, b := range j.bounds {
		// If all the rest weigh under a quarter of the outlier, any set with it is over half as far off as the whole mesh.
		const means = 1
		miss, size := b.totals.Residual(all, 1)[means], b.totals.Residual(one, 0)[means]
		if !outlier.blurred && !b.by.apart && miss > size*3/4 && b.bound[means] < miss/2 {
			j.fail("sealed: %s bounds the mean by %.3g; the outlier puts it %.3g away", j.name(b.by), b.bound[means], miss)
		}
	}
}

// describes works the figures out plainly.
func describes(f tidepool.Figures, covered []*router) bool {
	within := func(n tidepool.Number, truth float64) bool {
		return !n.Served || n.Low-1e-9 <= truth && truth <= n.High+1e-9
	}
	count, mean, variance, shares := float64(len(covered)), 0.0, 0.0, map[string]float64{}
	for _, r := range covered {
		mean += r.x / count
		shares[r.region] += 1 / count
	}
	for _, r := range covered {
		variance += (r.x - mean) * (r.x - mean) / count
	}
	x := f.Fields["x"]
	return within(f.Count, count) && within(x.Count, count) && within(*x.Mean, mean) && within(*x.Variance, variance) &&
		!slices.ContainsFunc(regions, func(name string) bool { return !within(f.Fields["region"].Fractions[name], shares[name]) })
}

// checkBounds tests every sketch that a mixer has trusted, served or not.
func (j *judge) checkBounds() {
	layout, entries := tally.LayoutOf(questions().Questions), map[*router]tally.Entry{}
	for _, r := range j.routers {
		entries[r] = layout.Entry(r.record(), trialEpoch.End(epoch))
	}
	truth := layout.NewVector()
	miss := func(b sealedBound, covered []*router) tally.Gap {
		truth.Reset()
		for _, r := range covered {
			truth.AddEntry(entries[r])
		}
		return b.totals.Residual(truth, 1)
	}
	for _, b := range j.bounds {
		if !b.by.apart && !j.anyTruth(func(covered []*router) bool {
			gap := miss(b, covered)
			return gap[0] <= b.bound[0] && gap[1] <= b.bound[1] && gap[2] <= b.bound[2] && gap[3] <= b.bound[3]
		}) {
			j.fail("sealed: %s bounds a count of %v by %.3g at %v; the whole mesh is %.3g away",
				j.name(b.by), b.totals.Count(), b.bound, (b.at - passStart).Round(time.Millisecond), miss(b, j.routers))
		}
	}
}

func TestAnAnswerIsJudgedThoughManyRoutersAreBlurred(t *testing.T) {
	j := &judge{play: stage(hardCase{}.on(1))}
	for _, r := range j.routers[:mostBlurred+1] {
		r.blurred = true
	}
	figuresOf := func(covered []*router) tidepool.Figures {
		exactly := func(x float64) tidepool.Number { return tidepool.Number{Served: true, Value: x, Low: x, High: x} }
		count := float64(len(covered))
		mean := exactly(sum(covered, valueOf) / count)
		return tidepool.Figures{Count: exactly(count), Fields: map[string]tidepool.FieldFigures{"x": {Mean: &mean, Variance: &tidepool.Number{}}}}
	}
	if !j.withinExtremes(figuresOf(j.routers[5:])) || j.withinExtremes(figuresOf(j.routers[mostBlurred+2:])) {
		t.Error("an answer may lack blurred routers, and no other")
	}
}
