package label

import (
	"cmp"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/codec"
)

// Part is a router's part in a pass.
type Part uint8

// A router is Out of a pass that lacks its entry.
const (
	Out Part = iota
	Joining
	Counted
)

// Router is one router's copy of its side's memory, and what only it knows. Each now is a reading of its monotonic clock.
type Router struct {
	schedule Schedule
	memory   *memory
	// part is the router's in the memory's answer, and heardAt is when that came.
	part    Part
	heardAt time.Duration
	// leapt and timed are set if mesh time has since leapt, or been borne out by a time service.
	leapt, timed bool
	// recalled is an earlier memory of the router's, which may know better than the side that it has come to.
	recalled *memory
	origin   origin
	// mark is the process's own.
	mark    uint32
	founder bool
	// goodbyes are those of others, until it is too late to book them.
	goodbyes []leave
	// mergedFrom is the size of the router's mesh when that went into one that was founded apart from it, at mergedAt.
	mergedFrom uint32
	mergedAt   time.Duration
	// present is the newest settled pass, which came at presentAt.
	present   Census
	presentAt time.Duration
	// word is the operator's while it is needed, and given is its form on the disk.
	word    word
	given   Word
	givenAt time.Duration
}

// Found makes the router the founder of a mesh that expects so many routers, or any number.
func (r *Router) Found(expected uint32) {
	if r.founder = true; r.memory.Count == 0 {
		r.memory = r.memory.clone()
		r.memory.Expected = max(r.memory.Expected, expected)
	}
}

// ConfirmTime says that a time service bears out the present mesh time. That holds until the next answer.
func (r *Router) ConfirmTime() { r.timed = true }

// Leap says that mesh time has leapt. The time since the last answer is then unknown, and ends no label.
func (r *Router) Leap() { r.leapt = r.memory.Count != 0 }

// Report goes with the router's entry for an epoch. It is empty while all is calm, but a keeper's has its memory, for its fellows.
func (r *Router) Report(now time.Duration, epoch int64, part Part, keeps bool) []byte {
	n, m := News{told: told{Leaves: r.goodbyes}}, r.memory
	if r.word.lone() && r.givenAt != EarlierBoot {
		r.word.Age = int64((now-r.givenAt)/r.schedule.Step) + 1
	}
	if r.word.Count != 0 {
		n.told.Words = []word{r.word}
	}
	if r.recalled != nil && r.recalled.running() && r.recalled.heedsLeaves() && part == Counted {
		n.told.Rejoined = 1
	}
	if r.recalled != nil && (n.told.Rejoined != 0 || m.yieldsTo(r.recalled)) {
		o := &offer{Memory: *r.recalled, Recalled: true}
		o.Memory.FromDisk = true // so that it cannot pass for the side's newest
		n.offer(o)
	}
	if keeps {
		r.Offer(epoch, &n)
	}
	if part == Out { // its memory may be another side's
		return n.Append(nil)
	}
	// Its keepers may be new, and have no memory. A large side always has some that do.
	unheard := m.heedsLeaves() && now-r.heardAt > 2*r.schedule.Step
	if !keeps && (unheard || m.FromDisk || max(m.Expected, m.Met) != 0 && m.Count == 0) {
		r.Offer(epoch, &n)
	}
	// Amid refusals a router that has come back cannot learn that it is awaited.
	if awaited := m.placeOf(r.origin.Tag) >= 0 || m.heedsLeaves() && r.part != part; awaited && part == Counted {
		n.told.Back = []uint32{r.origin.Tag}
	} else if awaited {
		n.told.Started = []uint32{r.origin.Tag}
	}
	if part == Counted && m.Minority.Routers != 0 && !r.origin.newTo(m.Minority, m.Founding) {
		n.told.Veterans = []veterans{{m.Minority.Base, 1, []uint32{r.markIn(m.Minority)}}}
	}
	if part == Counted && r.origin.Born == 0 {
		n.told.Unseen = 1
	}
	n.told.Unlisted = r.part != Out && m.heedsLeaves() && !slices.Contains(r.origin.Had, m.Sizes[len(m.Sizes)-1].From)
	n.told.Timed = r.timed && (m.Stale || m.FromDisk)
	return n.Append(nil)
}

// Offer adds a keeper's memory to the news of the pass for an epoch, unless that has one as new.
// So keepers that share their news go on from one memory, even if they have decided the last pass differently.
func (r *Router) Offer(epoch int64, news *News) {
	m := r.memory
	news.told.Leaves = union(news.told.Leaves, r.goodbyes, mostLeaves, laterLeave) // some may have come since its report
	overtaken := m.running() && m.Epoch >= epoch && m.Epoch-epoch < r.schedule.steps()
	asNew := func(o *offer) bool {
		return o.Memory.running() && o.Memory.date() >= m.date() && o.Memory.Count >= m.Count
	}
	if news.told.Leapt = news.told.Leapt || r.leapt; !overtaken && !slices.ContainsFunc(news.told.Memories, asNew) {
		news.offer(r.offering())
	}
}

func (r *Router) offering() *offer {
	o := &offer{Memory: *r.memory}
	if r.memory.Count == 0 && !r.founder { // there are at least itself and the founder
		o.Memory.Expected = max(r.memory.Expected, 2)
	}
	return o
}

// MergedFrom is the size of the router's former mesh, for a day after that has met one that was founded apart from it. Otherwise it is 0.
func (r *Router) MergedFrom(now time.Duration) uint32 {
	if now-r.mergedAt > 24*time.Hour {
		return 0
	}
	return r.mergedFrom
}

// Decide gives a keeper's verdict on a pass whose count is served, or has no sure router. Its bytes seldom change from pass to pass.
// The keeper's own memory goes in again, since the pass before may have ended only after this one began.
func (r *Router) Decide(news *News, c Census) (verdict []byte) {
	all := *news
	if r.Offer(c.Epoch, &all); len(all.told.Memories) == 0 {
		all.offer(r.offering())
	}
	next := decide(&all, c, r.schedule)
	if c.Sure != 0 { // routers have these from the census
		next.Epoch, next.Count, next.Joining = 0, 0, 0
	}
	return codec.Append(nil, next)
}

// Hear takes a verdict, with the census that it was given on and the router's part in that. A router may miss any number of them.
func (r *Router) Hear(now time.Duration, c Census, verdict []byte, part Part) (Label, error) {
	m, was := new(memory), r.memory
	ok := codec.Parse(verdict, m)
	if c.Sure != 0 {
		m.Epoch, m.Count, m.Joining = c.Epoch, c.Sure, c.Joining
	}
	if !ok || !m.Valid() {
		return Label{}, ErrMalformed
	}
	overtaken := was.running() && m.date() < was.date() && was.Epoch-m.Epoch > 0 && was.Epoch-m.Epoch <= r.schedule.steps()
	if !overtaken {
		r.present, r.presentAt = c, now
		r.amendWord(now, c)
	}
	if m.Count == 0 && was.Count == 0 && part != Out { // it will be in the mesh's first answer
		r.origin.Born = cmp.Or(r.origin.Born, c.Epoch)
	}
	// A pass that is no answer shows nothing of which side the router is on.
	if overtaken || c.Sure == 0 && (newer(&offer{Memory: *m}, &offer{Memory: *was}) <= 0 || was.running() && m.yieldsTo(was)) {
		return m.label(), nil
	}
	if c.Sure == 0 {
		part = Out
	}
	// Keepers may draw several foundings for a mesh's first answers.
	if lasted := was.Count != 0 && was.date() > r.origin.Born+r.schedule.steps(); lasted && m.Founding != was.Founding {
		r.mergedFrom, r.mergedAt = was.meshSize(), now
	}
	r.goodbyes = slices.DeleteFunc(r.goodbyes, func(l leave) bool {
		return c.Sure != 0 && (l.Until <= c.Epoch-r.schedule.steps()/2 || l.Until > c.Epoch+r.schedule.steps())
	})
	r.recall(m, part)
	r.noteOrigin(m, part)
	r.retireWord(m, part)
	r.memory, r.part = m, part
	if c.Sure != 0 {
		r.heardAt, r.leapt, r.timed = now, false, false
	}
	return m.label(), nil
}

// recall keeps the router's own memory when it hears another, until it is counted on a side that is whole or knows as much.
func (r *Router) recall(next *memory, part Part) {
	own := r.memory.FromDisk || r.part == Counted
	if r.recalled == nil && (own && part != Counted || next.yieldsTo(r.memory)) {
		r.recalled = r.memory
	}
	if r.recalled != nil && part == Counted && (next.whole() || !next.yieldsTo(r.recalled)) {
		r.recalled = nil
	}
}
