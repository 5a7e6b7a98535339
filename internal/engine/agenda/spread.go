package agenda

import (
	"slices"
	"time"

	"tidepool.example/tidepool/internal/engine/overlay"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/protocol"
)

// News floods, and hints mend. A flood is repeated to those that have not replied, since one router that lacks a question leaves no list exact.

const (
	// A question has spreadPart of an epoch to reach all routers before its first pass opens.
	spreadPart = 48
	// floodTries leave one router in a million untold at 10% loss.
	floodTries = 6
	// An exchange is a list, the reply with what that lacks, and what the reply lacks in turn.
	lastTurn = 2
)

// untold is a router that has not replied to a flood.
type untold struct {
	overlay.Route
	message *wire.Agenda
	tries   int
	dueAt   time.Duration
}

// Hint is the same for routers that run the same questions from a pass on. It is 0 for none.
func (a *Agenda) Hint(p wire.Pass) (hint uint16) {
	epoch, _ := a.env.EpochOf(p)
	for _, r := range a.runs {
		if r.running(epoch + 1) {
			hint += uint16(r.ID) | 1
		}
	}
	return hint
}

func (a *Agenda) list() *wire.Agenda {
	m := new(wire.Agenda)
	for _, r := range a.running(a.opened() + 1) {
		m.Running = append(m.Running, r.ID)
	}
	return m
}

func (r *run) notice() wire.Notice {
	return wire.Notice{ID: r.ID, First: int64(r.First), Document: r.Document}
}

// Compare begins an exchange with routers that may run other questions. Nothing is repeated by a timer, since the next hint shows if it has failed.
func (a *Agenda) Compare(all ...overlay.Route) {
	for _, to := range all {
		if to.ID != a.env.ID && a.net.Afford() {
			a.net.Tell(to, a.list())
		}
	}
}

// Flood tells some routers that questions have been started or stopped.
func (a *Agenda) Flood(ids []uint32, all []overlay.Route) {
	m := a.list()
	// It replaces any earlier flood that has had no reply, so it has all that may be news. The exchange that it begins makes up for the rest.
	for _, r := range slices.Backward(a.runs) {
		fresh := slices.Contains(ids, r.ID)
		switch {
		case r.stoppedAt != 0 && (fresh || r.stoppedAt >= a.opened()) && len(m.Stopped) < wire.MaxRuns:
			m.Stopped = append(m.Stopped, r.ID)
		case slices.Contains(m.Running, r.ID) && (fresh || r.First > a.opened()):
			m.News = append(m.News, r.notice())
		}
	}
	for _, to := range all {
		if to.ID != a.env.ID {
			a.told(to.ID)
			a.untold = append(a.untold, untold{Route: to, message: m})
		}
	}
	a.retell()
}

func (a *Agenda) told(id wire.ID) {
	a.untold = slices.DeleteFunc(a.untold, func(u untold) bool { return u.ID == id })
}

func (a *Agenda) retell() {
	for i := range a.untold {
		if u := &a.untold[i]; a.env.Every(&u.dueAt, a.net.Timeout()*time.Duration(1+u.tries)) {
			if u.tries++; u.tries == 1 || a.net.Afford() {
				a.pacer.Send(u.Route, a.env.Current(), u.message)
			}
		}
	}
	a.untold = slices.DeleteFunc(a.untold, func(u untold) bool { return u.tries >= floodTries })
}

// OnAgenda takes a peer's, and replies with what that lacks. It returns the questions that it has started or stopped.
func (a *Agenda) OnAgenda(from overlay.Route, m *wire.Agenda) (changed []uint32) {
	for _, id := range m.Stopped {
		if a.Stop(id) {
			changed = append(changed, id)
		}
	}
	for _, notice := range m.News {
		if !a.known(notice.ID) && a.admit(notice) {
			changed = append(changed, notice.ID)
		}
	}
	reply := a.list()
	reply.Stopped = slices.DeleteFunc(slices.Clone(m.Running), func(id uint32) bool { return !a.stopped(id) })
	for _, id := range reply.Running {
		if !slices.Contains(m.Running, id) {
			reply.News = append(reply.News, a.find(id).notice())
		}
	}
	differs := len(reply.Stopped)+len(reply.News) > 0
	if reply.Turn = m.Turn + 1; m.Turn == 0 || m.Turn < lastTurn && differs {
		a.net.Tell(from, reply)
	}
	if !differs {
		a.told(from.ID)
	}
	return changed
}

// admit adds a peer's question, if its signer could have started it.
func (a *Agenda) admit(m wire.Notice) bool {
	if a.verify == nil {
		return false
	}
	ask, err := a.verify(m.Document)
	if err != nil {
		a.net.Malformed++
		return false
	}
	e, r, opened := a.env, a.newRun(ask, m.ID, protocol.EpochID(m.First)), a.opened()
	expired, early := e.Start(r.First).After(ask.Expires), r.First > opened+protocol.EpochID(e.Steps())
	if expired || early || !r.running(opened) || len(a.running(opened+1)) >= wire.MaxRuns || a.keptBytes() >= 2*maxKeptBytes {
		return false
	}
	a.add(r)
	return true
}
