package api

import (
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidepool.example/tidepool/internal/sleep"
)

// ticketHold is how long later writes wait for one that has been given a ticket. It is under silenceGrace, so none is dropped for that.
// For a client that has come too late for one, they wait twice as long as that took, up to longestHold.
const ticketHold, longestHold = 200 * time.Millisecond, 4 * time.Second

// A stamp is a moment in the life of a lane, taken after a write's client began to send it.
type stamp = time.Duration

// A pause gives a relay the time to pass something on. It returns as sleep.For does.
type pause func(context.Context, time.Duration) bool

// inHalves is a pause that no one stall of the process can use up.
func inHalves(ctx context.Context, d time.Duration) bool {
	return sleep.For(ctx, d/2) && sleep.For(ctx, d-d/2)
}

// lane runs writes one at a time, in the order of their stamps, and never one after a write with a later stamp to the same subject.
// So a write cannot undo another that was sent after its own stamp, whatever has become of its connection.
type lane struct {
	// name tells this lane's tickets from those of an earlier process.
	name  string
	began time.Time
	pause pause

	mu      sync.Mutex
	waiting []*slot // by stamp
	busy    bool
	// last has the write with the latest stamp, of those to each subject that have begun.
	last map[string]*slot
}

// slot is one write's place in a lane.
type slot struct {
	at stamp
	origin
	// slack is how much later than at another's stamp must be, to show that it truly came later.
	slack time.Duration
	// moved wakes the write. It is nil while the place is only held for a ticket.
	moved chan struct{}
}

func newLane() *lane {
	return &lane{name: rand.Text() + ".", began: time.Now(), pause: inHalves, last: map[string]*slot{}}
}

// join gives a place to a write that has been on this machine for at least so long.
func (l *lane) join(age func() time.Duration) *slot {
	l.mu.Lock()
	defer l.mu.Unlock()
	ago := age() // before the clock is read, so that a pause in between makes no write look older
	return l.insert(&slot{at: time.Since(l.began) - ago, slack: arrivalSlack, moved: make(chan struct{}, 1)})
}

// joinAt is join for a write whose arrival the kernel has dated.
func (l *lane) joinAt(arrival time.Time) *slot {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.insert(&slot{at: arrival.Sub(l.began), slack: timestampSlack, moved: make(chan struct{}, 1)})
}

// issue holds a place for a write that its client has yet to send, in place of the ticket that it brought.
func (l *lane) issue(former string) (ticket string) {
	hold := ticketHold
	if at, ours := l.dateOf(former); ours {
		hold = min(max(hold, 2*(time.Since(l.began)-at)), longestHold)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	held := l.insert(&slot{at: time.Since(l.began)})
	time.AfterFunc(hold, func() { l.leave(held) })
	return l.name + strconv.FormatInt(int64(held.at), 10)
}

// redeem gives a write the place of its ticket, or nil if this lane has issued no such ticket.
func (l *lane) redeem(ticket string) *slot {
	at, ours := l.dateOf(ticket)
	if !ours {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = slices.DeleteFunc(l.waiting, func(s *slot) bool { return s.moved == nil && s.at == at })
	return l.insert(&slot{at: at, moved: make(chan struct{}, 1)})
}

func (l *lane) dateOf(ticket string) (_ stamp, ours bool) {
	digits, named := strings.CutPrefix(ticket, l.name)
	at, err := strconv.ParseInt(digits, 10, 64)
	return stamp(at), named && err == nil && at >= 0 && stamp(at) <= time.Since(l.began)
}

func (l *lane) insert(s *slot) *slot {
	i := len(l.waiting)
	for i > 0 && l.waiting[i-1].at > s.at {
		i--
	}
	l.waiting = slices.Insert(l.waiting, i, s)
	l.wake()
	return s
}

func (l *lane) ahead(s *slot) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Index(l.waiting, s)
}

// take begins a slot's turn if that has come, and else says how many are ahead of it. finish must follow a turn.
func (l *lane) take(s *slot) (ahead int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if ahead = slices.Index(l.waiting, s); l.busy {
		return ahead + 1
	}
	if ahead == 0 {
		l.busy, l.waiting = true, slices.Delete(l.waiting, 0, 1)
	}
	return ahead
}

// begin reports, within a slot's turn, whether its write may run.
func (l *lane) begin(s *slot, subject string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	last, known := l.last[subject]
	if known && (s.at+s.slack <= last.at || s.mayPrecede(last)) {
		return false
	}
	if !known || s.at > last.at {
		l.last[subject] = s
	}
	return true
}

func (l *lane) finish() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.busy = false
	l.wake()
}

// leave gives up a place, if it is still held.
func (l *lane) leave(s *slot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.waiting, s); i >= 0 {
		l.waiting = slices.Delete(l.waiting, i, i+1)
		l.wake()
	}
}

// wake has those at the front look at their places again, and the first behind them.
func (l *lane) wake() {
	for _, s := range l.waiting[:min(len(l.waiting), maxWrites+1)] {
		select {
		case s.moved <- struct{}{}:
		default:
		}
	}
}
