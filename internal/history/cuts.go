package history

import (
	"slices"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol/meshtime"
)

// maxCuts is two a day for a month. The oldest make room.
const maxCuts = 64

// cuts remembers when answers were partial, to the epoch, however coarse the points of a series are.
type cuts struct {
	// all is oldest first. While the newest is open, its Until is that of the last answer.
	all  []tidepool.Cut
	open bool
	last census
	// leapt is set if mesh time has leapt since last. The side then gives its label a new time, and only roughly.
	leapt bool
	// away is set if the node has restarted or been paused since last. An id without an answer may then have had one on its peers.
	away bool
	// resumed is set if the newest goes on with the one before, by a clock that has gone back since a restart.
	resumed bool
	// timed is set if a time service has borne out the start of the newest, or of the one that it has resumed.
	timed bool
}

// going is the cut of the last answer, which is open or was when it was saved, or nil.
func (c *cuts) going() *tidepool.Cut {
	if !c.last.partition() {
		return nil
	}
	return &c.all[len(c.all)-1]
}

func (c *cuts) note(now census, epoch time.Duration) {
	if now.lateFor(c.last, epoch) {
		return
	}
	at, dated := c.changedAt(now, epoch)
	wentBack, goesOn := now.At.Before(c.last.At), false
	if cut := c.going(); cut != nil && c.away && (wentBack || c.resumed && !dated) {
		goesOn = cut.Alone == now.Scope.Alone && cut.Minority == now.Minority && cut.UsualCount == now.Scope.UsualCount &&
			(c.resumed || meshtime.Known(cut.Since))
	}
	if wentBack {
		c.open, c.last, dated = false, census{}, false
	}
	if cut := c.going(); cut != nil {
		sameSide := cut.Alone == now.Scope.Alone && cut.Minority == now.Minority
		c.open = now.partition() && sameSide && (dated || c.keepsLabel(now, epoch))
		if cut.EndUnseen = !c.open && !dated; !cut.EndUnseen {
			cut.Until = now.At
		}
		if c.open && now.Total.number().Value < cut.Fewest.Value {
			cut.Fewest = now.Total.number()
		}
	}
	switch {
	case !now.partition():
		c.resumed = false
	case c.open:
	case goesOn:
		c.resume(now)
	default:
		c.begin(now, at, dated)
		c.timed = false
	}
	c.last, c.leapt, c.away = now, false, false
}

// resume goes on with the newest cut by another clock. Until that is set, the label dates an entry of its own.
func (c *cuts) resume(now census) {
	if c.resumed {
		c.foldNewest()
	}
	c.begin(now, now.Scope.Since, true)
	c.resumed = true
	c.rejoin()
}

// rejoin makes one entry of a resumed cut, if the clock has now been set past the time from which it went back.
func (c *cuts) rejoin() {
	if n := len(c.all); c.resumed && !c.all[n-1].Until.Before(c.all[n-2].Until) {
		c.all[n-2].Until, c.all[n-2].EndUnseen = c.all[n-1].Until, c.all[n-1].EndUnseen
		c.all[n-2].Undated = c.all[n-2].Undated || !c.timed
		c.foldNewest()
	}
}

// foldNewest leaves the newest cut's lowest count to the one that it has resumed.
func (c *cuts) foldNewest() {
	n := len(c.all)
	if fewest := c.all[n-1].Fewest; fewest.Value < c.all[n-2].Fewest.Value {
		c.all[n-2].Fewest = fewest
	}
	c.all, c.resumed = c.all[:n-1], false
}

// keepsLabel reports whether the label of the last answer has lasted until this one. Both are partial.
func (c *cuts) keepsLabel(now census, epoch time.Duration) bool {
	return now.Scope.Since.Equal(c.last.Scope.Since) || c.leapt && now.Scope.Since.Sub(c.last.At) <= blurEpochs*epoch
}

// changedAt dates what has changed since the last answer. It is not ok if the node had none for too long to tell.
func (c *cuts) changedAt(now census, epoch time.Duration) (at time.Time, ok bool) {
	at = now.At
	switch missed := now.At.Sub(c.last.At) > epoch/2; {
	case now.partition() && !c.last.partition() && now.Scope.Since.After(c.last.At.Add(-epoch)):
		at = now.Scope.Since // the side's own word, which all of its routers share
	case missed && c.away:
		return at, false
	case c.last.partition() && now.Scope.Since.Sub(c.last.At) > epoch/2 && !c.leapt:
		return at, false // another label, which began after an id that may have been whole
	}
	if blur := blurEpochs * epoch; at.Sub(c.last.At) > blur || now.At.Sub(at) > blur {
		return now.At, false
	}
	return at, true
}

func (c *cuts) begin(now census, since time.Time, dated bool) {
	// The side knows when the label began, but not when this router was left on a smaller part.
	if !dated && !now.Minority {
		since, dated = now.Scope.Since, true
	}
	for _, cut := range c.all {
		if since.Before(cut.Until) && !cut.Until.After(now.At) {
			since = cut.Until
		}
	}
	c.open, c.resumed, c.all = true, false, append(c.all[max(0, len(c.all)+1-maxCuts):], tidepool.Cut{
		Since: since, Until: now.At, Undated: !dated, Minority: now.Minority, Alone: now.Scope.Alone,
		Fewest: now.Total.number(), UsualCount: now.Scope.UsualCount,
	})
}

// saved returns the cuts as a restart leaves them, and the label's own time if the newest is open.
func (c *cuts) saved() (all []tidepool.Cut, labeledSince time.Time) {
	all = slices.Clone(c.all)
	if c.last.partition() {
		all[len(all)-1].EndUnseen, labeledSince = true, c.last.Scope.Since
	}
	return all, labeledSince
}

func restoreCuts(s Saved, epoch time.Duration) cuts {
	c := cuts{all: slices.Clone(s.Cuts), away: true}
	if len(c.all) == 0 {
		return c
	}
	newest := &c.all[len(c.all)-1]
	// A file without the mark may have been written in a cut that seems to end with the write.
	newest.EndUnseen = newest.EndUnseen || s.At.Sub(newest.Until).Abs() <= epoch
	if !s.LabeledSince.IsZero() {
		c.resumed, c.timed = s.Resumed && len(c.all) > 1, s.Timed
		c.last = census{At: newest.Until, Scope: tidepool.Scope{Kind: tidepool.ScopePartition, Since: s.LabeledSince}}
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

// withoutOwn drops the losses that are only one of those times, as a peer saw it from the larger side.
// Times alone do not show that: an outage can take a side under half, and its end lift the side again.
func (c *cuts) withoutOwn(losses []loss, epoch time.Duration) []loss {
	losses = slices.Clone(losses)
	for _, cut := range c.own() {
		mirrors := func(l loss) bool { return !l.Witnessed && l.coincidesWith(cut, epoch) && l.seenLateIn(cut) }
		missing := 0.0
		for _, l := range losses {
			if mirrors(l) {
				missing += l.Most.above(l.Lowest).High
			}
		}
		if missing >= cut.Fewest.Low { // a larger side would have lacked all of this one
			losses = slices.DeleteFunc(losses, mirrors)
		}
	}
	return losses
}

// coincidesWith reports whether a loss began and ended with a cut.
func (l loss) coincidesWith(cut tidepool.Cut, epoch time.Duration) bool {
	lead, until := cut.Since.Sub(l.since()), l.End.To.At // a minority first answers within two epochs
	return -epoch <= lead && lead <= 2*epoch && until.After(cut.Since) && cut.Until.Sub(until).Abs() <= epoch
}

// seenLateIn reports whether a side of over half had the loss in the cut's second half. Only such answers give a loss its readings,
// so a peer that was under half too has none from there.
func (l loss) seenLateIn(cut tidepool.Cut) bool {
	return l.End.From.At.Sub(cut.Since) > cut.Until.Sub(l.End.From.At)
}

// lateFor reports whether an answer has come after that of a later epoch, and not after a clock that went back.
func (c census) lateFor(last census, epoch time.Duration) bool {
	behind := last.At.Sub(c.At)
	return behind > 0 && behind <= epoch
}
