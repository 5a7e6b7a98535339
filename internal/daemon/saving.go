package daemon

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/store"
)

// retryWriteAfter spaces out attempts on a disk that has failed, so that they do not empty the budget.
const retryWriteAfter = 2 * time.Hour

// state is the content of the state file.
type state struct {
	protocol.Saved
	// Join is the last --join given. Without it, a router that restarted before
	// any contact answered would take itself for the founder of a mesh.
	Join []string `json:"join,omitempty"`
	// Revisions holds signed documents, oldest first.
	Revisions []string     `json:"revisions,omitempty"`
	Budget    store.Budget `json:"budget"`
}

// saver decides when the state file is worth one of the day's few flash writes.
type saver struct {
	store  *store.Store
	onDisk state
	// damaged is set until a state file that was set aside has been replaced.
	damaged bool
	// spentAt is when onDisk.Budget was loaded or last charged.
	spentAt  protocol.Instant
	retryAt  protocol.Instant
	previous protocol.Standing // as of the call before, to tell a settled stake from a moving one
}

// consider writes current if it differs enough from the disk and the budget allows.
func (s *saver) consider(current state, now protocol.Instant, meshTime time.Time) {
	urgency, due := s.urgency(current)
	s.previous = current.Standing
	if !due || now < s.retryAt {
		return
	}
	budget, allowed := s.onDisk.Budget.Spend(urgency, now-s.spentAt, meshTime)
	if !allowed {
		return
	}
	// A failed write wears the flash too, so it is charged either way.
	s.onDisk.Budget, current.Budget, s.spentAt = budget, budget, now
	if err := s.store.Save(store.State, current); err != nil {
		s.retryAt = now + retryWriteAfter // the store reports the fault
		return
	}
	s.onDisk, s.damaged = current, false
}

func (s *saver) urgency(current state) (urgency store.Urgency, due bool) {
	was, is := s.onDisk.Standing, current.Standing
	switch {
	case partitioned(is) && !partitioned(was):
		return store.ForPartition, true
	case partitioned(was) && !partitioned(is):
		return store.ForWhole, true
	case slices.ContainsFunc(current.Revisions, s.lacks), !slices.Equal(s.onDisk.Join, current.Join),
		len(s.onDisk.Contacts) == 0 && len(current.Contacts) > 0,
		len(current.Roster) > 0 && current.Badge != s.onDisk.Badge:
		return store.ForRevision, true
	case len(current.Roster) > 0 && !current.Obscure && (s.onDisk.Obscure || current.Address != s.onDisk.Address):
		// Restarted by itself, it could not learn that all know its address, and would refuse.
		return store.ForAddress, true
	case stakeMoved(was, is) && (was.Stake == 0 || !stakeMoved(s.previous, is)), current.Account != s.onDisk.Account,
		len(current.Roster) > 0 && (len(s.onDisk.Roster) == 0 || current.Address != s.onDisk.Address):
		return store.ForStake, true
	default:
		return store.ForContacts, s.damaged || halfNew(s.onDisk.Contacts, current.Contacts)
	}
}

func (s *saver) lacks(document string) bool { return !slices.Contains(s.onDisk.Revisions, document) }

func partitioned(s protocol.Standing) bool { return s.Share > 0 && s.Share < 1 }

func stakeMoved(from, to protocol.Standing) bool {
	return math.Abs(to.Stake-from.Stake) > from.Stake/100
}

// halfNew reports whether the contacts have doubled, or turned over as much.
func halfNew(old, current []protocol.Contact) bool {
	known := make(map[netip.AddrPort]bool, len(old))
	for _, c := range old {
		known[c.Addr] = true
	}
	fresh := 0
	for _, c := range current {
		if !known[c.Addr] {
			fresh++
		}
	}
	return fresh > 0 && 2*fresh >= len(current)
}

// saveState offers the saver the node's state.
func (d *Daemon) saveState() {
	d.saving.Lock()
	defer d.saving.Unlock()
	now := d.enter()
	current, revisions := state{Saved: d.node.Saved(), Join: d.cfg.Join}, d.node.Revisions()
	d.exit(now)
	for _, revision := range revisions {
		if revision.Document != nil {
			current.Revisions = append(current.Revisions, string(revision.Document))
		}
	}
	d.saver.consider(current, now, d.trustedTime())
}
