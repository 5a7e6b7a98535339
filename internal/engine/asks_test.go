package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/engine/wire"
	"tidepool.example/tidepool/internal/mesh"
)

// newAskedBench gives the routers an open category, with a string for each.
func newAskedBench(t *testing.T, routers, turn int, firmware func(i int) string) *bench {
	b := newBenchOfTurn(t, routers, turn)
	questions, err := mesh.ParseQuestions([]byte("[fields.firmware]\ntype = 'category'\nvalues = ['listed']\nopen = true\n[fields.x]\ntype = 'number'\nmin = 0\n"))
	if err != nil {
		t.Fatal(err)
	}
	revision, err := b.file.Sign(b.key, 1, 1, questions)
	if err == nil {
		err = b.routers[0].Revise(b.now, revision)
	}
	if err != nil {
		t.Fatal(err)
	}
	for i, r := range b.routers {
		r.SetRecord(b.now, mesh.NewRecord(map[string]mesh.Value{"firmware": mesh.Category(firmware(i)), "x": mesh.Number(float64(i))}))
	}
	b.run(epoch)
	return b
}

func twoStrings(i int) string { return fmt.Sprint("v", i%2) }

func (r *router) ask(text string, runFor time.Duration) uint32 {
	b := r.bench
	b.Helper()
	signed, err := b.file.SignAsk(b.key, text, nil, runFor, origin.Add(24*time.Hour))
	if err != nil {
		b.Fatal(err)
	}
	id, err := r.Ask(b.now, signed)
	if err != nil {
		b.Fatal(err)
	}
	return id
}

// asked is zero if the router does not know the question.
func (r *router) asked(id uint32) tidepool.Ask {
	for _, run := range r.Asks() {
		if run.ID == id {
			return api.AskOf(run, schedule)
		}
	}
	return tidepool.Ask{}
}

// expectAsked checks the state of a question at every router, and that all have an answer which none has missed.
func (b *bench) expectAsked(when string, id uint32, state string) {
	b.Helper()
	for i, r := range b.routers {
		asked := r.asked(id)
		if a := asked.Answer; asked.State != state || a == nil || a.Missed.High != 0 || a.Count.Low != float64(len(b.routers)) {
			b.Fatalf("%s, router %d has it %q, with the answer %+v", when, i, asked.State, a)
		}
	}
}

func TestEveryRouterHasAQuestionsAnswerAndThenNoPacketHasAByteOfIt(t *testing.T) {
	for _, routers := range []int{1, 3, 40} {
		t.Run(fmt.Sprint(routers), func(t *testing.T) {
			b := newAskedBench(t, routers, 8, twoStrings)
			id := b.routers[routers-1].ask("count by firmware", 0)
			b.run(11 * time.Second)
			b.expectAsked("after 11 s", id, tidepool.AskEnded)
			b.run(2 * schedule.Step)
			b.drop = func(_ *router, kind wire.Kind) bool {
				if kind >= wire.KindAgenda && kind <= wire.KindEcho {
					t.Fatalf("%s is still sent", wire.KindNames()[kind])
				}
				return false
			}
			b.run(16 * time.Minute)
			if asked := b.routers[0].asked(id); asked.State != "" {
				t.Errorf("it is still %s", asked.State)
			}
		})
	}
}

func TestHintsBringAQuestionAndItsStopToThoseWhoMissedTheFloods(t *testing.T) {
	b := newAskedBench(t, 40, 8, twoStrings)
	withoutFlood := func(act func()) {
		b.drop = func(_ *router, kind wire.Kind) bool { return kind == wire.KindAgenda }
		act()
		b.run(schedule.Step)
		b.drop = nil
		b.run(epoch)
	}
	var id uint32
	withoutFlood(func() { id = b.routers[39].ask("max(x)", time.Hour) })
	b.expectAsked("once it is known", id, tidepool.AskRunning)
	withoutFlood(func() { b.routers[20].StopAsking(b.now, id) })
	b.expectAsked("after the stop", id, tidepool.AskEnded)
}

func TestTheRouterThatAskedGetsItsAnswerAfterAllOthersHaveTheirs(t *testing.T) {
	b := newAskedBench(t, 60, 8, twoStrings)
	asker := b.routers[slices.IndexFunc(b.routers, func(r *router) bool { return !r.Role().Mixer })]
	id := asker.ask("count", 0)
	b.run(time.Second)
	b.drop = func(to *router, kind wire.Kind) bool { return to == asker && kind == wire.KindFindings }
	b.run(epoch)
	b.drop = nil
	b.run(epoch / 2)
	b.expectAsked("in the end", id, tidepool.AskEnded)
}

func TestQuestionsThatAreGivenAtOnceQueue(t *testing.T) {
	b := newAskedBench(t, 12, 8, twoStrings)
	var ids []uint32
	for i, r := range b.routers[:6] {
		ids = append(ids, r.ask(fmt.Sprint("count where x > ", i), 0))
	}
	b.run(time.Second)
	queued := 0
	for _, id := range ids {
		if b.routers[11].asked(id).State == tidepool.AskQueued {
			queued++
		}
	}
	if b.run(epoch); queued != 2 {
		t.Errorf("%d are queued", queued)
	}
	for _, id := range ids {
		b.expectAsked("in the end", id, tidepool.AskEnded)
	}
}

func TestAQuestionMovesAlongWithALeapOfMeshTime(t *testing.T) {
	b := newAskedBench(t, 8, 8, twoStrings)
	id := b.routers[7].ask("count", 30*time.Minute)
	b.run(epoch)
	for _, r := range b.routers {
		r.clock.ahead = 5 * time.Hour
	}
	b.run(15 * time.Minute)
	b.expectAsked("after the leap", id, tidepool.AskRunning)
	if end := b.routers[0].asked(id).Answer.Epoch.End; end.Before(origin.Add(5*time.Hour + b.now - epoch)) {
		t.Errorf("the newest answer is for %v", end)
	}
	b.run(16 * time.Minute)
	b.expectAsked("after its time", id, tidepool.AskEnded)
}

// The halves take 20 kB, which is 2 s of the slower line. The questions may be refused there.
func TestLargeQuestionsCostAMeshOfSlowLinesNoID(t *testing.T) {
	for kbits, answered := range map[int]bool{100: false, 300: true} {
		t.Run(fmt.Sprint(kbits, " kbit"), func(t *testing.T) {
			b := newAskedBench(t, 100, 0, func(i int) string { return fmt.Sprint(i, strings.Repeat("a", 60)) })
			b.uplink = kbits * 1000 / 8
			for _, r := range b.routers {
				r.served = nil
			}
			id := b.routers[99].ask("mean(x), p95(x), max(x) by firmware", time.Hour)
			b.routers[99].ask("variance(x), min(x) by firmware", time.Hour)
			if b.run(2 * epoch); answered {
				b.expectAsked("on slow lines", id, tidepool.AskRunning)
			}
			for i, r := range b.routers {
				if len(r.served) != 2*schedule.Steps() {
					t.Fatalf("router %d has served %d ids", i, len(r.served))
				}
			}
			b.expect("afterwards", 1, 100)
		})
	}
}
