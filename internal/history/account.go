package history

import (
	"encoding/binary"
	"math"
	"slices"
	"time"
)

// account is what a router tells a peer that has missed answers.
type account struct {
	// at is the end of its newest answer's epoch. It has every answer from since on, first or second hand.
	at, since time.Time
	late      bool
	losses    []loss
	// unsure has those times of the open losses that lie from since to at, though they were read from a disk, by another clock.
	unsure []time.Time
}

func (a account) spans(t time.Time) bool { return !t.Before(a.since) && !t.After(a.at) }

// markUnsure takes the test for such times.
func (a *account) markUnsure(unsure func(time.Time) bool) {
	for _, l := range a.losses {
		for _, r := range l.readings() {
			if l.open() && a.spans(r.At) && unsure(r.At) && !slices.ContainsFunc(a.unsure, r.At.Equal) {
				a.unsure = append(a.unsure, r.At)
			}
		}
	}
}

// merged adds a peer's account to the losses of a router that has every answer from since on. Of two that overlap,
// the one that was seen sooner stands. A fall between two distant answers gives way to what the peer saw in between.
// Where both saw one fall and date it differently, one has missed a leap, so the router keeps its own date unless that is unsure.
func (r regions) merged(a account, since time.Time, unsure func(time.Time) bool, epoch time.Duration) regions {
	theirs, mine := slices.Clone(a.losses), slices.Clone(r.Losses)
	mine = slices.DeleteFunc(mine, func(l loss) bool {
		first := l.Falls[0]
		knowsMore := !first.From.At.Before(a.since) || !a.late && a.since.Before(first.To.At)
		watched := knowsMore && first.From.At.Before(since) && first.To.At.Sub(first.From.At) > epoch/2
		return watched || slices.ContainsFunc(theirs, func(their loss) bool {
			if l.isMovedCopyOf(their, epoch) {
				return true
			}
			if l.FromSide && a.since.Before(since) && a.since.Before(l.Falls[len(l.Falls)-1].To.At) { // the peer was on that larger side
				return l.overlaps(their)
			}
			if l.isRedated(their) {
				return unsure(l.since())
			}
			if l.spansSetback() != their.spansSetback() {
				return l.overlaps(their) && l.spansSetback()
			}
			if l.isDatedWorse(their) != their.isDatedWorse(l) {
				return l.overlaps(their) && l.isDatedWorse(their)
			}
			return l.overlaps(their) && (their.since().Before(l.since()) || their.since().Equal(l.since()) && a.since.Before(since))
		})
	})
	theirs = slices.DeleteFunc(theirs, func(their loss) bool { return slices.ContainsFunc(mine, their.overlaps) })
	for i, their := range theirs {
		theirs[i].Witnessed = slices.ContainsFunc(r.Losses, func(own loss) bool { return own.Witnessed && own.beganWith(their) })
	}
	all := append(mine, theirs...) //nolint:gocritic // mine is a copy
	sortLosses(all, func(x, y loss) bool { return x.End.To.At.After(y.End.To.At) })
	r.Losses, r.Late = pruned(all, epoch), r.Late && a.late
	return r
}

// unwatched lists the times in the open losses that a merge has brought, if they lie outside the peer's unbroken answers or it is unsure of them.
// The peer may have those from its disk, by another clock. A date that only replaces the router's own is left out.
func (a account) unwatched(before, after []loss) (times []time.Time) {
	for _, l := range after {
		had := func(own loss) bool { return l.isRedated(own) || l.beganWith(own) }
		if !l.open() || slices.ContainsFunc(before, had) {
			continue
		}
		for _, r := range l.readings() {
			if !r.At.IsZero() && (!a.spans(r.At) || slices.ContainsFunc(a.unsure, r.At.Equal)) {
				times = append(times, r.At)
			}
		}
	}
	return times
}

func (l loss) beganWith(other loss) bool {
	return l.Group == other.Group && l.since().Equal(other.since())
}

// spansSetback reports whether the clock went back between the first two readings, so that the date says nothing of who saw the loss sooner.
func (l loss) spansSetback() bool { return l.Falls[0].To.At.Before(l.Falls[0].From.At) }

// isDatedWorse reports whether another loss began with the same fall, seen in the same answer, but has a later reading from before it.
func (l loss) isDatedWorse(other loss) bool {
	a, b := l.Falls[0], other.Falls[0]
	return a.To.At.Equal(b.To.At) && a.From.Count == b.From.Count && a.From.At.Before(b.From.At)
}

// isRedated reports whether two open losses began with the same readings, at different times.
func (l loss) isRedated(other loss) bool {
	a, b := l.Falls[0], other.Falls[0]
	alike := a.From.Count == b.From.Count && a.To.Count == b.To.Count && a.To.At.Sub(a.From.At) == b.To.At.Sub(b.From.At)
	return alike && l.Group == other.Group && l.open() && other.open() && !a.To.At.Equal(b.To.At)
}

// mayBeMovedInVain reports whether a loss was over at the first answer after a leap, and so perhaps before that leap.
func (l loss) mayBeMovedInVain() bool { return !l.open() && !l.MovedFrom.IsZero() }

// isMovedCopyOf reports whether another loss is the same, and was over before the leap. Two losses of a region begin at least two ids apart.
func (l loss) isMovedCopyOf(other loss, epoch time.Duration) bool {
	return l.mayBeMovedInVain() && l.Group == other.Group && !other.open() && other.since().Sub(l.MovedFrom).Abs() <= epoch/2
}

func (l loss) overlaps(other loss) bool {
	precedes := func(a, b loss) bool { return !a.open() && !a.End.To.At.After(b.since()) }
	return l.Group == other.Group && !precedes(l, other) && !precedes(other, l)
}

// code writes or reads an account.
func (a *account) code(c *coder) {
	c.time(&a.at, time.Unix(0, 0))
	c.time(&a.since, a.at)
	c.flag(&a.late)
	resize(c, &a.losses, 0, maxAccountBytes/16)
	for i := range a.losses {
		a.losses[i].code(c, a.at)
	}
	if c.reading && len(c.buf) == 0 || !c.reading && len(a.unsure) == 0 { // an earlier release ends here
		return
	}
	resize(c, &a.unsure, 1, maxAccountBytes)
	for i := range a.unsure {
		c.time(&a.unsure[i], a.at)
	}
}

func (l *loss) code(c *coder, at time.Time) {
	name := []byte(l.Group)
	resize(c, &name, 0, maxAccountBytes)
	for i := range name {
		name[i] = byte(c.number(uint64(name[i]), math.MaxUint8))
	}
	l.Group = string(name)
	c.flag(&l.Partial)
	c.flag(&l.Unseen)
	resize(c, &l.Falls, 1, maxFalls)
	for _, r := range l.readings() {
		c.time(&r.At, at)
		for i := range r.Count {
			r.Count[i] = uint32(c.number(uint64(r.Count[i]), math.MaxUint32))
		}
	}
}

// coder appends varints to buf, or takes them from it, so that one function describes both directions.
type coder struct {
	buf          []byte
	reading, bad bool
}

func (c *coder) number(n, most uint64) uint64 {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, n)
		return n
	}
	n, size := binary.Uvarint(c.buf)
	if c.bad = c.bad || size <= 0 || n > most; c.bad {
		return 0
	}
	c.buf = c.buf[size:]
	return n
}

func (c *coder) flag(set *bool) {
	var n uint64
	if *set {
		n = 1
	}
	*set = c.number(n, 1) == 1
}

// time codes the microseconds from a base, with their sign in the lowest bit, plus one. 0 is the zero time.
func (c *coder) time(t *time.Time, base time.Time) {
	var n uint64
	if us := t.UnixMicro() - base.UnixMicro(); !t.IsZero() {
		n = uint64(us<<1^us>>63) + 1
	}
	if n = c.number(n, maxCodedTime); n > 0 && c.reading {
		*t = time.UnixMicro(base.UnixMicro() + (int64((n-1)>>1) ^ -int64((n-1)&1))).UTC()
	}
}

// maxCodedTime is 285 years either way.
const maxCodedTime = 1 << 54

func resize[T any](c *coder, s *[]T, least, most int) {
	if n := least + int(c.number(uint64(len(*s)-least), uint64(most-least))); c.reading {
		*s = make([]T, n)
	}
}
