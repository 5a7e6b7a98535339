package history

import (
	"slices"
	"time"

	"tidepool.example/tidepool"
)

// maxCuts is two a day for a month. The oldest make room.
const maxCuts = 64

// cuts remembers when answers were partial, to the epoch, however coarse the points of a series are.
type cuts struct {
	// all is oldest first. While the newest is open, its Until is that of the last answer.
	all  []tidepool.Cut
	open bool
	last census
}

func (c *cuts) note(now census, epoch time.Duration) {
	at, dated := now.changedAt(c.last, epoch)
	if now.at.Before(c.last.at) {
		c.open, c.last, dated = false, census{}, false
	}
	if c.last.partition() { // the newest cut is open, or was when it was saved
		cut := &c.all[len(c.all)-1]
		sameSide := cut.Alone == now.scope.Alone && cut.Minority == now.minority
		c.open = now.partition() && sameSide && (dated || now.keepsLabelOf(c.last, epoch))
		if cut.EndUnseen = !c.open && !dated; !cut.EndUnseen {
			cut.Until = now.at
		}
		if c.open && now.total.Value < cut.Fewest.Value {
			cut.Fewest = now.total
		}
	}
	if now.partition() && !c.open {
		c.begin(now, at, dated)
	}
	c.last = now
}

func (c *cuts) begin(now census, since time.Time, dated bool) {
	// The side knows when the label began, but not when this router was left on a smaller part.
	if !dated && !now.minority {
		since, dated = now.scope.Since, true
	}
	if len(c.all) > 0 {
		if until := c.all[len(c.all)-1].Until; since.Before(until) && !until.After(now.at) {
			since = until
		}
	}
	c.open, c.all = true, append(c.all[max(0, len(c.all)+1-maxCuts):], tidepool.Cut{
		Since: since, Until: now.at, Undated: !dated, Minority: now.minority, Alone: now.scope.Alone,
		Fewest: now.total, UsualCount: now.scope.UsualCount,
	})
}

// saved returns the cuts as a restart leaves them, and the label's own time if the newest is open.
func (c *cuts) saved() (all []tidepool.Cut, labeledSince time.Time) {
	all = slices.Clone(c.all)
	if c.last.partition() {
		all[len(all)-1].EndUnseen, labeledSince = true, c.last.scope.Since
	}
	return all, labeledSince
}

func restoreCuts(s Saved, epoch time.Duration) cuts {
	c := cuts{all: slices.Clone(s.Cuts)}
	if len(c.all) == 0 {
		return c
	}
	newest := &c.all[len(c.all)-1]
	// A file without the mark may have been written in a cut that seems to end with the write.
	newest.EndUnseen = newest.EndUnseen || s.At.Sub(newest.Until).Abs() <= epoch
	if !s.LabeledSince.IsZero() {
		c.last = census{at: newest.Until, scope: tidepool.Scope{Kind: tidepool.ScopePartition, Since: s.LabeledSince}}
	}
	return c
}

// public returns the cuts that are wanted, oldest first.
func (c *cuts) public(wanted func(tidepool.Cut) bool) (out []tidepool.Cut) {
	for i, cut := range c.all {
		if !wanted(cut) {
			continue
		}
		if c.open && i == len(c.all)-1 {
			cut.Until = time.Time{}
		}
		out = append(out, cut)
	}
	return out
}

// own returns the last few times that this router was on a smaller side, the latest first.
func (c *cuts) own() []tidepool.Cut {
	own := c.public(func(cut tidepool.Cut) bool { return cut.Minority })
	slices.Reverse(own)
	return own[:min(len(own), maxPast)]
}
