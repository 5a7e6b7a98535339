package label

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol/scope"
)

// Saved is what a router wants back after a restart.
type Saved struct {
	// Memory, Origin and Heard are all that earlier releases wrote, dated in halves of an epoch. They also show when the disk is out of date.
	Memory scope.Memory
	Origin scope.Origin
	Heard  scope.Hearsay
	// Ledger is where one release kept all falls. It is read, and never written.
	Ledger scope.Falls
	// Exact is nil on the disk of an earlier release.
	Exact *Exact
}

// Exact is a router's memory and origin, dated in steps of a given length.
type Exact struct {
	Step   time.Duration `json:"step"`
	Memory memory        `json:"memory"`
	Origin origin        `json:"origin"`
}

// New is the router that a disk holds. folder gives it a tag if that has none, and should be the same for every backup of one. process is drawn at each start.
func New(s Schedule, disk Saved, folder, process uint64) *Router {
	exact := disk.Exact
	if exact == nil || exact.Step <= 0 || exact.Memory.Count == 0 || !exact.Memory.Valid() || disk.Memory.Count == 0 {
		exact = imported(s, disk)
	}
	exact = exact.in(s.Step)
	r := &Router{schedule: s, memory: &exact.Memory, origin: exact.Origin, mark: scope.TagOf(process)}
	r.origin.Tag = cmp.Or(r.origin.Tag, scope.TagOf(folder))
	if r.memory.FromDisk = r.memory.Count != 0; !r.memory.FromDisk {
		r.memory = &memory{Founding: uint16(scope.FoundingOf(folder)), Expected: disk.Heard.Fewest}
	}
	return r
}

// imported reads the disk of an earlier release. Its polite leaves are taken off for good.
func imported(s Schedule, disk Saved) *Exact {
	old, o := disk.Memory, disk.Origin
	m := memory{
		Epoch: old.Epoch, Ahead: old.Ahead, Count: old.Count - min(old.Count, old.Unproved), Joining: old.Joining, Stale: old.Stale,
		Founding: uint16(old.Founding), Settled: old.Term(), Shrank: old.Shrank, Usual: old.Usual, Since: old.Since,
	}
	for _, k := range old.Sizes() {
		m.Sizes = append(m.Sizes, size{Count: k.Routers, From: k.Epoch, To: min(k.Epoch, old.Date()-1), Lost: true})
	}
	m.Sizes = append(m.Sizes, size{Count: m.Count, Joining: m.Joining, From: old.Date()})
	base := cmp.Or(old.Base, old.Since-1)
	for _, f := range cmp.Or(disk.Ledger, old.Falls).List() {
		m.Falls = append(m.Falls, fall{Routers: f.Routers, Base: base, Seen: f.Epoch})
	}
	if old.Guessed {
		m.Expected = old.Usual
	} else if old.Minority() {
		m.Minority = fall{Routers: old.MinorityOf, Base: base, Seen: old.Since}
	}
	if o.Tag == 0 && old.Count != 0 { // the first releases kept no origin
		o = scope.Origin{Born: max(o.Born, 1)}.In(old)
	}
	from := origin{Tag: o.Tag, Born: o.Born, Among: o.Among, Founding: uint16(o.Founding), Had: []int64{old.Date()}}
	if o.Checked {
		from.Mark = o.Tag
	} else if o.Among == m.Count {
		from.Among = m.total()
	}
	if o.Unseen {
		from.Born = 0
	}
	return &Exact{s.Epoch / 2, m, from}
}

// in is a copy that is dated in steps of another length.
func (e *Exact) in(step time.Duration) *Exact {
	c := &Exact{step, *e.Memory.clone(), e.Origin}
	c.Origin.Had = slices.Clone(c.Origin.Had)
	m := &c.Memory
	dates := []*int64{&m.Epoch, &m.Ahead, &m.Afresh, &m.Settled, &m.Shrank, &m.Since, &m.Minority.Base, &m.Minority.Seen, &c.Origin.Born}
	for i := range m.Sizes {
		dates = append(dates, &m.Sizes[i].From, &m.Sizes[i].To)
	}
	for i := range m.Leavers {
		dates = append(dates, &m.Leavers[i].Due)
	}
	for i := range m.Falls {
		dates = append(dates, &m.Falls[i].Base, &m.Falls[i].Seen)
	}
	for i := range c.Origin.Had {
		dates = append(dates, &c.Origin.Had[i])
	}
	for _, date := range dates {
		*date = int64(math.Round(float64(*date) * (float64(e.Step) / float64(step))))
	}
	return c
}

// halves is a date in halves of an epoch, rounded down.
func (s Schedule) halves(date int64) int64 { return 2 * date / s.steps() }

// Saved is cheap, and what it returns never changes.
func (r *Router) Saved() Saved {
	m, o, halves := r.memory, r.origin, r.schedule.halves
	from := scope.Origin{Tag: o.Tag, Born: halves(o.Born), Unseen: o.Born == 0, Among: o.Among, Founding: scope.Founding(o.Founding), Checked: o.Mark != 0 || o.Born == 0}
	if m.Count == 0 {
		return Saved{Origin: from, Heard: scope.Exactly(max(m.Expected, m.Met))}
	}
	old := scope.Memory{
		Epoch: max(halves(m.Epoch), 1), Ahead: halves(m.Ahead), Count: m.Count, Joining: m.Joining, Stale: m.Stale,
		Founding: scope.Founding(m.Founding), Settled: halves(m.Settled), Shrank: halves(m.Shrank), Usual: m.Usual, Since: halves(m.Since),
		MinorityOf: cmp.Or(m.Minority.Routers, m.Expected), Guessed: m.Minority.Routers == 0 && m.Expected != 0, Base: halves(m.lostIn().Base),
	}
	p := pass{memory: m, Schedule: r.schedule, date: m.date()}
	if _, most := p.recentMost(); most > m.total() {
		old.Most = scope.Size{Routers: most, Epoch: old.Date()}
	}
	if len(m.Falls) > 0 {
		falls := make([]scope.Size, len(m.Falls))
		for i, f := range m.Falls {
			falls[i] = scope.Size{Routers: f.Routers, Epoch: halves(f.Seen)}
		}
		old.Falls = scope.FallsOf(falls...)
	}
	return Saved{Memory: old, Origin: from, Exact: &Exact{r.schedule.Step, *m, o}}
}
