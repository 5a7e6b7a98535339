package sim

import (
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
)

// machine is a host that several nodes share. All that they send and receive passes one queue.
// Its nodes are on one shard, whose order of events does not depend on the number of cores.
type machine struct {
	packetTime, maxBacklog time.Duration
	warmUp, freeAt         time.Duration
	handled, dropped       uint64
	longestBacklog         time.Duration
	kind                   scenario.Machines
	rng                    scenario.Stream
	stall                  scenario.Span // the next
	busy                   scenario.Span
	// queues holds what the machine did to packets in each sample of time in which any came.
	queues []queue
	sample time.Duration
}

// samplesPerEpoch makes a sample short beside the E/12 for which a line must be poor.
const samplesPerEpoch = 120

type queue struct {
	scenario.Span
	offered, dropped int
	backlog          time.Duration // the longest
}

func (m *machine) noteQueue(now, backlog time.Duration, dropped bool) {
	if len(m.queues) == 0 || now >= m.queues[len(m.queues)-1].To {
		from := now - (now%m.sample+m.sample)%m.sample
		m.queues = append(m.queues, queue{Span: scenario.Span{From: from, To: from + m.sample}})
	}
	q := &m.queues[len(m.queues)-1]
	if q.offered, q.backlog = q.offered+1, max(q.backlog, backlog); dropped {
		q.dropped++
	}
}

// machineQueues is for the checker, to which a machine's queue is part of each of its routers' lines.
func (w *world) machineQueues() [][]check.Queue {
	all := make([][]check.Queue, len(w.machines))
	for i, m := range w.machines {
		for _, q := range m.queues {
			all[i] = append(all[i], check.Queue{Span: q.Span, Loss: float64(q.dropped) / float64(q.offered), Hold: q.backlog})
		}
	}
	return all
}

// MachineLoad is what one shared machine went through, from the start of the first graded epoch.
type MachineLoad struct {
	BusyShare             float64 `json:"busy_share"`
	Dropped               uint64  `json:"dropped"`
	LongestBacklogSeconds float64 `json:"longest_backlog_s"`
}

func newMachines(plan *scenario.Plan) []machine {
	f := plan.File
	machines := make([]machine, f.MachineCount())
	for i := range machines {
		machines[i] = machine{
			packetTime: f.PacketTime(i), warmUp: plan.Time(warmUp), freeAt: -scenario.Forever, sample: plan.Epoch / samplesPerEpoch,
			maxBacklog: time.Duration(f.Machines.QueueMs * float64(time.Millisecond)),
			kind:       f.Machines, rng: scenario.NewStream(f.Seed, 1<<62+uint64(i)),
		}
		machines[i].busy = scenario.Span{From: plan.Time(f.Machines.Busy.At), To: plan.Time(f.Machines.Busy.At + f.Machines.Busy.For)}
		machines[i].stall = f.Machines.NextStall(&machines[i].rng, 0)
	}
	return machines
}

// enqueue says when the machine will be done with a packet; ok is false if its queue is full.
func (m *machine) enqueue(now time.Duration) (done time.Duration, ok bool) {
	for ; m.stall.From <= now; m.stall = m.kind.NextStall(&m.rng, m.stall.To) {
		m.freeAt = max(m.freeAt, m.stall.From) + m.stall.To - m.stall.From
	}
	backlog := max(m.freeAt-now, 0)
	if ok = backlog < m.maxBacklog; ok {
		m.freeAt = now + backlog + m.costAt(now)
	}
	m.noteQueue(now, backlog, !ok)
	switch {
	case now < 0:
	case ok:
		m.handled++
		m.longestBacklog = max(m.longestBacklog, backlog)
	default:
		m.dropped++
	}
	return m.freeAt, ok
}

// costAt rises from nothing during the warm-up, which starts the nodes faster than a shared machine
// could. A limit that came all at once would be a fault of its own.
func (m *machine) costAt(now time.Duration) time.Duration {
	if m.busy.From <= now && now < m.busy.To {
		return time.Duration(float64(m.packetTime) / (1 - m.kind.Busy.Share))
	}
	if now >= 0 || m.kind.Launch {
		return m.packetTime
	}
	return max(time.Duration(float64(m.packetTime)*float64(m.warmUp+now)/float64(m.warmUp)), 1)
}

// passMachine says when a packet to or from the node is through its machine; ok is false if it is dropped.
func (h *Host) passMachine(payload []byte) (done time.Duration, ok bool) {
	s := h.shard
	if len(s.machines) == 0 {
		return s.now, true
	}
	done, ok = s.machines[int(h.index)%len(s.machines)].enqueue(s.now)
	if !ok && s.trace != nil {
		h.tracef("loses %s to its machine's full queue", s.kindName(payload[0]))
	}
	return done, ok
}

func (w *world) machineLoads() []MachineLoad {
	var loads []MachineLoad
	for _, m := range w.machines {
		busy := float64(m.handled) * float64(m.packetTime) / float64(w.plan.Length())
		loads = append(loads, MachineLoad{BusyShare: min(busy, 1), Dropped: m.dropped, LongestBacklogSeconds: m.longestBacklog.Seconds()})
	}
	return loads
}
