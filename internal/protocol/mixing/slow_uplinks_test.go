package mixing_test

import (
	"fmt"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/meshtime"
	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/testenv"
)

// withUplinks has each router's packets queue for a line of so many kbit/s, which holds a hundred.
func (w *world) withUplinks(kbits int) {
	const headerBytes, room = 75, 100
	queues := map[*router][]time.Duration{}
	w.meddle = func(p packet) []time.Duration {
		queue, free := queues[p.from], w.now
		for len(queue) > 0 && queue[0] <= w.now {
			queue = queue[1:]
		}
		if len(queue) == room {
			return nil
		}
		if len(queue) > 0 {
			free = queue[len(queue)-1]
		}
		free += time.Duration(8*(len(p.payload)+headerBytes)) * time.Millisecond / time.Duration(kbits)
		queues[p.from] = append(queue, free)
		return []time.Duration{free - w.now}
	}
}

var usualQuestions = []string{"count by firmware", "count, mean(loss), p95(uplink_mbps) by model, region", "top 10 loss"}

// askedMesh has the questions that `tidepool init` writes, and two open categories.
func askedMesh(t *testing.T, s setting) (w *world, ask func(text string)) {
	const open = "\n[fields.firmware]\ntype = 'category'\nvalues = ['unknown']\nopen = true\n[fields.model]\ntype = 'category'\nvalues = ['unknown']\nopen = true\n"
	key := mesh.NewSigningKey()
	file, err := mesh.Parse(append(mesh.Template("slow", mesh.Key{1}, epoch, nil, key.Signer()), open...))
	if err != nil {
		t.Fatal(err)
	}
	w = unstarted(s)
	for _, each := range w.routers {
		each.boot(func(cfg *protocol.Config) {
			cfg.Revisions, cfg.VerifyAsk = []*mesh.Revision{file.Revision}, func(text []byte) (*mesh.Ask, error) { return unsigned(string(text)), nil }
			cfg.Record = mesh.NewRecord(map[string]mesh.Value{
				"uplink_mbps": mesh.Number(float64(w.rand.IntN(50_000)) / 1000), "loss": mesh.Number(float64(w.rand.IntN(200)) / 10_000),
				"region":   mesh.Category([]string{"north", "south", "east", "west"}[w.rand.IntN(4)]),
				"firmware": mesh.Category(fmt.Sprintf("%d.05.%d", 21+w.rand.IntN(4), w.rand.IntN(4))),
				"model":    mesh.Category(fmt.Sprintf("Example Wireless Router %d v%d", w.rand.IntN(6), w.rand.IntN(3))),
			})
		})
	}
	return w, func(text string) {
		w.routers[0].call(func() {
			if _, err := w.routers[0].node.Ask(w.now, unsigned(text)); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// unsigned is as long as a signed question, and the same in every run.
func unsigned(text string) *mesh.Ask {
	return &mesh.Ask{Text: text, For: time.Hour, Expires: trialEpoch.End(epoch).Add(time.Hour), Document: fmt.Appendf(nil, "%-250s", text)}
}

// playAsked asks the usual questions among 40 routers. It counts the ids that most did not serve, and the complete answers that router 0 got.
func playAsked(t *testing.T, seed uint64, kbits, ids int) (lost, complete int) {
	const routers = 40
	w, ask := askedMesh(t, setting{Seed: seed, Routers: routers, Latency: 2 * time.Millisecond})
	w.withUplinks(kbits)
	w.runUntil(end + epoch/8)
	for _, text := range usualQuestions {
		ask(text)
	}
	for id := trialEpoch + 1; id <= trialEpoch+meshtime.EpochID(ids); id++ {
		w.runUntil(end + time.Duration(id+1-trialEpoch)*epoch/2 - time.Millisecond)
		served := 0
		for _, each := range w.routers {
			if result, _, _ := each.node.ResultFor(w.now, id); result != nil {
				served++
			}
		}
		if 2*served < routers {
			lost++
		}
		for _, run := range w.routers[0].node.Asks() {
			if run.Answer != nil && run.Answer.Epoch == id && run.Answer.Complete {
				complete++
			}
		}
	}
	return lost, complete
}

func TestQuestionsGiveWayOnSlowUplinks(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const ids = 10
	if lost, _ := playAsked(t, 1, 200, ids); lost > 2 {
		t.Errorf("at 200 kbit/s, %d of %d ids were lost", lost, ids)
	}
	if lost, complete := playAsked(t, 1, 1000, 3); lost > 0 || complete < 2*len(usualQuestions) {
		t.Errorf("at 1 Mbit/s, %d of 3 ids were lost, and the questions got %d answers", lost, complete)
	}
}

// Such lines have room for the standing pass and hardly more, and nothing shows that until long halves have been tried.
func TestQuestionsCostNoIDOnVerySlowUplinks(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(20) {
		if lost, _ := playAsked(t, seed, 100, 1); lost > 0 {
			t.Errorf("seed %d: at 100 kbit/s, the first pass with questions gave no answer", seed)
		}
	}
}

// Queries for a long accept come a hop apart. A copy for each would keep the line full until the roll call.
// By the end of the epoch the slower pace has gone round.
func TestLongAcceptsAreSeldomRepeatedInHasteOnVerySlowUplinks(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	accepts, hasty := 0, 0
	for seed := range uint64(4) {
		w, ask := askedMesh(t, setting{Seed: seed, Routers: 40, Latency: 2 * time.Millisecond})
		w.withUplinks(100)
		enqueue, sentAt := w.meddle, map[string]time.Duration{}
		w.meddle = func(p packet) []time.Duration {
			if m, ok := wire.Decode(p.payload).(*wire.Fragment); ok && m.Index == 0 && wire.Kind(m.Piece[0]) == wire.KindAccept {
				if at, again := sentAt[string(p.payload)]; again && w.now-at < epoch/150 && w.now > end+epoch/2 {
					hasty++
				}
				sentAt[string(p.payload)] = w.now
			}
			return enqueue(p)
		}
		w.runUntil(end + epoch/8)
		for _, text := range usualQuestions {
			ask(text)
		}
		w.runUntil(end + 3*epoch/4)
		accepts += len(sentAt)
	}
	if accepts == 0 || 50*hasty > accepts {
		t.Errorf("%d long accepts were repeated in haste %d times", accepts, hasty)
	}
}

// The standing answer takes two thirds of such a line while the mixers swap.
func TestOpenQuestionsAreAnsweredOnVerySlowUplinks(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	var failure error
	if _, complete := playAsked(t, 0, 100, 4); complete < len(usualQuestions) {
		failure = fmt.Errorf("at 100 kbit/s, three questions got %d answers in two epochs", complete)
	}
	testenv.KnownBug(t, 2260, failure)
}

// Each id that is lost here is lost with its roll call, on lines that have room for any question.
func TestIDsThatFaultsHaveCostTakeNoLaterAnswerFromTheQuestions(t *testing.T) {
	t.Parallel()
	w, ask := askedMesh(t, setting{Routers: 16, Latency: 2 * time.Millisecond})
	w.runUntil(end + epoch/8)
	ask(usualQuestions[1])
	endOf := func(id meshtime.EpochID) time.Duration { return end + time.Duration(id-trialEpoch)*epoch/2 }
	hub := w.routers[0].node
	for id := trialEpoch + 2; id < trialEpoch+8; id += 2 {
		w.runUntil(endOf(id) - epoch/40)
		w.meddle = func(p packet) []time.Duration {
			if p.kind() == wire.KindCall || p.kind() == wire.KindSeal {
				return nil
			}
			return []time.Duration{0}
		}
		w.runUntil(endOf(id+1) - epoch/30)
		w.meddle = nil
		w.runUntil(endOf(id+2) - epoch/30)
		if result, _, _ := hub.ResultFor(w.now, id); result != nil {
			t.Fatalf("the fault did not cost id %d", id)
		}
		if answer := hub.Asks()[0].Answer; answer == nil || answer.Epoch != id+1 || !answer.Complete {
			t.Errorf("the question has no answer in the calm pass after id %d", id)
		}
	}
}
