package api

import (
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
)

func (s *Server) getStats(r *http.Request, _ []byte) (reply, error) {
	header := map[string]string{}
	if r.URL.Query().Has("after") {
		if wentBack, err := s.await(r); err != nil {
			return reply{}, err
		} else if wentBack {
			header[tidepool.WentBackHeader] = "true"
		}
	}
	served, err := s.requested(r)
	if err != nil {
		return reply{}, err
	}
	out := served.reply
	out.header, header[tidepool.AgeHeader] = header, strconv.FormatFloat(s.age(served.answer).Seconds(), 'f', 3, 64)
	return out, nil
}

func (s *Server) age(a *tidepool.Answer) time.Duration { return s.cfg.Node.MeshTime().Sub(a.Epoch.End) }

// requested returns the answer for the epoch that r names, or else the newest.
func (s *Server) requested(r *http.Request) (*rendered, error) {
	query := r.URL.Query()
	if !query.Has("epoch") {
		return s.latest()
	}
	id, err := epochIn(query, "epoch")
	if err != nil {
		return nil, err
	}
	result, refusal, known := s.cfg.Node.ResultFor(protocol.EpochID(id))
	if !known {
		return nil, fail(http.StatusNotFound, "this node has no result for epoch %d", id)
	}
	refusal.Epoch = protocol.EpochID(id)
	return s.render(result, refusal)
}

func epochIn(query url.Values, name string) (int64, error) {
	id, err := strconv.ParseInt(query.Get(name), 10, 64)
	if err != nil {
		return 0, fail(http.StatusBadRequest, "%s must be an epoch's id, which is a whole number, not %q", name, query.Get(name))
	}
	return id, nil
}

// latest returns the newest unexpired answer, or a *Refusal.
func (s *Server) latest() (*rendered, error) {
	served, err := s.render(s.cfg.Node.Latest())
	if refusal, ok := errors.AsType[*tidepool.Refusal](err); ok {
		refusal.FirstAnswerInSeconds = s.cfg.Node.Status().FirstAnswerInSeconds
	}
	return served, err
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

func (s *Server) render(result *protocol.Result, refusal protocol.Refusal) (*rendered, error) {
	if result == nil {
		return nil, s.refusal(refusal)
	}
	served, err := s.answers.get(result)
	if err == nil && !served.answer.Count.Served {
		return nil, s.refusal(protocol.Refusal{Epoch: result.Epoch, Reason: protocol.ReasonDoubt, RetryIn: s.cfg.Schedule.Step})
	}
	return served, err
}

func (s *Server) refusal(r protocol.Refusal) *tidepool.Refusal {
	return &tidepool.Refusal{
		Status:         tidepool.StatusNotConverged,
		Epoch:          EpochOf(r.Epoch, s.cfg.Schedule),
		Reason:         r.Reason.String(),
		RetryInSeconds: r.RetryIn.Round(time.Millisecond).Seconds(),
	}
}

// rendered is one result worked out and encoded. It is immutable.
type rendered struct {
	result *protocol.Result
	answer *tidepool.Answer
	reply  reply
}

// answerCache keeps the two results asked for most recently: the newest, and
// one more so that a client reading older epochs does not push it out.
type answerCache struct {
	schedule protocol.Schedule
	node     Node

	mu     sync.Mutex
	recent [2]*rendered // most recent first
	// linkage is oldest first. It has the epochs of the one-off answers that the node keeps, and the last that were asked for.
	linkage []linkage
}

// KeptResults is how many recent epochs GET /v1/stats?epoch= covers: those that ended in the last 16 lengths of one.
// Each takes under 1 KB for the reference mesh.
func KeptResults(schedule protocol.Schedule) int { return 16 * schedule.Steps() }

type linkage struct {
	epoch    protocol.EpochID
	unlinked bool
}

// wasUnlinked reports whether the router had no link when an epoch was first asked for.
// A mesh of one is labeled whole, and only the router knows whether others are about to be counted.
func (c *answerCache) wasUnlinked(epoch protocol.EpochID) bool {
	if i := slices.IndexFunc(c.linkage, func(l linkage) bool { return l.epoch == epoch }); i >= 0 {
		return c.linkage[i].unlinked
	}
	keptLinkage := 2 * KeptResults(c.schedule) // it outlasts the results, so that an answer reads the same each time
	now, runs, old := linkage{epoch, len(c.node.Status().Links) == 0}, c.node.Asks(), max(len(c.linkage)+1-keptLinkage, 0)
	answered := slices.DeleteFunc(slices.Clone(c.linkage[:old]), func(l linkage) bool {
		return !slices.ContainsFunc(runs, func(r protocol.Run) bool { return r.Answer != nil && r.Answer.Epoch == l.epoch })
	})
	c.linkage = slices.Concat(answered, c.linkage[old:], []linkage{now})
	return now.unlinked
}

// markAlone completes the scope of any kind of answer. The caller holds mu.
func (c *answerCache) markAlone(h *tidepool.Heading, count tidepool.Number) {
	if count.AtMostOne() && c.wasUnlinked(protocol.EpochID(h.Epoch.ID)) {
		h.Scope.Alone = true
	}
}

func (c *answerCache) get(result *protocol.Result) (*rendered, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, entry := range c.recent {
		if entry != nil && entry.result == result {
			c.recent[0], c.recent[i] = entry, c.recent[0]
			return entry, nil
		}
	}
	answer := AnswerOf(result, c.schedule)
	c.markAlone(&answer.Heading, answer.Count)
	out, err := jsonReply(http.StatusOK, answer)
	if err != nil {
		return nil, err
	}
	entry := &rendered{result: result, answer: answer, reply: out}
	c.recent = [2]*rendered{entry, c.recent[0]}
	return entry, nil
}
