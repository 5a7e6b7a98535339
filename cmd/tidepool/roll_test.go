package main

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/store"
)

// Three of four boot, with an epoch so long that no answer comes. The fourth might be running behind the one that then falls silent.
func TestAForcedWordWithoutAnAnswerIsRefusedWhileALinkDoesNotReply(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(4)
	for _, r := range routers {
		counted := r.awaitStats("counted four", func(a *tidepool.Answer) bool { return exactly(a, 4) })
		r.awaitStats("had time to save that", func(a *tidepool.Answer) bool { return !a.Epoch.Start.Before(counted.Epoch.End) })
	}
	var plans []fleet.Node
	for _, r := range routers {
		plans = append(plans, r.crash())
	}
	m.edited("mesh.toml", m.epoch.String(), "3m")
	first, second, third := m.start(plans[0]), m.start(plans[1]), m.start(plans[2])
	for _, r := range []*router{first, second, third} {
		r.awaitStatus("linked", func(s tidepool.Status) bool { return len(s.Links) == 2 })
	}
	token, err := store.ReadToken(first.Node.Dir)
	must(t, err)
	first.Token = token
	third.crash()
	var refusal *tidepool.Error
	if err := first.ForceAcceptLosses(t.Context()); !errors.As(err, &refusal) || refusal.Code != http.StatusConflict {
		t.Fatalf("the API says %#v", err)
	}
	contains(t, refusal.Cause, "some routers did not reply")
	if _, err := os.Stat(filepath.Join(first.Node.Dir, string(store.Word))); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the refused word is on the disk: %v", err)
	}
	m.start(plans[2])
	first.await("took the word", func() (any, bool) {
		err := first.ForceAcceptLosses(t.Context())
		return err, err == nil
	})
}
