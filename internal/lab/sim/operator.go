package sim

import (
	"fmt"
	"math"
	"sync"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// operable is a Process that takes an operator's commands.
type operable interface {
	Revise(now, notice time.Duration)
	AcceptLosses(now time.Duration)
	Ask(now time.Duration, text string)
}

func (h *Host) operate(step scenario.Step) {
	process, ok := h.process.(operable)
	if !ok || h.pause != nil {
		return
	}
	if step.Do == scenario.Revise {
		process.Revise(h.monotonic(), h.shard.plan.Time(step.Value))
	} else {
		h.shard.history.AcceptLosses(int(h.index), h.shard.now)
		process.AcceptLosses(h.monotonic())
	}
	h.rearm()
}

// Revise submits the next revision, unless the node refuses it.
func (m *member) Revise(now, notice time.Duration) {
	s := &m.shipped.signer
	r, err := s.file.Sign(s.key, m.node.Status(now).Newest.Number+1, int64(protocol.EndedBy(m.TrueTime().Add(notice), s.file.Epoch))+1, s.questions)
	if err == nil {
		err = m.node.Revise(now, r)
	}
	if err != nil && m.shard.trace != nil {
		m.tracef("refuses a revision: %v", err)
	}
}

func (m *member) AcceptLosses(now time.Duration) { m.node.AcceptLosses(now, m.node.WordFor(now)) }

// ballastPrefix begins the names of the fields that only make records wide. The checker is not shown them.
const ballastPrefix = "ballast"

// signer makes a run's revisions. Each asks what the mesh file does, and for the ballast.
type signer struct {
	file      *mesh.File
	key       mesh.SigningKey
	questions *mesh.Questions
	ballast   []string
	// verified spares all routers but the first the reading of a document.
	verified sync.Map
}

// signingKey is the same in every run. A question's id follows from its signature, and decides draws.
const signingKey = "tidepool-signing-key:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="

func (s *signer) init(file *mesh.File, ballast int) (err error) {
	if s.key, err = mesh.ParseSigningKey([]byte(signingKey)); err != nil {
		return err
	}
	s.file = file
	file.Signers = append(file.Signers, s.key.Signer())
	text := []byte(file.Revision.Questions.Text())
	for i := range ballast {
		s.ballast = append(s.ballast, fmt.Sprint(ballastPrefix, i))
		text = fmt.Appendf(text, "\n[fields.%s]\ntype = 'number'\nmin = 0\n", s.ballast[i])
	}
	s.questions, err = mesh.ParseQuestions(text)
	return err
}

func (s *signer) verify(document []byte) (*mesh.Revision, error) {
	return verifyOnce(s, document, s.file.Verify)
}

func (s *signer) verifyAsk(document []byte) (*mesh.Ask, error) {
	return verifyOnce(s, document, s.file.VerifyAsk)
}

func verifyOnce[T any](s *signer, document []byte, verify func([]byte) (T, error)) (T, error) {
	known, _ := s.verified.Load(string(document))
	if r, ok := known.(T); ok {
		return r, nil
	}
	r, err := verify(document)
	if err == nil {
		s.verified.Store(string(document), r)
	}
	return r, err
}

// fill gives the ballast values of full precision, which differ from router to router.
func (s *signer) fill(values map[string]mesh.Value, node int32) {
	for i, name := range s.ballast {
		values[name] = mesh.Number(50 + 40*math.Sin(float64(node)+float64(i)))
	}
}
