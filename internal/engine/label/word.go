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

// speaksFor is false for a word from a side that knew too little of this one.
// Two sides share a label that is older than the cut between them, so that alone must cover no later fall.
func (p *pass) speaksFor(w word) bool {
	fellSince := slices.ContainsFunc(p.Falls, func(f fall) bool { return f.Seen > w.Date })
	olderDisk := p.FromDisk && p.memory.date() <= w.Date
	return 2*uint64(w.Count) > uint64(p.Count) || olderDisk || p.under(w) && !fellSince
}

// forgive makes the memory that of a side which had been no larger than a word says, until the word's date. It reports whether that changed it.
func (p *pass) forgive(w word) (forgave bool) {
	if p.Count == 0 || w.Date >= p.date || !p.speaksFor(w) {
		return false
	}
	exceeds := func(count, total uint32) bool { return count > w.Count || total > w.Count+w.Joining }
	if p.memory.date() <= w.Date && exceeds(p.Count, p.total()) {
		p.Count, p.Joining = min(p.Count, w.Count), 0
	}
	for i, k := range p.Sizes {
		if k.From <= w.Date && exceeds(k.Count, k.total()) {
			p.Sizes[i] = size{Count: min(k.Count, w.Count), From: k.From, To: k.To}
		}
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
	if forgave = !p.whole() && p.Since <= w.Date; forgave {
		p.Usual, p.Since, p.Expected = 0, 0, 0
	}
	return forgave
}

// WordFor is the word about the router's newest answer, and changes nothing. There is none without an unexpired answer:
// nothing else shows who is missing, and the next is only a step away.
func (r *Router) WordFor(now time.Duration) (w Word, ok bool) {
	m, s := r.memory, r.schedule
	if !m.running() || now-r.heardAt > s.Epoch {
		return Word{}, false
	}
	date := s.halves(m.date())
	past := time.Duration(2*m.date()-date*s.steps()) * s.Step / 2
	return Word{Count: m.Count, Newcomers: m.Joining, Date: date, Past: past, Since: s.halves(m.Since)}, true
}

// AcceptLosses has the router report a word until its side is whole. The word may be one that an earlier process was given.
func (r *Router) AcceptLosses(w Word) {
	s := r.schedule
	date := (w.Date*s.steps() + int64(2*w.Past/s.Step)) / 2
	r.given, r.word = w, word{Count: w.Count, Joining: w.Newcomers, Date: date, Since: w.Since}
}

// Needs reports whether a word must be given again after a restart from a disk that holds some memory.
func (r *Router) Needs(w Word, onDisk scope.Memory) bool {
	return r.given == w || onDisk.Date() <= w.Date && w.Date <= r.schedule.halves(r.memory.date())
}

// retireWord drops a word once a later answer is whole, or an answer shows that a wrong clock has dated it.
func (r *Router) retireWord(next *memory, part Part) {
	done := next.date() > r.word.Date && next.whole()
	misdated := next.date() < r.word.Date-r.schedule.steps()
	if part != Out && (done || misdated) {
		r.word, r.given = word{}, Word{}
	}
}
