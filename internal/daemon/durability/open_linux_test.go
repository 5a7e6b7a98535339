package durability

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

func TestAWriteRefusedByADiskThatDiesIsGoneAfterARestart(t *testing.T) {
	m, disk := newMesh(t), emptyDisk(t)
	r := m.start(t, disk)
	must(t, errOf(r.PutRecord(t.Context(), []byte(`{"loss": 0.5}`))))
	before := r.holdings()
	disk.Decide(deadAfterARename())
	err := errOf(r.PutRecord(t.Context(), []byte(`{"loss": 0}`)))
	if err == nil || !strings.Contains(err.Error(), store.ErrInDoubt.Error()) {
		t.Fatalf("the write gave %v", err)
	}
	r.kill()
	disk.Decide(nil)
	var failure error
	if got := m.holdingsOf(t, disk); got != before {
		failure = fmt.Errorf("the refused write left %s", got)
	}
	testenv.KnownBug(t, 61, failure)
}

// The router reads a copy of the mesh file that is made at each start, as under the Debian service.
func TestAKeyStepOutlastsAnEarlierEditThatTheRouterCouldNotSee(t *testing.T) {
	copied, disk := newMesh(t), emptyDisk(t)
	r, edited := copied.start(t, disk), newMesh(t)
	edited.signer = copied.signer
	edited.putKeys(t, keyD)
	r.replaceKey(keyA, keyB)
	r.kill()
	status, err := edited.start(t, disk).Status(t.Context())
	must(t, err)
	var failure error
	if status.Keys[0].Fingerprint != keyB.String() {
		failure = fmt.Errorf("%v was confirmed last, and the keys are %v", keyB, status.Keys)
	}
	testenv.KnownBug(t, 101, failure)
}

// Here the edit names the key in use, and the next step leaves that key before the first is retired.
func TestAUseOutlastsAnEarlierEditToTheKeyThenInUse(t *testing.T) {
	copied, disk := newMesh(t), emptyDisk(t)
	r, edited := copied.start(t, disk), newMesh(t)
	edited.signer = copied.signer
	must(t, errors.Join(r.key(tidepool.KeyInstall, keyB), r.key(tidepool.KeyUse, keyB)))
	edited.putKeys(t, keyB)
	must(t, r.key(tidepool.KeyUse, keyA))
	r.kill()
	status, err := edited.start(t, disk).Status(t.Context())
	must(t, err)
	var failure error
	if status.Keys[0].Fingerprint != keyA.String() {
		failure = fmt.Errorf("%v was confirmed last, and the keys are %v", keyA, status.Keys)
	}
	testenv.KnownBug(t, 101, failure)
}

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
