package sim

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// image is a copy of a router's disk.
type image struct {
	disk   any
	record scenario.Record
	seeds  []netip.AddrPort
	book   addressBook
	rooted bool // its router had reached the mesh
}

// apply carries out one step, between rounds.
func (w *world) apply(step scenario.Step) {
	h := &w.hosts[step.Node]
	h.shard.current = h
	w.traceStep(step)
	switch step.Do {
	case scenario.Start:
		w.start(h, step)
	case scenario.SaveImage:
		w.images[step.Index] = image{h.disk, h.record, h.seeds, w.imageBook(h), h.rooted()}
	case scenario.BeginCut, scenario.EndCut, scenario.EndCondition:
		w.links.Apply(step)
	case scenario.BeginCondition:
		w.links.Apply(step)
		w.noteNarrows(w.plan.Conditions[step.Index])
	case scenario.ChangeAddress:
		h.port++
		w.forgetAddress(h.index)
		h.gate.Move()
		h.forgetFlows()
	case scenario.SetClock:
		w.setClock(h, step)
	case scenario.StepClock, scenario.SpeedClock, scenario.UnsetClock:
		w.spoilClock(h, step)
	case scenario.Aimed:
		w.strike(step)
	default:
		h.applyToProcess(step)
	}
}

// applyToProcess skips a node that an aimed fault has already taken down.
func (h *Host) applyToProcess(step scenario.Step) {
	if h.process == nil {
		return
	}
	switch step.Do {
	case scenario.Crash:
		h.crash()
	case scenario.Leave:
		h.leave()
	case scenario.Pause, scenario.Starve:
		h.freeze(step.Do == scenario.Starve)
	case scenario.Resume:
		h.thaw()
	case scenario.Revise, scenario.AcceptLosses:
		h.operate(step)
	default:
		h.setRecord(step.Record)
	}
}

func (w *world) start(h *Host, step scenario.Step) {
	if h.process != nil {
		return
	}
	if step.Disk != scenario.OwnDisk {
		h.storedRecord, h.founds = nil, false
	}
	blank := step.Disk == scenario.EmptyDisk
	switch step.Disk {
	case scenario.OwnDisk:
	case scenario.EmptyDisk:
		h.disk, h.diskBook, h.record, h.seeds = nil, nil, step.Record, w.addressesOf(w.withWorkingContact(h, step.Contacts))
	case scenario.ImageDisk:
		saved := w.images[step.Index]
		h.disk, h.diskBook, h.record, h.seeds = saved.disk, slices.Clone(saved.book), saved.record, saved.seeds
		if blank = !saved.rooted; blank {
			h.rootedAt = scenario.Forever // the copy knows no more of the mesh than an empty disk
		}
	}
	if w.books != nil && blank {
		clear(w.books[h.index])
	} else if w.books != nil && step.Disk == scenario.ImageDisk {
		copy(w.books[h.index], w.images[step.Index].book)
	}
	if blank {
		w.leadIn(h)
	}
	w.history.Start(step.Node, step.At, h.record, step.Disk)
	w.up[h.index] = true
	h.boot()
}

// withWorkingContact adds a live contact if faults that the plan could not foresee have left none.
func (w *world) withWorkingContact(h *Host, contacts []int) []int {
	works := func(node int) bool { return w.canServeAsContact(node, h) }
	if slices.ContainsFunc(contacts, works) {
		return contacts
	}
	first := h.rng.Below(len(w.hosts))
	for i := range w.hosts {
		if node := (first + i) % len(w.hosts); works(node) {
			return append(slices.Clone(contacts), node)
		}
	}
	if len(contacts) == 0 {
		return w.survivorBesides(h, func(*Host) bool { return true })
	}
	return contacts
}

// leadIn does what an operator would for a blank router whose seeds lead to no member: found the mesh anew if none is left, or else name one.
func (w *world) leadIn(h *Host) {
	member, circle := w.followSeeds(h)
	if member || len(h.seeds) == 0 {
		return
	}
	switch survivor := w.survivorBesides(h, (*Host).rooted); {
	case survivor == nil:
		h.founds = true
	case circle && !w.memberReaches(h):
		h.seeds = slices.Concat(h.seeds, w.addressesOf(survivor))
	}
}

// followSeeds reports whether a router's seeds lead to a member, or else back to the router.
func (w *world) followSeeds(h *Host) (member, circle bool) {
	reached := w.nodesAt(h.seeds)
	for i := 0; i < len(reached); i++ {
		other := &w.hosts[reached[i]]
		if other != h && other.rooted() {
			return true, false
		}
		for _, node := range w.nodesAt(other.seeds) {
			if !slices.Contains(reached, node) {
				reached = append(reached, node)
			}
		}
	}
	return false, slices.Contains(reached, int(h.index))
}

// memberReaches reports whether a member could call a router now.
func (w *world) memberReaches(h *Host) bool {
	for node := range w.hosts {
		if w.hosts[node].rooted() && w.canServeAsContact(node, h) {
			return true
		}
	}
	return false
}

// survivorBesides names another suitable router that runs or will restart, if there is one. The plan takes
// it for dead if it was killed while an aimed restart had it down, and would have a joiner found a second mesh.
func (w *world) survivorBesides(h *Host, suits func(*Host) bool) []int {
	for node := range w.hosts {
		restarts := func(s scenario.Step) bool { return s.Do == scenario.Start && s.Node == node }
		if other := &w.hosts[node]; other != h && suits(other) && (other.process != nil || other.id != 0 && slices.ContainsFunc(w.steps, restarts)) {
			return []int{node}
		}
	}
	return nil
}

func (w *world) canServeAsContact(node int, joiner *Host) bool {
	c, from := &w.hosts[node], int(joiner.index)
	return c.process != nil && c.pause == nil && c.heardAt < scenario.Forever &&
		w.links.Dialable(&c.gate) && !w.links.Blocks(from, node) && !w.links.Blocks(node, from)
}

func (w *world) addressesOf(nodes []int) []netip.AddrPort {
	addrs := make([]netip.AddrPort, len(nodes))
	for i, node := range nodes {
		addrs[i] = w.hosts[node].address()
	}
	return addrs
}

func (w *world) nodesAt(addrs []netip.AddrPort) []int {
	var nodes []int
	for _, addr := range addrs {
		if node, ok := w.nodeAt(addr); ok {
			nodes = append(nodes, int(node))
		}
	}
	return nodes
}

func (w *world) spoilClock(h *Host, step scenario.Step) {
	w.history.SpoilClock(step.Node, step.At)
	switch step.Do {
	case scenario.StepClock:
		h.clock.wallOffset += time.Duration(step.Value * float64(time.Second))
	case scenario.SpeedClock:
		h.clock.setRate(step.At, step.Value)
	default:
		h.clock.unset = true
	}
	if h.process != nil && h.pause == nil {
		h.rearm()
	}
}

// setClock leaves a clock that runs at the wrong rate among the bad ones.
func (w *world) setClock(h *Host, step scenario.Step) {
	h.clock.unset, h.clock.wallOffset = false, step.At-h.clock.read(step.At)
	if h.clock.drift == 0 {
		w.history.MendClock(step.Node, step.At)
	}
}

// strike aims an event at the nodes that have its role now, and merges the steps into those to come.
func (w *world) strike(aimed scenario.Step) {
	nodes := w.aim(w.plan.File.Events[aimed.Index].Nodes.Aim())
	if len(nodes) == 0 {
		w.missedAims++
	}
	w.steps = slices.Concat(w.plan.Strike(aimed, nodes), w.steps)
	slices.SortStableFunc(w.steps, func(a, b scenario.Step) int { return cmp.Compare(a.At, b.At) })
}
