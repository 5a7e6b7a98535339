package scope

import "cmp"

// Two counters order a side's memories, whatever the clocks do.
//
// Each answer raises the date: to its id, or further if mesh time has gone back. So dates keep their order, and measure ages while clocks are right.
//
// The term is the date at which the side last settled on another size. A side that only waits for its missing keeps its term,
// however long it answers. So the first router up after a power cut does not outrun what the others' disks hold.

// Date is that of the memory's answer.
func (m Memory) Date() int64 { return m.Epoch + m.Ahead }

// DateOf is the date of a later epoch. While dates are ahead of mesh time, a long gap may be a leap, so it counts as a short one.
func (m Memory) DateOf(epoch int64) int64 {
	gap := epoch - m.Epoch
	if gap <= 0 || gap > mostRefused {
		gap = mostRefused + 1
	}
	return max(epoch, m.Date()+gap)
}

// Term is Settled, or on the disk of an earlier release the latest that it can have been.
func (m Memory) Term() int64 { return cmp.Or(m.Settled, m.Since, m.Date()) }

// Founding tells apart meshes that were begun separately from one mesh file, whose terms cannot be compared.
// It is drawn with a mesh's first answer. Those that earlier releases began have 0.
type Founding uint16

// foundings fit in two bytes.
const foundings = 1<<13 - 1

// FoundingOf makes a Founding of random bits.
func FoundingOf(random uint64) Founding { return Founding(random%foundings) + 1 }

// size is how many routers a side takes the mesh to have.
func (m Memory) size() uint32 { return max(m.proved(), m.Usual) }

// succeeding gives a memory its place after the one that it went on from. forgave says that a word lies between them.
func (m Memory) succeeding(was Memory, c Census, forgave bool) Memory {
	if was.Count == 0 {
		m.Founding, m.Settled = c.Founding, c.Epoch
		return m
	}
	whole := m.Usual == 0
	m.Founding, m.Settled, m.Shrank = was.Founding, was.Term(), was.Shrank
	m.Resumed = !whole && !forgave && (was.Resumed || was.FromDisk && was.Usual == 0)
	if whole && !forgave && was.FromDisk && was.Usual == 0 && was.HeedsLeaves() {
		m.WentBeforeBoot = max(was.Went, 1)
	}
	switch {
	case m.Resumed:
		m.Went = was.Went // the missing may only be slow to boot
	case min(m.size(), max(m.proved(), was.total())) > was.size(): // by more routers, not by one's return from a leave
		m.Settled = c.Epoch
	case m.size() < was.size() && (whole || forgave):
		m.Settled, m.Shrank = c.Epoch, c.Epoch
	}
	if was.Resumed && !m.Resumed {
		m.Went = c.Epoch // others may have taken their places
	}
	return m
}
