package label

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/scope"
)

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
}

// under reports whether the side still has the label that a word was given under.
func (p *pass) under(w word) bool { return !p.whole() && w.Since == p.halves(p.Since) }

// meaning is what a word says of this side. It says nothing if it is from another, which had too little of this and another label.
func (p *pass) meaning(w word) (meant word, says bool) {
	had := size{Count: p.Count, Joining: p.Joining}
	if i := slices.IndexFunc(p.Sizes, func(k size) bool { return k.From <= w.Date && w.Date <= k.To }); i >= 0 {
		had = p.Sizes[i]
	}
	olderDisk := p.FromDisk && p.memory.date() <= w.Date
	if 2*uint64(w.Count) > uint64(had.Count) || olderDisk {
		return w, w.Date < p.date
	}
	w.Count, w.Joining = had.Count, had.Joining // the routers that this side was counting were not missing
	return w, w.Date < p.date && p.under(w)
}

// forgive makes the memory that of a side which had been no larger than a word says, until the word's date. It reports whether that changed it.
func (p *pass) forgive(w word) (forgave bool) {
	w, says := p.meaning(w)
	if !says {
		return false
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
		p.Sizes[i].Lost = k.Lost && k.From > w.Date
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

// wordAbout a pass that is no answer takes its joiners for those that are there.
func wordAbout(m *memory, c Census, s Schedule) word {
	w := word{Count: c.Sure, Joining: c.Joining, Date: max(m.date(), c.Epoch+m.Ahead), Since: s.halves(m.Since)}
	if c.Sure == 0 {
		w.Count, w.Joining = c.Joining, 0
	}
	return w
}

// WordFor is the word about the router's newest pass, and changes nothing. There is none if that is over an epoch old:
// nothing else shows who is missing, and the next is only a step away.
func (r *Router) WordFor(now time.Duration) (Word, bool) {
	w, s := r.present, r.schedule
	if w.Count == 0 || now-r.presentAt > s.Epoch {
		return Word{}, false
	}
	date := s.halves(w.Date)
	past := time.Duration(2*w.Date-date*s.steps()) * s.Step / 2
	return Word{Count: w.Count, Newcomers: w.Joining, Date: date, Past: past, Since: w.Since}, true
}

// AcceptLosses has the router report a word until its side is whole. The word may be one that an earlier process was given.
func (r *Router) AcceptLosses(w Word) {
	s := r.schedule
	date := (w.Date*s.steps() + int64(2*w.Past/s.Step)) / 2
	r.given, r.word = w, word{Count: w.Count, Joining: w.Newcomers, Date: date, Since: w.Since}
}

// Needs reports whether a word must be given again after a restart from a disk that holds some memory.
func (r *Router) Needs(w Word, onDisk scope.Memory) bool {
	older := onDisk.Date() < w.Date || onDisk.Date() == w.Date && onDisk.Usual != 0
	return r.given == w || older && w.Date <= r.schedule.halves(r.memory.date())
}

// retireWord drops a word once a later answer is whole, or an answer shows that a wrong clock has dated it.
func (r *Router) retireWord(next *memory, part Part) {
	done := next.date() > r.word.Date && next.whole()
	misdated := next.date() < r.word.Date-r.schedule.steps()
	if part != Out && (done || misdated) {
		r.word, r.given = word{}, Word{}
	}
}
