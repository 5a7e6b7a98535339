package protocol

import (
	"cmp"
	"math"
	"time"
)

const (
	// A loss is a partition if it is at least cutShare of the side and cutNodes nodes.
	cutShare = 0.02
	cutNodes = 3
	// churnShare is the most that ordinary churn takes in an epoch.
	churnShare = 0.01
	// writeOffPasses without a new one end the memory of nodes that were written off.
	writeOffPasses = 32
	// maxDilution is how much a side may have grown while a member was away.
	maxDilution = 4
	// majorityMemory is how long a majority stays labelled without a heal.
	majorityMemory = 24 * time.Hour
	// tolerance absorbs the rounding of shares to seven digits.
	tolerance = 1e-3
	// leastShare keeps a side that holds no stake at all apart from one that knows nothing.
	leastShare = 1e-12
)

// standing measures a side by a second conserved mass. The whole mesh holds a
// share of 1, divided equally among its members in each pass. A cut divides the
// stakes between the sides and a heal adds them up again, however many nodes
// have come and gone on each side in between.
type standing struct {
	Standing
	epoch EpochID // of the pass that found it; 0 if it came from disk
	// writtenOff nodes left a few at a time and their stakes went to the others. As
	// many may come back without adding to the share, or restarts would slowly make
	// a minority whole.
	writtenOff uint32
	// lately of those left faster than churn explains, or in the last pass. They count
	// toward the next loss, so that one that is spread over several passes is seen whole.
	lately float64
	faded  uint32 // from lately in the last pass; they count once more, since an epoch can span three passes
	quiet  uint8  // passes since the last write-off
}

func (s *standing) partition() bool { return s.Share > 0 && s.Share < 1 }

func (s *standing) majority() bool { return s.Share > 0.5*(1+tolerance) }

func (s *standing) code(c *codec) {
	codeShare(c, &s.Share)
	codeShare(c, &s.Stake)
	codeVarint(c, &s.epoch)
	codeVarint(c, &s.Since)
	codeVarint(c, &s.writtenOff)
	codeShare(c, &s.lately)
	codeCount(c, &s.quiet, writeOffPasses)
	c.require(s.Share >= 0 && s.Share <= 1 && s.Stake >= 0 && s.lately >= 0)
}

// outranks prefers the larger side's standing, unless the other is newer by more than a refused pass or two.
func (s *standing) outranks(other *standing) bool {
	if s.epoch > other.epoch+2 || other.epoch > s.epoch+2 {
		return s.epoch > other.epoch
	}
	if s.dwarfs(other) || other.dwarfs(s) {
		return s.dwarfs(other)
	}
	if s.epoch != other.epoch && s.majority() && other.majority() {
		return s.epoch > other.epoch // one has come from the other
	}
	return cmp.Or(
		cmp.Compare(s.Share, other.Share), cmp.Compare(s.epoch, other.epoch),
		cmp.Compare(s.Since, other.Since), cmp.Compare(cmp.Or(other.Stake, 1), cmp.Or(s.Stake, 1)),
	) > 0
}

// dwarfs reports whether another standing is of a mesh so much smaller, and yet whole, that it is a
// different one: begun by routers that had lost their disks, or remembered from long ago.
func (s *standing) dwarfs(other *standing) bool {
	return other.Share == 1 && s.Stake > 0 && other.Stake > maxDilution*s.Stake/s.Share
}

// credible limits a stake that was remembered, since it may be from a disk older than the mesh's growth.
// A side that holds no stake at all is no measure of it.
func (s *standing) credible(stake float64) float64 {
	if s.Share < 2*leastShare {
		return stake
	}
	return min(stake, s.Stake*maxDilution)
}

// notable reports whether the nodes missing from so many are too many for churn, or leave no majority.
func notable(missing, of, present float64) bool {
	return missing > 0 && missing >= present || missing >= cutNodes && missing*(1+tolerance) >= cutShare*of
}

// divide hands out the stakes of a pass.
func (s *standing) divide(e EpochID, present uint32) {
	s.Share = float64(float32(s.Share)) // as the others will read it
	s.Stake, s.epoch = s.Share/float64(max(present, 1)), e
}

// settle works out the side's standing from the stakes.
func (k *census) settle(e EpochID, s schedule) standing {
	after := k.ledger(e)
	majority := after.majority()
	if majority && after.partition() {
		k.excuse(&after)
	}
	if k.forgive || k.before.Share == 0 || after.Share >= 1 || majority && s.end(e)-s.end(after.Since) >= meshTime(majorityMemory) {
		after.Share, after.Since = 1, 0
	}
	if after.lately == 0 {
		after.quiet = min(k.before.quiet+1, writeOffPasses)
	}
	// A minority never forgets. Elsewhere a wrong guess costs less than a label that cannot clear.
	if majority && after.quiet == writeOffPasses {
		after.writtenOff = 0
	}
	after.divide(e, k.present)
	return after
}

// stakes divides those of a pass into what has stayed since the last, and what has come back.
func (k *census) stakes(e EpochID) (stayed, back float64) {
	before := &k.before
	stayed, back = k.whole+k.parted, k.back
	if before.Share == 1 && k.whole > k.parted {
		stayed, back = k.whole, k.back+k.parted // a whole mesh had written off any sliver
	}
	if before.majority() && stayed > before.Share {
		stayed, back = before.Share, back+stayed-before.Share // some were asleep or cut off, and may have been written off meanwhile
	}
	if before.epoch == e-1 {
		stayed += min(float64(k.unpaid)*before.Stake, max(before.Share-stayed, 0))
	}
	return stayed, back
}

// shifted reports whether a change by so many nodes is more than churn.
func (k *census) shifted(nodes float64) bool {
	return notable(nodes, k.nodes(k.before.Share), math.Inf(1))
}

// repaid is how many of those who have returned are taken to have been written off.
func (k *census) repaid(left, returned, passes float64) float64 {
	before := &k.before
	repaid := min(float64(before.writtenOff), returned)
	switch {
	case before.partition() && k.shifted(returned-max(left, 0)):
		return 0 // so many at once are the ones that were missed
	case before.partition() && before.Share > 0.5 && returned-max(left, 0) >= passChurn*k.nodes(1):
		return min(repaid, math.Ceil(before.lately)+float64(before.faded)) // what was written off long ago does not return together
	case k.shifted(returned), before.partition() && before.Share > 0.5 && k.shifted(math.Abs(left-returned)):
		// Most were restarted since the last pass. To take them for older losses would book as many new ones.
		return min(repaid, math.Ceil(before.lately))
	case before.Share == 1 && min(left, returned) > passChurn*k.nodes(1):
		return min(repaid, max(math.Ceil(before.lately), passChurn*k.nodes(1))) // the rest are a batch of restarts
	case passes > 1 && returned < passes*passChurn*k.nodes(before.Share)/2:
		return min(repaid, math.Round(returned/passes)) // the rest were restarted while passes failed
	default:
		return repaid
	}
}

// shareOfOutage reports whether a side of a cut has lost more than churn takes. The other sides may have lost the rest of an outage.
func (k *census) shareOfOutage(lost float64, e EpochID) bool {
	before := &k.before
	return before.partition() && lost >= cutNodes && lost >= max(before.passesTo(e)*passChurn, churnShare)*k.nodes(before.Share)
}

// ledger books the pass's losses and returns.
func (k *census) ledger(e EpochID) standing {
	before, present := k.before, float64(k.present)
	stayed, back := k.stakes(e)
	size, left := k.nodes(before.Share), k.nodes(before.Share-stayed)
	repaid := k.repaid(left, k.nodes(back), before.passesTo(e))
	met := max(size, k.nodes(stayed+back)-repaid) // the standing may be that of the smallest of the sides that meet
	held := (stayed + back) * met / max(met+repaid, 1)
	lost := k.nodes(before.Share-stayed-back) + repaid
	owed := float64(before.writtenOff) - repaid
	before.lately = max(before.lately-repaid, 0) // the last to leave are the likeliest to be back
	if before.epoch < e-1 {
		before.faded = 0
	}
	lately := min(math.Ceil(before.lately)+float64(before.faded), owed)
	fading := max(min(before.lately, owed)-churnShare*size, 0)

	after := standing{Standing: Standing{Share: before.Share, Since: before.Since}, epoch: e}
	switch {
	case notable(lost, size, present), k.shareOfOutage(lost, e):
		// Earlier losses stay written off, or they would keep the label on after a heal.
		after.Share, after.Since, after.lately = max(held, leastShare), e, fading
	case lost > 0 && notable(lost+lately, size+lately, present):
		after.Share, after.Since = max(held*size/(size+lately), leastShare), e
		owed -= lately
	case lost >= 0 && before.partition() && !(loss{k.nodes(1 - before.Share), 1 - before.Share}).notable():
		after.Share, after.lately = 1, lost // the few that had left in a troubled pass were churn after all
		owed += lost + k.nodes(1-before.Share)
	case lost >= 0:
		after.faded = uint32(min(before.lately, owed) - fading)
		owed, after.lately = owed+lost, lost+fading
	case notable(k.nodes(1-held)+lately, k.nodes(1), present):
		after.Share = max(held-lately*before.Stake, before.Share)
		owed -= lately
	default:
		after.Share, after.lately = 1, max(k.nodes(1-held), 0)+lately
		owed = max(owed, after.lately)
	}
	if after.Share > 0.5 {
		owed = min(owed, max(cutShare*size, 2*cutNodes))
	}
	after.writtenOff = uint32(min(owed, math.MaxInt32))
	return after
}
