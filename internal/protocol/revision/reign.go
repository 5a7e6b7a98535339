package revision

import (
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// Reign is the revision under which most of the mesh has last answered, and an uptime since which it has.
// It tells a new router which units were in force when it was set up, whatever the clocks have done since.
type Reign struct {
	Revision *mesh.Revision
	Since    time.Duration
}

// Of reports whether it is a given revision's.
func (r Reign) Of(revision *mesh.Revision) bool {
	return r.Revision != nil && r.Revision.Digest == revision.Digest
}

// Seen takes in what the router has seen for itself.
func (r *Reign) Seen(revision *mesh.Revision, since time.Duration) {
	if !r.Of(revision) || since < r.Since {
		*r = Reign{revision, since}
	}
}

// Told is Seen for the word of a peer, which may be behind.
func (r *Reign) Told(revision *mesh.Revision, since time.Duration) {
	if r.Of(revision) || revision.Supersedes(r.Revision) {
		r.Seen(revision, since)
	}
}

// began is that of wire.Revision.
func (r Reign) began(revision *mesh.Revision, now time.Duration) int64 {
	if !r.Of(revision) {
		return 0
	}
	return (r.Since - now).Milliseconds()
}
