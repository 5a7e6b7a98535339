package label

import (
	"cmp"
)

// neverOff is longer, in hours, than any mesh lies without power. A gap so long is a clock that has been set.
const neverOff = 10 * 365 * 24

// pass turns one memory into the next. Until its end, the memory's Epoch, Count and Joining are still those of the last answer.
type pass struct {
	*memory
	Schedule

	census Census
	date   int64
}

// decide returns a side's memory after a census.
func decide(news *News, c Census, s Schedule) *memory {
	p := &pass{memory: news.memoryFor(c).clone(), Schedule: s, census: c}
	if c.Sure == 0 {
		if p.Count == 0 {
			p.Met = max(p.Met, c.total())
		}
		return p.memory
	}
	was := *p.memory
	p.Since = news.shortSince(&was, c)
	p.advance(news)
	p.noteUnseen(news)
	forgave := false
	for _, w := range news.told.Words {
		forgave = p.forgive(w) || forgave
	}
	changed := p.noteSizes(news) || forgave
	most, mostRouters := p.recentMost()
	p.noteFalls(most, mostRouters)
	p.noteExpected()
	p.noteMinority(news)
	p.noteUsual(mostRouters)
	p.forgetSizes()
	p.forgetLeavers()
	p.memory.Epoch, p.Ahead, p.Count, p.Joining, p.FromDisk = c.Epoch, p.date-c.Epoch, c.Sure, c.Joining, false
	if changed || p.whole() != was.whole() {
		p.settle(&was, forgave)
	}
	return p.memory
}

// advance dates the census. Nothing fades or runs out by a clock's being set: a gap that may be no real time counts as one epoch.
func (p *pass) advance(news *News) {
	if p.date = p.census.Epoch; p.Count == 0 {
		return
	}
	gap := p.census.Epoch - p.memory.Epoch
	setAhead := gap > 2*p.steps() && (news.told.Leapt || p.Stale || p.hours(gap) > neverOff)
	// A process is counted only after an epoch, so clocks that show less since the disk's answer are behind.
	bootedBehind := p.FromDisk && gap <= p.steps()
	wasSet := setAhead && (news.told.Leapt || p.hours(gap) > fallHours)
	if p.Stale = !news.told.Timed && (bootedBehind || p.Stale && !wasSet); setAhead || gap <= 0 {
		gap = p.steps()
	}
	aged := p.memory.date() + gap
	for _, w := range news.told.Words {
		if p.under(w) && w.Age == 0 { // the disks may be older than the word, and the clocks unset
			p.date = max(p.date, w.Date+1)
		}
	}
	p.date = max(p.date, aged)
	p.postpone(p.date - aged)
}

func (p *pass) postpone(by int64) {
	for i := range p.Sizes[:len(p.Sizes)-1] {
		p.Sizes[i].To += by
	}
	for i := range p.Falls {
		p.Falls[i].Seen += by
	}
	if !p.whole() {
		p.Since += by
	}
}

// noteSizes books the leaves and returns, and reports whether the census has begun a new run.
func (p *pass) noteSizes(news *News) bool {
	otherRouters := p.noteLeaves(news) || news.told.Unlisted
	if p.Count != 0 && !otherRouters && p.Sizes[len(p.Sizes)-1].standsFor(p.census) {
		return false
	}
	p.beginRun(news.told.Unlisted)
	return true
}

// noteExpected has a new mesh wait for over half of those that its founder expects, or that its passes have met.
// One that has those is short of the met as after a crash, if they would make a fall. A few may only have been set up anew.
func (p *pass) noteExpected() {
	there := p.census.total()
	if p.Expected = max(p.Expected, p.Met); 2*uint64(there) > uint64(p.Expected) {
		if p.Expected = 0; float64(p.Met)-float64(there) >= max(fallRouters, fallShare*float64(p.Met)) {
			p.addFall(p.Met, p.date)
		}
	}
	p.Met = 0
}

// noteUsual applies the reasons for the label.
func (p *pass) noteUsual(most uint32) {
	usual := max(p.highestFall().Routers, p.Minority.Routers, p.Expected)
	if float64(most)-float64(p.census.atMost()) > shortShare*float64(most) {
		usual = max(usual, most)
	}
	// A minority cannot tell whether those of a later fall are back, or new routers have made up the number.
	if p.Minority.Routers != 0 {
		usual = max(usual, p.Usual)
	}
	if p.Usual, p.Since = usual, cmp.Or(p.Since, p.date); p.whole() {
		p.Since = 0
	}
}

// settle notes whether the side now takes the mesh for another size than an earlier memory did.
func (p *pass) settle(was *memory, forgave bool) {
	switch {
	case was.Count == 0, p.Count > was.meshSize():
		p.Settled = p.date
	case p.meshSize() < was.meshSize() && (p.whole() || forgave):
		p.Settled, p.Shrank = p.date, p.date
	case was.runsWhole(), // no memory from before its last whole answer knows better, though keepers may have counted differently then
		min(p.meshSize(), was.total()) > was.meshSize(): // it waits for that answer's joiners
		p.Settled = was.date()
	}
}
