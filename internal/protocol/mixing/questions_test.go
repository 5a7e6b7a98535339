package mixing_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/tally"
	"tidepool.example/tidepool/internal/testenv"
)

// unstarted is a world whose routers each wait for boot.
func unstarted(s setting) *world {
	w := &world{setting: s, rand: rand.New(rand.NewPCG(s.Seed, 1))}
	for i := range s.Routers {
		w.routers = append(w.routers, &router{world: w, index: i, x: 100 + w.rand.Float64(), region: regions[0], dead: true})
	}
	return w
}

func (r *router) boot(changes ...func(*protocol.Config)) {
	w := r.world
	cfg := protocol.Config{
		ID: r.id(), Epoch: epoch, Turn: w.Turn, Revisions: []*mesh.Revision{questions()}, Record: r.record(), Seeds: []netip.AddrPort{w.routers[0].addr()},
		Verify: func([]byte) (*mesh.Revision, error) { return nil, mesh.ErrUnknownSigner }, Founding: r.founding(),
	}
	for _, change := range changes {
		change(&cfg)
	}
	r.node, r.dead = protocol.New(cfg, r, w.now), false
	r.call(func() {})
}

func trusting(r *mesh.Revision) func(*protocol.Config) {
	return func(cfg *protocol.Config) { cfg.Verify = func([]byte) (*mesh.Revision, error) { return r, nil } }
}

func holding(r *mesh.Revision) func(*protocol.Config) {
	return func(cfg *protocol.Config) { cfg.Revisions = append(cfg.Revisions, r) }
}

// revised asks for x and so many more fields, in a document of some length.
func revised(t *testing.T, from meshtime.EpochID, fields, length int) *mesh.Revision {
	var text strings.Builder
	for i := range fields {
		fmt.Fprintf(&text, "[fields.f%d]\ntype = 'number'\nmin = 0\n", i)
	}
	q, err := mesh.ParseQuestions([]byte(text.String() + "[fields.x]\ntype = 'number'\n"))
	if err != nil {
		t.Fatal(err)
	}
	return &mesh.Revision{Number: 1, FromEpoch: int64(from), Questions: q, Digest: 2, Document: make([]byte, length)}
}

// finish plays the pass on trial, holds each answer to the true count under its revision, and returns how many routers have one under the signed one.
func (w *world) finish(t *testing.T, truth ...int) int {
	t.Helper()
	w.runUntil(end + epoch/2 - time.Second)
	answered := map[*router]bool{}
	for _, s := range w.served {
		if s.Revision.Number > 0 {
			answered[s.by] = true
		}
		if count, want := tally.LayoutOf(s.Revision.Questions).Count(s.Totals), float64(truth[s.Revision.Number]); count.Low > want || count.High < want {
			t.Errorf("%+v: %v counts %v under revision %d, and not %v", w.setting, s.by, count, s.Revision.Number, want)
			break
		}
	}
	return len(answered)
}

func atLeast(t *testing.T, share float64, answered, due int) {
	t.Helper()
	if t.Logf("%d answers of %d", answered, due); float64(answered) < share*float64(due) {
		t.Errorf("that is under %v", share)
	}
}

func TestJoinersGetTheRevisionForTheirFirstEpoch(t *testing.T) {
	t.Parallel()
	const seeds, hubs, routers = 12, 2, 27
	answered := 0
	for seed := range uint64(seeds) {
		w := unstarted(setting{Seed: seed, Routers: routers, Latency: 50 * time.Millisecond})
		r := revised(t, firstEpoch, 1, []int{300, mesh.MaxDocumentBytes}[seed%2])
		dialed := map[[2]*router]bool{}
		w.meddle = func(p packet) []time.Duration {
			dialed[[2]*router{p.from, p.to}] = true
			if p.to.index >= hubs && !dialed[[2]*router{p.to, p.from}] || p.kind() == wire.KindFragment && w.rand.IntN(3) == 0 {
				return nil
			}
			return []time.Duration{0}
		}
		for _, hub := range w.routers[:hubs] {
			hub.boot(holding(r))
		}
		w.routers[hubs].boot() // without the signer
		w.runUntil(end - epoch - epoch/20)
		for _, joiner := range w.routers[hubs+1:] {
			joiner.boot(trusting(r))
		}
		answered += w.finish(t, 1, routers-1)
	}
	atLeast(t, 0.9, answered, seeds*(routers-1))
}

func TestARevisionThatComesAsThePassStartsSplitsNoAnswer(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const routers = 16
	submit := func(seed uint64, ahead time.Duration) int {
		w, r := unstarted(setting{Seed: seed, Routers: routers, Turn: 1 + int(seed%2), Latency: 50 * time.Millisecond}), revised(t, firstEpoch, 1, 300)
		for _, each := range w.routers {
			each.boot(trusting(r))
		}
		w.runUntil(passStart - ahead)
		w.routers[0].call(func() {
			if err := w.routers[0].node.Revise(w.now, r); err != nil {
				t.Fatal(err)
			}
		})
		return w.finish(t, routers, routers)
	}
	for seed := range uint64(150) {
		submit(seed, time.Duration(seed*seed)*time.Millisecond*2/3-100*time.Millisecond)
	}
	atLeast(t, 1, submit(0, epoch/4), routers)
}

func TestRoutersWithOtherQuestionsHideNoRouterFromTheRest(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seeds, routers = 40, 24
	for _, odd := range []int{1, 9} {
		answered := 0
		for seed := range uint64(seeds) {
			w, r := unstarted(setting{Seed: seed, Routers: routers, Turn: 1 << (seed % 4), Latency: 50 * time.Millisecond}), revised(t, firstEpoch+2, 1, 300)
			for _, each := range w.routers[:routers-odd] {
				each.boot(holding(r))
			}
			for _, each := range w.routers[routers-odd:] {
				each.boot()
			}
			answered += w.finish(t, odd, routers-odd)
		}
		atLeast(t, 0.9, answered, seeds*(routers-odd))
	}
}

// filling gives a router a value of full precision for each of a revision's fields.
func (w *world) filling(r *mesh.Revision) func(*protocol.Config) {
	return func(cfg *protocol.Config) {
		values := map[string]mesh.Value{}
		for _, field := range r.Questions.Fields {
			values[field.Name] = mesh.Number(10 + 90*w.rand.Float64())
		}
		cfg.Record = mesh.NewRecord(values)
	}
}

func TestAMixerCopiesManyWideRecords(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seeds, routers = 3, 80
	answered, r := 0, revised(t, firstEpoch, 1150, 300)
	for seed := range uint64(seeds) {
		w := unstarted(setting{Seed: seed, Routers: routers, Turn: 16, Latency: 50 * time.Millisecond})
		for _, each := range w.routers {
			each.boot(holding(r), w.filling(r))
		}
		answered += w.finish(t, 0, routers)
		for _, each := range w.routers {
			if malformed := each.node.Status(w.now).Malformed; malformed > 0 {
				t.Fatalf("seed %d: %v could not read %d packets", seed, each, malformed)
			}
		}
	}
	atLeast(t, 1, answered, seeds*routers)
}

func TestAWideRecordGetsOverALossyLine(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const ids, routers, clean = 10, 10, 7
	answered, r := 0, revised(t, firstEpoch, 1150, 300)
	w := unstarted(setting{Routers: routers, Latency: 20 * time.Millisecond})
	w.meddle = func(p packet) []time.Duration {
		if p.from.index >= clean && w.rand.Float64() < 0.55 || p.to.index >= clean && w.rand.Float64() < 0.4 {
			return nil
		}
		return []time.Duration{0}
	}
	for _, each := range w.routers {
		each.boot(holding(r), w.filling(r))
	}
	for id := range meshtime.EpochID(ids) {
		w.runUntil(end + time.Duration(id+1)*epoch/2)
		if result, _, _ := w.routers[0].node.ResultFor(w.now, trialEpoch+id); result != nil {
			answered++
			if count := tally.LayoutOf(r.Questions).Count(result.Totals); count.Low > routers || count.High < routers {
				t.Errorf("id %d has a count of %v", id, count)
			}
		}
	}
	atLeast(t, 0.8, answered, ids)
}

// misclocked is a router's host with a wall clock that is out by so much.
type misclocked struct {
	*router
	by time.Duration
}

func (m misclocked) Wall() (time.Time, bool) {
	wall, ok := m.router.Wall()
	return wall.Add(m.by), ok
}

func TestAWrongClockAtBootMovesNoRevision(t *testing.T) {
	t.Parallel()
	inForce, waiting := revised(t, firstEpoch, 1, 300), revised(t, trialEpoch+120, 2, 400)
	waiting.Number, waiting.Digest = 2, 3
	w := unstarted(setting{Routers: 3, Latency: 50 * time.Millisecond})
	for _, each := range w.routers {
		each.boot(holding(inForce), holding(waiting))
	}
	w.finish(t, 0, 3)
	node := w.routers[0].node
	for _, by := range []time.Duration{-30 * 24 * time.Hour, 2 * time.Hour, 0} {
		node = protocol.New(protocol.Config{ID: 1, Epoch: epoch, Revisions: node.Revisions(), Saved: node.Saved()}, misclocked{w.routers[0], by}, w.now)
		if active := node.Status(w.now).Active; by <= 0 && active != inForce {
			t.Errorf("a boot with the clock %v out has revision %d in force", by, active.Number)
		}
	}
}

func TestQuestionsWhoseDigestsEndAlikeAreToldApart(t *testing.T) {
	t.Parallel()
	const routers = 8
	w, r := unstarted(setting{Routers: routers, Turn: 1, Latency: 50 * time.Millisecond}), *questions()
	r.Number, r.FromEpoch, r.Digest, r.Document = 1, int64(trialEpoch), r.Digest+1<<16, []byte("signed")
	for _, each := range w.routers[:routers-1] {
		each.boot(holding(&r))
	}
	w.routers[routers-1].boot()
	atLeast(t, 1, w.finish(t, 1, routers-1), routers-1)
}

func TestThoseWhoHearOfARevisionLastServeNoShortAnswer(t *testing.T) {
	t.Parallel()
	const seeds, routers = 20, 24
	for seed := range uint64(seeds) {
		w, r := unstarted(setting{Seed: seed, Routers: routers, Turn: 3, Latency: 50 * time.Millisecond}), revised(t, firstEpoch, 1, 300)
		w.meddle = func(p packet) []time.Duration {
			if p.kind() == wire.KindRevision && p.to.index > 3 {
				return []time.Duration{epoch / 6}
			}
			return []time.Duration{0}
		}
		for _, each := range w.routers {
			each.boot(trusting(r))
		}
		w.runUntil(passStart - time.Second)
		if err := w.routers[0].node.Revise(w.now, r); err != nil {
			t.Fatal(err)
		}
		w.finish(t, routers, routers)
	}
}
