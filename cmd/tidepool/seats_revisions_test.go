package main

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// addField has a router take a revision with one more number field.
func (r *router) addField(name string, signOptions ...string) {
	r.m.t.Helper()
	draft := r.m.write("new.toml", r.query("revision", "show")+"\n[fields."+name+"]\ntype = 'number'\n")
	r.change("revision", "submit", r.m.write("signed", r.query(append([]string{"revision", "sign", draft}, signOptions...)...)))
}

func (r *router) awaitRevision(number uint32, count int) *tidepool.Answer {
	r.m.t.Helper()
	return r.awaitStats("counted all under the revision", func(a *tidepool.Answer) bool { return a.Revision == number && exactly(a, count) })
}

func TestSeatsChangeTheirQuestionsAtTheSignedEpochAndLoseNoAnswer(t *testing.T) {
	t.Parallel()
	m := newSeatsMesh(t)
	routers := m.grow(10)
	off, routers := routers[9].crash(), routers[:9]
	r := routers[4]
	before := r.awaitAnswer(9, 50)
	r.addField("clients", "--in", m.epoch.String())
	reply, err := r.Revision(t.Context())
	if must(t, err); reply.State != tidepool.RevisionPending {
		t.Errorf("it is %s at once", reply.State)
	}
	for _, r := range routers {
		r.awaitRevision(1, 9)
		for id, want := range map[int64]uint32{-1: 0, 0: 1} {
			if a, err := r.StatsFor(t.Context(), reply.NewestFrom+id); err != nil || a.Revision != want {
				t.Errorf("%s, %d epochs from the change: %+v, %v", r.Addr, id, a, err)
			}
		}
		r.awaitStatus("had it in force", func(s tidepool.Status) bool { return s.Revision.State == tidepool.RevisionInForce })
	}
	r.servedEveryEpoch(before, 9)

	joiner := m.plan(20, r)
	joiner.Record = `{"clients": 5}`
	routers = append(routers, m.start(off), m.start(joiner))
	routers[0].addField("hops", "--from-epoch", "1")
	for _, r := range routers {
		if a := r.awaitRevision(2, 11); a.Fields["clients"].Count.Value != 1 {
			t.Errorf("%s has the clients %+v", r.Addr, a.Fields["clients"])
		}
	}
	for _, r := range m.restartAll(routers, m.file) {
		r.awaitRevision(2, 11)
	}
}

// The odd router is the founder, which keeps the seat, or the last to join.
func TestSeatsGoOnWithoutOneRouterWhoseSignersDiffer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		odd int
		// oddSigns is set if it alone trusts the signer, and else it alone does not.
		oddSigns bool
	}{"a keeper revises": {0, true}, "a router revises": {5, true}, "a keeper refuses": {0, false}, "a router refuses": {5, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newSeatsMesh(t)
			text, err := os.ReadFile(m.file)
			must(t, err)
			stranger := `signers = ["` + mesh.FormatSigner(mesh.NewSigningKey().Signer()) + `"]`
			wary := m.write("wary.toml", regexp.MustCompile(`(?m)^signers\s*=.*$`).ReplaceAllLiteralString(string(text), stranger))
			var routers []*router
			for i := range 6 {
				plan := m.plan(10, routers[:min(i, 1)]...)
				if (i == c.odd) != c.oddSigns {
					plan.Mesh = wary
				}
				routers = append(routers, m.start(plan))
			}
			odd, rest := routers[c.odd], slices.Delete(slices.Clone(routers), c.odd, c.odd+1)
			rest[0].awaitAnswer(6, 10)
			reviser, want := rest[0], uint32(1)
			if c.oddSigns {
				reviser, want = odd, 0
			}
			reviser.addField("clients", "--in", m.epoch.String())
			for _, r := range rest {
				r.awaitRevision(want, 5)
			}
			rest[1].servedEveryEpoch(rest[1].awaitRevision(want, 5), 5)
			odd.awaitProblem("other_questions")
		})
	}
}

func TestSeatsKeepOneOfTwoRivalRevisionsAndShowTheOther(t *testing.T) {
	t.Parallel()
	m := newSeatsMesh(t)
	a, b := m.grow(1)[0], m.grow(1)[0]
	a.addField("clients", "--from-epoch", "1")
	b.addField("hops", "--from-epoch", "1")
	plan := b.crash()
	plan.Join = []string{a.Node.Listen}
	b = m.start(plan)
	_, clientsWon := a.awaitRevision(1, 2).Fields["clients"]
	for _, r := range []*router{a, b} {
		_, hasClients := r.awaitRevision(1, 2).Fields["clients"]
		r.awaitProblem("revision_conflict")
		if lost := r.query("revision", "conflicts"); hasClients != clientsWon || strings.Contains(lost, "[fields.clients]") == clientsWon {
			t.Errorf("%s asks for clients: %v, and shows as lost:\n%s", r.Addr, hasClients, lost)
		}
	}
}
