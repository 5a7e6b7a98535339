package sim

import (
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/saving"
)

// markDisks finds the routers whose disks the run may read. An aimed restart can hit any.
func (w *world) markDisks() {
	if w.plan.File.MaxAge > 0 || slices.ContainsFunc(w.plan.File.Events, func(e scenario.Event) bool { return e.Do == scenario.DoRestart && e.Nodes.Aim() != "" }) {
		for node := range w.hosts {
			w.hosts[node].keepsDisk = true
		}
	}
	for _, step := range w.plan.Steps {
		if step.Do == scenario.SaveImage || step.Do == scenario.Start && step.Disk == scenario.OwnDisk {
			w.hosts[step.Node].keepsDisk = true
		}
	}
}

// keeper is a member that writes its disk when the daemon would, and by the daemon's rule. A crash saves nothing.
type keeper struct {
	*member
	saver        *saving.Saver
	join         []string
	dueAt        time.Duration
	linked       bool
	nudged       bool
	acquaintance saving.Acquaintance
	aging        *aging // nil without a max_age
}

func newKeeper(m *member, boot Boot, now time.Duration) *keeper {
	onDisk, _ := boot.Disk.(saving.State)
	k := &keeper{member: m, dueAt: now}
	k.saver = saving.New(onDisk, false, now, func(s saving.State) error {
		m.WriteDisk(s)
		return nil
	})
	for _, seed := range boot.Seeds {
		k.join = append(k.join, seed.String())
	}
	if m.shard.plan.File.MaxAge > 0 {
		k.resumeRecord(boot, now)
	}
	return k
}

func (k *keeper) offer(now time.Duration) {
	k.nudged = false
	k.saveAges(now, false)
	current := saving.StateOf(k.node, k.join, now)
	k.saver.Consider(current, now, saving.TrustedTime(k.node, now))
	// The revisions have a file of their own, which no budget holds back.
	if onDisk, ok := k.disk.(saving.State); ok && len(current.Revisions) > 0 {
		onDisk.Revisions, onDisk.Begun, onDisk.Answered = current.Revisions, current.Begun, current.Answered
		k.disk = onDisk
	}
}

func (k *keeper) noteResult(now time.Duration) {
	if k.unsaved == nil {
		return
	}
	if wait := saving.Stagger(k.shipped.file.Epoch, k.unsaved.Count.Value, protocol.NodeID(k.id)); wait > 0 {
		k.dueAt = now + wait
	} else {
		k.nudged = true
	}
	k.unsaved = nil
}

func (k *keeper) Receive(now time.Duration, from netip.AddrPort, sender uint64, payload []byte) {
	k.member.Receive(now, from, sender, payload)
	k.noteLapse(now)
	k.noteResult(now)
	if !k.linked && len(k.node.Status(now).Links) > 0 {
		k.linked, k.nudged = true, true
	}
	if k.acquaintance.Grew(k.node.CountedContacts()) || k.nudged {
		k.offer(now)
	}
}

func (k *keeper) Tick(now time.Duration) {
	if k.member.NextTick() <= now {
		k.member.Tick(now)
		k.noteLapse(now)
		k.noteResult(now)
	}
	if k.dueAt <= now {
		k.dueAt, k.nudged = now+saving.Period(k.shipped.file.Epoch), true
	}
	if k.nudged {
		k.offer(now)
	}
}

func (k *keeper) NextTick() time.Duration { return min(k.member.NextTick(), k.dueAt) }

func (k *keeper) Leave(now time.Duration) {
	k.saveAges(now, true)
	k.member.Leave(now)
	k.offer(now)
}
