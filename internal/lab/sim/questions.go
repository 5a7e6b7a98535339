package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/protocol/wire"
)

// In a run with one-off questions, a random router is given each of them at a random moment of every epoch.

// firmwareField is added to such a run's mesh file.
const firmwareField = "\n[fields.firmware]\ntype = 'category'\nvalues = ['v2']\nopen = true\n"

// withFirmware gives half of the routers v1, a sixth v2, and so on down a long tail. A few have none, and a third have a name.
func withFirmware(r mesh.Record, node int32) mesh.Record {
	if node%50 != 49 {
		r = r.With("firmware", mesh.Category(fmt.Sprint("v", math.MaxUint64/max(wire.Hash(uint64(node)), 1))), time.Time{})
	}
	if node%3 == 0 {
		r = r.Named(fmt.Sprint("router ", node))
	}
	return r
}

// Asks is how a run's one-off questions went.
type Asks struct {
	// Asked counts those that a router took at least 2E before the end, and Answered those for which it had its answer within 2E.
	Asked    int `json:"asked"`
	Answered int `json:"answered_within_2e"`
	// Seconds and MostSeconds are the sum and the longest of those waits.
	Seconds     float64 `json:"wait_sum_s"`
	MostSeconds float64 `json:"wait_max_s"`
	// Replies counts each router's to each question in each pass.
	Replies int `json:"replies"`
	// Graded counts distinct answers, Complete those that lack no figure and no router, and TooLarge those without rows.
	Graded   int `json:"graded"`
	Complete int `json:"complete"`
	TooLarge int `json:"too_large"`
	Wrong    int `json:"wrong"`
}

// Add takes in another run's.
func (a *Asks) Add(b Asks) {
	*a = Asks{
		a.Asked + b.Asked, a.Answered + b.Answered, a.Seconds + b.Seconds, max(a.MostSeconds, b.MostSeconds),
		a.Replies + b.Replies, a.Graded + b.Graded, a.Complete + b.Complete, a.TooLarge + b.TooLarge, a.Wrong + b.Wrong,
	}
}

func (a *Asks) String() string {
	return fmt.Sprintf("%d of %d answered within 2E, in %.1f s on average and %.1f s at most; %d answers graded, %d complete, %d too large, %d wrong",
		a.Answered, a.Asked, a.Seconds/float64(max(a.Answered, 1)), a.MostSeconds, a.Graded, a.Complete, a.TooLarge, a.Wrong)
}

// inquiry follows them. Shards write to it under the lock, in no fixed order.
type inquiry struct {
	Asks
	nextAt   time.Duration
	rng      scenario.Stream
	findings []check.Finding

	mu      sync.Mutex
	waiting map[asker]time.Duration
	replies map[protocol.EpochID]map[int32]reply
	// answers holds nil for those that have been graded.
	answers map[string]*sightedAnswer
}

type asker struct {
	process  uint64
	question uint32
}

type reply struct {
	record mesh.Record
	heard  []uint32
}

type sightedAnswer struct {
	protocol.Run
	at time.Duration
}

func newInquiry(plan *scenario.Plan) *inquiry {
	q := &inquiry{
		nextAt: scenario.Forever, rng: scenario.NewStream(plan.File.Seed, 1<<63+1),
		waiting: map[asker]time.Duration{}, replies: map[protocol.EpochID]map[int32]reply{}, answers: map[string]*sightedAnswer{},
	}
	if len(plan.File.Asks) > 0 {
		q.schedule(0, plan.Epoch)
	}
	return q
}

func (q *inquiry) schedule(from, epoch time.Duration) {
	q.nextAt = from + epoch/1000*time.Duration(q.rng.Below(1000))
}

// inquire asks the questions if that is due, and grades the answers whose passes are over.
func (w *world) inquire(now time.Duration) {
	q := w.inquiry
	if now >= q.nextAt {
		q.schedule(now.Truncate(w.plan.Epoch)+w.plan.Epoch, w.plan.Epoch)
		for _, name := range w.plan.File.Asks {
			h := &w.hosts[q.rng.Below(len(w.hosts))]
			if process, ok := h.process.(operable); ok && h.pause == nil {
				process.Ask(h.monotonic(), check.Questions[name].Text)
				h.rearm()
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(q.answers)) {
		if a := q.answers[key]; a != nil && (now > a.at+w.plan.Epoch/8 || now == w.plan.Length()) {
			w.gradeAnswer(a.Run)
			q.answers[key] = nil
		}
	}
}

// Ask signs a question and gives it to the node, which may refuse it.
func (m *member) Ask(now time.Duration, text string) {
	s, w := &m.shipped.signer, m.shard.world
	var id uint32
	ask, err := s.file.SignAsk(s.key, text, nil, 0, m.node.MeshTime(now).Add(time.Hour).Truncate(time.Second))
	if err == nil {
		id, err = m.node.Ask(now, ask)
	}
	if err != nil {
		m.tracef("refuses a question: %v", err)
	} else if m.shard.now+2*w.plan.Epoch <= w.plan.Length() {
		w.inquiry.Asked++
		w.inquiry.waiting[asker{m.id, id}] = m.shard.now
	}
}

var _ protocol.Listener = (*member)(nil)

func (m *member) Replied(e protocol.EpochID, record mesh.Record, questions []uint32) {
	q := m.shard.inquiry
	if len(m.shard.plan.File.Asks) == 0 {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.replies[e] == nil {
		q.replies[e] = map[int32]reply{}
	}
	q.replies[e][m.index] = reply{record, questions}
	q.Replies += len(questions)
}

func (m *member) Answered(run protocol.Run) {
	q, now := m.shard.inquiry, m.shard.now
	key := fmt.Sprint(run.Answer.Epoch, run.Answer.Holding, run.ID, run.Answer.Bound)
	m.tracef("serves epoch %d of %q: complete %v, %+v", run.Answer.Epoch, run.Text, run.Answer.Complete, run.Answer.Bound)
	q.mu.Lock()
	defer q.mu.Unlock()
	if a, seen := q.answers[key]; !seen || a != nil && now < a.at {
		q.answers[key] = &sightedAnswer{run, now}
	}
	if since, ok := q.waiting[asker{m.id, run.ID}]; ok && run.Ended && now-since <= 2*m.shard.plan.Epoch {
		delete(q.waiting, asker{m.id, run.ID})
		wait := math.Ceil((now-since).Seconds()*16) / 16 // such numbers add up alike in any order
		q.Answered, q.Seconds, q.MostSeconds = q.Answered+1, q.Seconds+wait, max(q.MostSeconds, wait)
	}
}

func (w *world) gradeAnswer(run protocol.Run) {
	q, e := w.inquiry, run.Answer.Epoch
	nodes := w.history.Held(&check.Answer{Epoch: check.Epoch{ID: int64(e)}, Result: api.SideName(run.Answer.Holding)})
	var held []check.Router
	for node, r := range q.replies[e] {
		if _, in := slices.BinarySearch(nodes, int(node)); in {
			held = append(held, r.router(run.ID))
		}
	}
	answer := api.AskOf(run, mesh.Schedule{Epoch: w.plan.Epoch, Step: w.step}).Answer
	if answer == nil { // it is refused
		return
	}
	if q.Graded++; answer.Status == tidepool.StatusTooLarge {
		q.TooLarge++
	} else if run.Answer.Complete {
		q.Complete++
	}
	for _, question := range check.Questions {
		if question.Text != run.Text {
			continue
		}
		if why := question.Grade(answer, held); why != "" {
			q.Wrong++
			q.findings = append(q.findings, check.Finding{Kind: check.KindAsk, Epoch: int64(e), End: w.lengths(w.endOf(int64(e))), Nodes: 1, Detail: run.Text + ": " + why})
		}
	}
}

func (r reply) router(question uint32) check.Router {
	router := check.Router{Name: r.record.Name(), Heard: slices.Contains(r.heard, question), Numbers: map[string]float64{}, Texts: map[string]string{}}
	for name, v := range r.record.All() {
		if x, ok := v.Number(); ok {
			router.Numbers[name] = x
		} else {
			router.Texts[name] = v.String()
		}
	}
	return router
}

// addTo makes each wrong answer one of the run's.
func (q *inquiry) addTo(r *Report) {
	r.Asks, r.Wrong, r.Findings = q.Asks, r.Wrong+q.Wrong, append(r.Findings, q.findings...)
}
