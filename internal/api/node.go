// Package api is a node's HTTP interface: the server, with its page and metrics.
// The types of its replies and its client are in the module's root package.
//
// The server holds no protocol state. It asks a Node on every request, so it
// cannot serve an expired answer, and only caches how a result is written out.
package api

import (
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// Node is the running router behind a Server. Its methods are called from many
// goroutines. An error made by Invalid is answered with 400, tidepool.ErrOutcomeUnknown with 504, any other with 500.
type Node interface {
	// Latest returns the newest unexpired result, or nil and the reason.
	// One result must always be the same pointer: it keys the server's cache.
	Latest() (*protocol.Result, protocol.Refusal)
	// ResultFor does the same for one recent epoch; known is false if the node has nothing on it.
	ResultFor(e protocol.EpochID) (result *protocol.Result, refusal protocol.Refusal, known bool)
	MeshTime() time.Time
	Status() tidepool.Status
	// Gossip returns the latest turn at mixing, if the node has had one.
	Gossip() (turn tidepool.Gossip, ok bool)

	// Unready says why Record and Revisions do not know what the disk holds yet, or is nil.
	Unready() error
	Record() mesh.Record
	// PutRecord replaces the record with a JSON object, and returns the new one once it is on disk.
	PutRecord(object []byte) (mesh.Record, error)
	// PatchRecord changes only the fields that the JSON object names; null removes one.
	PatchRecord(object []byte) (mesh.Record, error)
	// SpareRecord returns the copy of a damaged record that is on offer, or ErrNoSpare. RestoreSpare fills the record from it.
	SpareRecord() (mesh.Record, error)
	RestoreSpare() (mesh.Record, error)
	// Privacy returns what the member shares of the record. ChangePrivacy returns once the change is on disk.
	Privacy() mesh.Privacy
	ChangePrivacy(change tidepool.PrivacyChange) error
	// ClockLead is how far MeshTime may be ahead of the other routers'.
	ClockLead() time.Duration

	Asker

	// Found begins a mesh, of an expected size unless that is 0, and returns once that is on disk. A member returns ErrInMesh.
	Found(expected uint32) error
	// AcceptLosses declares that the routers missing from this side are gone for good.
	AcceptLosses() error
	// Revisions returns the revision in force and the newest known, which differ while one waits for its epoch.
	Revisions() (active, newest *mesh.Revision)
	// Conflicts returns the revisions that have lost to another of their number.
	Conflicts() []*mesh.Revision
	// SubmitRevision verifies, saves and spreads a signed revision.
	SubmitRevision(document []byte) error
	// ChangeKey takes one step of replacing the mesh key.
	ChangeKey(step tidepool.KeyStep, key string) error
}

// Invalid marks err as the caller's fault. It returns nil for nil.
func Invalid(err error) error {
	if err == nil {
		return nil
	}
	return invalidError{err}
}

type invalidError struct{ error }

func (e invalidError) Unwrap() error { return e.error }
