// Package year keeps the lowest, the mean and the highest of every field and group, for the present month and the twelve before.
// Each month is a file, and only the present one is in memory. See journal/a-year-of-reports.md.
package year

import (
	"sync"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/store"
)

const (
	// ration allows the fullest month two writes a day, and most all four.
	ration store.Ration = 128 << 10
	// savePeriod is the most that a power cut loses, while the ration lasts.
	savePeriod = 6 * time.Hour
	// leastSaved is the least answered time that is worth a write, so a router in a reboot loop makes none.
	leastSaved = 5 * time.Minute
	// reserve of the ration is left for a stop and for the month's end.
	reserve = day / 2
	// probation is how long answers must come before they replace a later month or another mesh's, in case a clock or a mesh file is wrong.
	probation = 6 * time.Hour
	retryWait = time.Hour
)

// Year is safe for concurrent use. Add never waits for the disk, and Keep does the rest.
type Year struct {
	disk  *store.Store
	mesh  string
	epoch time.Duration
	// reading lets one Fetch at a time wait for the disk.
	reading chan struct{}

	// These are Keep's alone. Times are uptimes, but for savedLast: the Last of the open month on disk.
	budget             store.Budget
	chargedAt, retryAt time.Duration
	savedLast          time.Time
	surveyed           bool

	mu sync.Mutex
	// held says what each file holds.
	held map[store.File]heading
	open *openMonth
	// waiting is the newest answer of another month than the open one.
	waiting *dated
}

type dated struct {
	answer    *tidepool.Answer
	questions *mesh.Questions
	confirmed bool
}

// New returns the year of the mesh with that identity. It reads nothing yet.
func New(disk *store.Store, identity string, epoch time.Duration) *Year {
	return &Year{disk: disk, mesh: identity, epoch: epoch, reading: make(chan struct{}, 1), held: map[store.File]heading{}}
}

// Add takes an answer for every half epoch. confirmed says that a time service bears out its time.
func (y *Year) Add(answer *tidepool.Answer, q *mesh.Questions, confirmed bool) {
	alone := answer.Count.AtMostOne() && (answer.Scope.Kind == tidepool.ScopePartition || answer.Scope.Joining > 0)
	if !answer.Count.Served || alone || !meshtime.Known(answer.Epoch.End) {
		return
	}
	y.mu.Lock()
	defer y.mu.Unlock()
	y.add(dated{answer, q, confirmed})
}

func (y *Year) add(d dated) {
	end := d.answer.Epoch.End
	if y.open == nil || y.open.Month != monthOf(end) {
		y.waiting = &d
		return
	}
	if y.waiting = nil; d.confirmed && y.open.Last.Sub(end) > 2*y.epoch { // no answer comes as late as that
		y.open.rewind(end)
	}
	y.open.add(d.answer, d.questions, y.epoch/2)
}

// Keep writes the open month if that is due, and opens the one that answers wait for. meshTime is zero if it is not known.
func (y *Year) Keep(uptime time.Duration, meshTime time.Time, stopping bool) {
	y.survey()
	y.mu.Lock()
	waiting, worth, last := y.waiting, y.worthSaving(), time.Time{}
	if y.open != nil {
		last = y.open.Last
	}
	y.mu.Unlock()

	budget, allowed := y.budget.At(uptime-y.chargedAt, meshTime)
	ending := stopping || waiting != nil
	routine := !last.Truncate(savePeriod).Equal(y.savedLast.Truncate(savePeriod)) && budget.Owed < day-reserve && uptime >= y.retryAt
	switch {
	case worth && ending && !allowed:
		return // a clock that jumps between two months must not wear the flash
	case worth && (ending || routine):
		y.save(budget, uptime)
	}
	if waiting != nil && !stopping {
		y.openMonth(monthOf(waiting.answer.Epoch.End), uptime)
	}
}

// survey reads each file once, which sets a damaged one aside, and again for as long as it cannot be read.
func (y *Year) survey() {
	for i := range store.Months {
		if f := store.MonthFile(i); !y.surveyed || y.disk.ReadError(f) != nil {
			h, _ := store.Load[heading](y.disk, f) // the store reports faults
			y.note(f, h)
		}
	}
	y.surveyed = true
}

func (y *Year) note(f store.File, h heading) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.held[f] = h
}

// worthSaving needs mu.
func (y *Year) worthSaving() bool {
	if y.open == nil || y.open.unsaved < leastSaved {
		return false
	}
	old := y.held[y.open.Month.file()]
	displaces := old != (heading{}) && (old.Mesh != y.mesh || old.Month > y.open.Month)
	return !displaces || y.open.unsaved >= probation
}

func (y *Year) save(budget store.Budget, uptime time.Duration) {
	y.mu.Lock()
	m, saving := y.open.snapshot(), y.open.unsaved
	y.mu.Unlock()
	m.Budget = budget.Charged(store.SaveWear(m), ration)
	err := y.disk.Save(m.Month.file(), m)
	if !store.NoRoom(err) {
		y.budget, y.chargedAt = m.Budget, uptime
	}
	if err != nil { // the store reports it
		y.retryAt = uptime + retryWait
		return
	}
	y.savedLast = m.Last
	y.mu.Lock()
	defer y.mu.Unlock()
	y.held[m.Month.file()], y.open.unsaved = m.heading, y.open.unsaved-saving
}

func (y *Year) openMonth(id monthID, uptime time.Duration) {
	m, found := store.Load[month](y.disk, id.file())
	if found == store.Unread {
		return
	}
	if wanted := (heading{y.mesh, id}); m.heading != wanted {
		m = month{heading: wanted}
	}
	if y.budget == (store.Budget{}) { // a restart earns nothing
		y.budget, y.chargedAt = m.Budget, uptime
	}
	y.savedLast = m.Last
	y.mu.Lock()
	defer y.mu.Unlock()
	if y.open = opened(m); y.waiting != nil {
		y.add(*y.waiting)
	}
}
