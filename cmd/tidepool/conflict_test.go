package main

import (
	"fmt"
	"strings"
	"testing"

	"tidepool.example/tidepool"
)

// The two routers never hold both revisions 1, since the second router's has been replaced by the time they meet.
func TestARevisionThatALaterOneOverlooksIsKeptAndShown(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	loser, winner := m.grow(1)[0], m.grow(1)[0]
	add := func(r *router, field string, away bool) {
		draft := m.write("new.toml", r.query("revision", "show")+"\n[fields."+field+"]\ntype = 'number'\n")
		options := []string{"--http", r.Addr}
		if away { // with a number it asks no node
			status, err := r.Status(t.Context())
			must(t, err)
			options = []string{"--number", fmt.Sprint(status.Revision.Newest + 1)}
		}
		r.change("revision", "submit", m.write("signed", m.ok(append([]string{"revision", "sign", draft, "--from-epoch", "1"}, options...)...)))
	}
	add(loser, "clients", false)
	add(winner, "ping_ms", false)
	add(winner, "jitter_ms", true)
	add(winner, "hops", false)
	plan := winner.crash()
	plan.Join = []string{loser.Node.Listen}
	winner = m.start(plan)
	loser.awaitStatus("had revision 3", func(s tidepool.Status) bool { return s.Revision.Newest == 3 })
	loser.awaitProblem("revision_conflict")
	contains(t, loser.query("revision", "conflicts"), "this revision 1", "[fields.clients]")

	add(loser, "clients", true)
	for _, r := range []*router{loser, winner} {
		r.awaitStatus("had revision 4", func(s tidepool.Status) bool { return s.Revision.Newest == 4 })
		if status := r.query("status", "--json"); strings.Contains(status, "revision_conflict") {
			t.Errorf("a revision from that router's draft leaves %s", status)
		}
	}
}
