package scope

// Founding tells apart meshes that were begun separately under one name, as on a bench, or by a wiped hub behind a cut.
// It is drawn with a mesh's first answer. Those that earlier programs began have 0.
type Founding uint16

// foundings fit in two bytes.
const foundings = 1<<13 - 1

// FoundingOf makes a Founding of random bits.
func FoundingOf(random uint64) Founding { return Founding(random%foundings) + 1 }

// size is how many routers a side takes the mesh to have.
func (m Memory) size() uint32 { return max(m.Count, m.Usual) }

// ofLargerMeshThan reports whether another memory is of a smaller mesh. However heavy, that has never known those that this one misses.
func (m Memory) ofLargerMeshThan(other Memory) bool {
	return m.Founding != other.Founding && m.size() > other.size()
}

// heirOf gives a memory the past of the one that it went on from. Both are dated by the calendar.
func (m Memory) heirOf(was Memory, c Census) Memory {
	if m.Founding, m.Shrank = was.Founding, was.Shrank; was.Count == 0 {
		m.Founding = c.Founding
	} else if m.size() < was.size() && !was.Guessed {
		m.Shrank, m.Went = c.Epoch, 0
	}
	return m
}

// accountsFor reports whether a memory can speak for the routers that another side has waited for since a date.
// One that takes the mesh for smaller must have had them, and given them up since.
func (m Memory) accountsFor(other Memory, since int64) bool {
	return m.size() > other.size() || m.Founding == other.Founding && (m.size() == other.size() || m.Shrank > since)
}

// strangerTo reports whether a router has been counted only in another mesh, which was no larger.
// One from a larger mesh is where it belongs, and has met a side that a wiped hub began.
func (o Origin) strangerTo(m Memory) bool {
	return o.Among != 0 && o.Founding != m.Founding && o.Among <= m.size()
}

// absorbs reports whether a minority keeps its label when it meets a smaller mesh. A router or a few that have been
// carried from a bench to a running mesh look the same, so it must be more than one, and have half as many as the other.
func (m Memory) absorbs(other Memory) bool {
	return m.Minority() && m.ofLargerMeshThan(other) && m.Count > 1 && !underHalf(m.Count, other.Count)
}
