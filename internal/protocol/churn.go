package protocol

import "math"

const (
	// churnMemory is about how many passes the measure of churn looks back.
	churnMemory = 256
	// churnCredit of the expected churn is taken for certain. The rest is a margin, since churn that is overrated could hide a cut.
	churnCredit = 0.75
)

// churn measures ordinary departures, for one node or summed over many. The ledger cannot tell them from a cut
// in a pass that fails, or in which sides part or meet, and over many such passes they add up to an outage.
type churn struct {
	seen, left float64 // calm passes, and the parts of the side that left in them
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

// passesBetween counts the passes from one standing to the next, or is 0 if that is unknown.
func passesBetween(before, after *standing) float64 {
	if before.epoch == 0 {
		return 0
	}
	return float64(min(max(after.epoch-before.epoch, 0), churnMemory))
}

// unseenBetween counts those of them whose departures the later standing holds against the side. The first
// pass to find a loss is not one, so that a loss at the threshold keeps its label.
func unseenBetween(before, after *standing) float64 {
	switch passes := passesBetween(before, after); {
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
	passes, left := passesBetween(before, after), after.lately*after.Stake/max(after.Share, leastShare)
	if passes > 0 && after.Share == before.Share && (after.lately < cutNodes || left < passes*churnShare/2) {
		r.add(churn{seen: passes, left: left})
	}
}

// excuse ends a majority's label if, without the churn that went unseen, too few are missing for it.
// It looks only while there is more such churn: a later rise in departures says nothing about an old loss.
func (k *census) excuse(after *standing) {
	passes := unseenBetween(&k.before, after)
	if k.churn.seen == 0 || passes == 0 && k.before.partition() {
		return
	}
	passes += k.churn.unseen / float64(k.present)
	gone := min(churnCredit*passes*k.churn.left/k.churn.seen, 0.5) * after.Share
	missing := max(k.nodes(1-after.Share)-math.Floor(gone/max(k.before.Stake, leastShare)), 0)
	if !notable(missing, k.nodes(1), float64(k.present)) {
		after.Share, after.lately = 1, missing
		after.writtenOff = max(after.writtenOff, uint32(missing))
	}
}
