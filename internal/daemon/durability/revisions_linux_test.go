package durability

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidepool.example/tidepool"
)

func (r *router) awaitRevision(what string, reached func(tidepool.RevisionReply) bool) (reply tidepool.RevisionReply) {
	r.t.Helper()
	r.await(what, func() bool {
		var err error
		reply, err = r.Revision(r.t.Context())
		return err == nil && reached(reply)
	})
	return reply
}

func TestARevisionIsPendingUntilAnAnswerNamesIt(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	r, signed := m.start(t, emptyDisk(t)), m.revision(t, 1, 10)
	if reply, err := r.SubmitRevision(t.Context(), signed); reply.State != tidepool.RevisionPending || reply.Active != 1 {
		t.Errorf("one that is due at once gave %+v, %v", reply.Revisions, err)
	}
	r.awaitRevision("had it in force", func(reply tidepool.RevisionReply) bool { return reply.State == tidepool.RevisionInForce })
	if answer, err := r.Stats(t.Context()); err != nil || answer.Revision != 1 {
		t.Errorf("the answer is %+v, %v", answer, err)
	}
	if reply, err := r.SubmitRevision(t.Context(), signed); reply.State != tidepool.RevisionInForce {
		t.Errorf("a repeat gave %+v, %v", reply.Revisions, err)
	}
	r.stop(syscall.SIGTERM)
	if reply, err := m.start(t, r.disk).Revision(t.Context()); reply.State != tidepool.RevisionInForce {
		t.Errorf("after a restart: %+v, %v", reply.Revisions, err)
	}
}

func TestTheLoserOfTwoRevisionsOfOneNumberIsKeptAndShown(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	hub := m.start(t, emptyDisk(t))
	r := m.start(t, emptyDisk(t), "--join", lonelyAddress()) // so they have yet to meet
	confirmed := []string{string(m.revision(t, 1, 10)), string(m.revision(t, 1, 20))}
	must(t, cmp.Or(errOf(hub.SubmitRevision(t.Context(), []byte(confirmed[0]))), errOf(r.SubmitRevision(t.Context(), []byte(confirmed[1])))))
	r.kill()
	r = m.start(t, r.disk, "--join", hub.Addr)
	var shown tidepool.RevisionReply
	for _, each := range []*router{hub, r} {
		shown = each.awaitRevision("showed the conflict", func(reply tidepool.RevisionReply) bool { return len(reply.Conflicts) == 1 })
		if held := []string{shown.Document, shown.Conflicts[0].Document}; !slices.Contains(held, confirmed[0]) || !slices.Contains(held, confirmed[1]) {
			t.Errorf("it holds %q", held)
		}
		_, status := command(t, "status", "--http", each.Addr)
		if _, lost := command(t, "revision", "conflicts", "--http", each.Addr); !strings.Contains(status, "revision_conflict") || !strings.Contains(lost, "[fields.clients]") {
			t.Errorf("the commands say:\n%s\n%s", status, lost)
		}
	}
	must(t, errOf(r.SubmitRevision(t.Context(), m.revision(t, 2, 30))))
	r.stop(syscall.SIGTERM)
	r = m.start(t, r.disk.AfterPowerCut(t))
	reply, replyErr := r.Revision(t.Context())
	status, statusErr := r.Status(t.Context())
	if must(t, cmp.Or(replyErr, statusErr)); !slices.Equal(reply.Conflicts, shown.Conflicts) || strings.Contains(fmt.Sprint(status.Problems), "revision_conflict") {
		t.Errorf("after a later revision it keeps %v, with the problems %v", reply.Conflicts, status.Problems)
	}
}
