package label

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/scope"
)

// EarlierBoot is the instant of a word whose age is unknown.
const EarlierBoot = time.Duration(math.MinInt64)

// Word is an operator's, that the missing are gone for good, as a disk holds it.
type Word = scope.Word

// word is an operator's, that the routers which an answer missed are gone for good. It holds that answer's date, counts and Since.
// It changes only what a side remembers up to that date, so it may come late, twice, or to another side.
type word struct {
	Count   uint32 `wire:"count"`
	Joining uint32 `wire:"opt,varint"`
	Date    int64  `wire:"date"`
	// Since is in halves of an epoch, as on disks.
	Since int64 `wire:"opt,varint"`
	// Age, in steps, stands in for Date unless it is 0. It is for the word of a lone router, whose clock may be wrong by years.
	Age int64 `wire:"opt,varint"`
	// Knew is the size that a lone router took the mesh to have. It missed all of those, so it covers a disk with no more whatever the dates.
	Knew uint32 `wire:"opt,varint"`
}

func (w word) lone() bool { return w.Count == 1 && w.Joining == 0 }

// under reports whether the side still has the label that a word was given under.
func (p *pass) under(w word) bool { return !p.whole() && w.Since == p.halves(p.Since) }

// meaning is what a word says of this side. It says nothing if it is from another, which had too little of this and another label.
func (p *pass) meaning(w word) (meant word, says bool) {
	if p.FromDisk && w.lone() && p.meshSize() <= w.Knew {
		w.Date = p.date - 1
	} else if w.Age != 0 {
		w.Date = p.date - w.Age
	}
	had := size{Count: p.Count, Joining: p.Joining}
	if i := slices.IndexFunc(p.Sizes, func(k size) bool { return k.From <= w.Date && w.Date <= k.To }); i >= 0 {
		had = p.Sizes[i]
	}
	olderDisk := p.FromDisk && p.memory.date() <= w.Date
	foreign := 2*uint64(w.Count) <= uint64(had.Count) && !olderDisk
	if foreign { // the routers that this side was counting were not missing
		w.Count, w.Joining = had.Count, had.Joining
	}
	return w, w.Date < p.date && (!foreign || p.under(w))
}

// forgive makes the memory that of a side which had been no larger than a word says, until the word's date. It reports whether that changed it.
func (p *pass) forgive(w word) (forgave bool) {
	w, says := p.meaning(w)
	if !says {
		return false
	}
	if slices.ContainsFunc(p.Sizes, func(k size) bool { return k.From <= w.Date && w.Date <= cmp.Or(k.To, p.memory.date()) }) { // it is about an answer
		p.Afresh = max(p.Afresh, w.Date)
	}
	if p.Count == 0 {
		p.Expected, p.Met = min(p.Expected, w.Count), min(p.Met, w.Count)
	}
	exceeds := func(count, total uint32) bool { return count > w.Count || total > w.Count+w.Joining }
	if p.memory.date() <= w.Date && exceeds(p.Count, p.total()) {
		p.Count, p.Joining = min(p.Count, w.Count), 0
	}
	for i, k := range p.Sizes {
		if k.From <= w.Date && exceeds(k.Count, k.total()) {
			p.Sizes[i], forgave = size{Count: min(k.Count, w.Count), From: k.From, To: k.To}, true
		}
	}
	for len(p.Sizes) > 1 && p.Sizes[1].From <= w.Date {
		p.Sizes = p.Sizes[1:]
	}
	falls := p.Falls
	p.Falls = nil
	for _, f := range falls {
		if f.Base <= w.Date {
			f.Routers, f.Base = min(f.Routers, w.Count), w.Date
		}
		if f.Seen > w.Date {
			p.Falls = append(slices.DeleteFunc(p.Falls, func(older fall) bool { return older.Routers <= f.Routers }), f)
		}
	}
	if p.Minority.Base < w.Date {
		p.Minority = fall{}
	}
	if !p.whole() && p.Since <= w.Date {
		p.Usual, p.Since, p.Expected, forgave = 0, 0, 0, true
	}
	return forgave
}

// WordFor is the word about the router's newest pass, and changes nothing. There is none if that is over an epoch old.
func (r *Router) WordFor(now time.Duration) (Word, bool) {
	if r.present.total() == 0 || now-r.presentAt > r.schedule.Epoch {
		return Word{}, false
	}
	return r.WordAbout(r.present), true
}

// WordAbout a pass that is no answer takes its joiners for those that are there.
func (r *Router) WordAbout(c Census) Word {
	m, s := r.memory, r.schedule
	date := max(m.date(), c.Epoch+m.Ahead)
	w := Word{Count: c.Sure, Newcomers: c.Joining, Date: s.halves(date), Since: s.halves(m.Since)}
	if w.Past = time.Duration(2*date-w.Date*s.steps()) * s.Step / 2; c.Sure == 0 {
		w.Count, w.Newcomers = c.Joining, 0
	}
	if w.Count+w.Newcomers == 1 {
		w.Knew = m.meshSize()
	}
	return w
}

// AcceptLosses has the router report a word, given at some instant, until its side is whole. An earlier process may have been given it.
func (r *Router) AcceptLosses(w Word, at time.Duration) {
	s := r.schedule
	date := (w.Date*s.steps() + int64(2*w.Past/s.Step)) / 2
	r.given, r.givenAt, r.word = w, at, word{Count: w.Count, Joining: w.Newcomers, Date: date, Since: w.Since, Knew: w.Knew}
}

// amendWord takes in routers that were starting as a word was given without an answer. They were not missing.
func (r *Router) amendWord(now time.Duration, c Census) {
	if given := r.given; c.Sure == 0 && given.Count != 0 && r.givenAt > now-r.schedule.Epoch/4 && c.Joining > r.word.Count+r.word.Joining {
		r.AcceptLosses(r.WordAbout(c), r.givenAt)
		r.given = given
	}
}

// Needs reports whether a word must be given again after a restart from a disk that holds some memory.
func (r *Router) Needs(w Word, onDisk scope.Memory) bool {
	older := onDisk.Date() < w.Date || onDisk.Date() == w.Date && onDisk.Usual != 0
	return r.given == w || older && w.Date <= r.schedule.halves(r.memory.date())
}

// retireWord drops a word once an answer is whole that has had time to hear it, or one shows that a wrong clock has dated it. A lone router's must first have met others.
func (r *Router) retireWord(next *memory, part Part) {
	done := next.date() > r.word.Date+r.schedule.steps()/2 && next.whole() || next.date() < r.word.Date-r.schedule.steps()
	if r.word.lone() {
		done = part == Counted && next.Count > 1
	}
	if part != Out && done {
		r.word, r.given = word{}, Word{}
	}
}
