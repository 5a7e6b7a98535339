package protocol

import "math"

const (
	// churnMemory is about how many passes the measure of churn looks back.
	churnMemory = 256
	// churnCredit of the expected churn is taken for certain. The rest is a margin, since churn that is overrated could hide a cut.
	churnCredit = 0.75
	// passChurn is the most that ordinary churn takes in a pass.
	passChurn = churnShare / 2
	// maxArrivals in a pass may stand in for its departures. More are a mesh that grows.
	maxArrivals = 1.5 * passChurn
)

// churn measures ordinary departures, for one node or summed over many. The ledger cannot tell them from a cut
// in a pass that fails, or in which sides part or meet, and over many such passes they add up to an outage.
type churn struct {
	seen, left float64 // passes, and the parts of the side that left in them
	unseen     float64 // passes whose departures are among the missing
}

func (r *churn) code(c *codec) {
	for _, v := range [...]*float64{&r.seen, &r.left, &r.unseen} {
		codeShare(c, v)
		c.require(*v >= 0)
	}
}

func (r *churn) add(other churn) {
	r.seen += other.seen
	r.left += other.left
	r.unseen += other.unseen
}

// passesTo counts the passes from a standing to a later one, or is 0 if that is unknown.
func (s *standing) passesTo(e EpochID) float64 {
	if s.epoch == 0 {
		return 0
	}
	return float64(min(max(e-s.epoch, 0), churnMemory))
}

// latelyPart is the part of the side that has left lately.
func (s *standing) latelyPart() float64 { return s.lately * s.Stake / max(s.Share, leastShare) }

// unseenBetween counts those of them whose departures the later standing holds against the side. The first
// pass to find a loss is not one, so that a loss at the threshold keeps its label.
func unseenBetween(before, after *standing) float64 {
	switch passes := before.passesTo(after.epoch); {
	case !before.partition():
		return max(passes-1, 0)
	case after.partition() && after.Share != before.Share:
		return passes
	default:
		return 0
	}
}

// observe learns from the step from one standing to the next.
func (r *churn) observe(before, after *standing) {
	const kept = 1 - 1.0/churnMemory
	*r = churn{r.seen * kept, r.left * kept, r.unseen * kept}
	if !after.partition() {
		r.unseen = 0
	}
	r.unseen += unseenBetween(before, after)
	passes, left := before.passesTo(after.epoch), after.latelyPart()
	if passes > 0 && after.Share == before.Share && (after.lately < cutNodes || left < passes*passChurn) {
		r.add(churn{seen: passes, left: left})
	} else {
		r.add(arrivals(before, after))
	}
}

// arrivals stand in for the departures that a troubled step hides, since joiners are told by the stakes that they thin.
// They hardly move the measure of a mesh that has seen many calm passes, and are all that one has that has seen none.
func arrivals(before, after *standing) churn {
	passes := before.passesTo(after.epoch)
	came := before.Stake/max(after.Stake, leastShare) - 1 + after.latelyPart()
	if !after.partition() || passes == 0 || math.Abs(came) > passes*maxArrivals {
		return churn{}
	}
	return churn{seen: passes, left: max(came, 0)}
}

// rate is the part of the side that leaves in a pass, up to this one. A calm pass is thrown in, so that a few nodes cannot set it.
func (k *census) rate(after standing) float64 {
	after.divide(after.epoch, k.present)
	now, present := arrivals(&k.before, &after), float64(k.present)
	return min((k.churn.left+now.left*present)/(k.churn.seen+(now.seen+1)*present), passChurn)
}

// excuse ends a majority's label if, without the churn that went unseen, too few are missing for it.
// It looks only while there is more such churn: a later rise in departures says nothing about an old loss.
func (k *census) excuse(after *standing) {
	passes := unseenBetween(&k.before, after)
	if k.present == 0 || passes == 0 && k.before.partition() {
		return
	}
	passes += k.churn.unseen / float64(k.present)
	share := min(churnCredit*passes*k.rate(*after), 0.5) * after.Share
	gone := math.Floor(share / max(k.before.Stake, leastShare))
	if missing := max(k.nodes(1-after.Share)-gone, 0); gone > 0 && !notable(missing, k.nodes(1), float64(k.present)) {
		after.Share, after.lately = 1, min(missing, churnShare*k.nodes(1))
		after.writtenOff = max(after.writtenOff, uint32(missing))
	}
}

// temper limits losses that may be old: those that a heal leaves over, and the churn of
// several passes found at once. Then only more than churn can add up to a label with them.
func (k *census) temper(after *standing) {
	size := k.nodes(1)
	if !after.partition() && (k.before.partition() || after.lately < k.before.passesTo(after.epoch)*passChurn*size) {
		after.lately = min(after.lately, churnShare*size)
	}
}
