package saving

import (
	"time"

	"tidepool.example/tidepool/internal/history"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/stopwatch"
	"tidepool.example/tidepool/internal/store"
)

// History is the content of the history file.
type History struct {
	history.Saved
	// Mesh is empty if an earlier program wrote the file.
	Mesh   string       `json:"mesh,omitempty"`
	Budget store.Budget `json:"budget,omitzero"`
	// Boot names the system's run in which it was written, and BootedAt is when that began, by the mesh time of its points.
	Boot     string    `json:"boot,omitempty"`
	BootedAt time.Time `json:"booted_at,omitzero"`
	// Run is the start of the run of mesh time in which it was written, or 0.
	Run uint64 `json:"run,omitempty"`
	// Stopwatch goes along with each write.
	Stopwatch stopwatch.Saved `json:"stopwatch,omitzero"`
}

// HistorySaver holds the rule for one process.
type HistorySaver struct {
	writer
	OnDisk History
	Write  func(History) error
	// marks counts the writes that only a stopwatch has caused.
	marks int
}

// bringsStopwatch reports whether the next process of this boot would lack h's, by what old holds.
func (h History) bringsStopwatch(old History) bool {
	return h.Stopwatch.Witnessed > 0 && (old.Stopwatch.Witnessed == 0 || old.Stopwatch.Name != h.Stopwatch.Name || old.Boot != h.Boot)
}

// Consider writes current if the budget allows, and it differs enough from the disk or the process is stopping.
func (s *HistorySaver) Consider(current History, stopping bool, now protocol.Instant, meshTime time.Time) {
	due := stopping || current.Outdates(s.OnDisk.Saved)
	budget, allowed := s.OnDisk.Budget.At(now-s.spentAt, meshTime)
	marks := !due && s.marks < promptMarkWrites && current.bringsStopwatch(s.OnDisk)
	if s.delayed.Store(due && !allowed); !due && !marks || !allowed || now < s.retryAt && !stopping {
		return
	}
	if marks {
		s.marks++
	}
	current.Budget = budget
	current.Budget = budget.Charged(store.Wear(s.OnDisk, current), historyRation)
	err := s.Write(current)
	if s.wrote(err, now) {
		s.OnDisk.Budget = current.Budget
	}
	if err == nil {
		s.OnDisk = current
	}
}
