package durability

import (
	"errors"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestOnlyOneOfTwoRoutersConfirmsARevisionOfOneNumber(t *testing.T) {
	t.Parallel()
	m, disk := newMesh(t), emptyDisk(t)
	hub, r := m.start(t, emptyDisk(t)), m.start(t, disk) // they have yet to meet
	must(t, errOf(hub.SubmitRevision(t.Context(), m.revision(t, 1, 10))))
	refusal := errOf(r.SubmitRevision(t.Context(), m.revision(t, 1, 20)))
	r.kill()
	r = m.start(t, disk, "--join", hub.Addr)
	r.await("held the hub's revision", func() bool {
		own, ownErr := r.Revision(t.Context())
		hubs, hubErr := hub.Revision(t.Context())
		return errors.Join(ownErr, hubErr) == nil && own.Document == hubs.Document
	})
	var failure error
	if refusal == nil {
		failure = errors.New("two revisions were confirmed, and both routers hold the same one")
	}
	testenv.KnownBug(t, 110, failure)
}
