package history

import (
	"slices"
	"time"

	"tidepool.example/tidepool"
)

// maxFalls bounds a loss's further falls. Beyond it the oldest two become one, without a time.
const maxFalls = 8

// fall is a further drop in a region that already lacks routers.
type fall struct {
	since time.Time // zero if the node did not see it
	from  level
}

// depth is how many routers a region lacks in one answer, and which of them went later than the first.
type depth struct {
	missing tidepool.Span
	later   []tidepool.Fall
}

// openLoss is a loss that has not ended. Its slices are shared with copies, so never changed in place.
type openLoss struct {
	tidepool.Loss
	worst depth
	// before is the level that it fell from, and reached the one that its falls account for.
	before, reached level
	// openedAt is when the node first saw the loss, fellAt when it saw the newest fall begin, and seenAt when it last saw the loss.
	openedAt, fellAt, seenAt time.Time
	falls                    []fall // oldest first
	// ofOutage is set if it began as part of more than a reboot or two.
	ofOutage bool
	// label is the scope of the answer at seenAt.
	label tidepool.Scope
}

// below reports whether one level lies under another by enough to matter to this region.
func (o openLoss) below(now, earlier level) bool {
	return exceeds(now.lostSince(earlier), o.Before, slightShare, 1)
}

// recovered goes by the least that the region holds, so doubt alone is never a return.
func (o openLoss) recovered(now census) bool {
	least := now.level(o.Group)
	least.count.High = least.count.Low
	return least.count.Served && !o.below(least, o.before)
}

// next is the loss as of another answer that shows it.
func (o openLoss) next(last, now census, dated bool, epoch time.Duration) openLoss {
	n := now.level(o.Group)
	if now.at.Sub(last.at) > blurEpochs*epoch {
		o.undate(now.at)
	}
	if o.Missing = n.lostSince(o.before); n.count.Served {
		o.seenAt, o.label = now.at, now.scope
		o.noteFalls(n, now.at, dated && o.below(n, last.level(o.Group)), epoch)
	}
	o.Later = nil
	for i, f := range o.falls {
		to := n
		if i+1 < len(o.falls) {
			to = o.falls[i+1].from
		}
		o.Later = append(o.Later, tidepool.Fall{Missing: to.lostSince(f.from), Since: f.since})
	}
	if o.Missing.Low > o.worst.missing.Low {
		o.worst = depth{o.Missing, o.Later}
	}
	return o
}

// undate is for a loss that the node has lost sight of. The region may have come back meanwhile, and failed again.
func (o *openLoss) undate(now time.Time) {
	o.Undated, o.Since, o.fellAt, o.falls, o.worst.later = true, now, now, nil, nil
}

// noteFalls gives a further fall its own time if it was seen as one, and drops those that have been made good.
func (o *openLoss) noteFalls(n level, at time.Time, seen bool, epoch time.Duration) {
	for len(o.falls) > 0 && !o.below(n, o.falls[len(o.falls)-1].from) {
		o.falls = o.falls[:len(o.falls)-1]
	}
	switch {
	case n.lostSince(o.reached).High < 0:
		o.fellAt = time.Time{} // some are back, so the next fall is another
	case !o.below(n, o.reached):
		return
	case at.Sub(o.fellAt) > epoch: // one fall can show over a whole epoch
		next := fall{from: o.reached}
		if seen {
			next.since = at
		}
		if o.fellAt, o.falls = at, append(slices.Clip(o.falls), next); len(o.falls) > maxFalls {
			o.falls = slices.Replace(o.falls, 0, 2, fall{from: o.falls[0].from})
		}
	}
	o.reached = n
}

// closed is the loss at its worst, as ended by an answer.
func (o openLoss) closed(now census, dated bool) tidepool.Loss {
	past := o.Loss
	past.Missing, past.Later, past.Until = o.worst.missing, o.worst.later, now.at
	// Those who are missing under a later label may have been back in between, unless that is of a smaller mesh.
	relabeled := o.label.Kind == tidepool.ScopePartition && now.partition() && now.scope.Since.After(o.seenAt)
	if !o.recovered(now) && (!relabeled || now.scope.UsualCount < o.label.UsualCount) {
		past.StillMissing = new(now.level(o.Group).lostSince(o.before))
	}
	if !dated {
		past.LastSeen = o.seenAt
	}
	return past
}
