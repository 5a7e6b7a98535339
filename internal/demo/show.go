package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

const (
	// launchBatch nodes are started at a time, and must have joined before the next are.
	launchBatch = 250
	joinTimeout = time.Minute
)

// show is what the user sees. One goroutine owns it.
type show struct {
	Options
	*localMesh
	out io.Writer
	// pending holds the user's changes, each until a moment midway between two epochs' ends.
	pending []func() error
	// owed is the part of a node that churn has yet to replace.
	owed float64
	// blurred is the last moment at which the demo could not tell whom an epoch covers: a cut began
	// or healed, a node was changed from outside, or the machine was too busy for a change to be on time.
	blurred    time.Time
	whyBlurred string
	// paused is when a node last said that it had been kept waiting.
	paused time.Time
	// lastTable sums up the last table printed, so that an epoch like it takes one line.
	lastTable      string
	reported       int // checked epochs
	estimatesShown bool
	// missed reports the first answer that missed the truth.
	missed error
}

// run changes the mesh only midway between the ends of two epochs that it shows, so that it is never in doubt whom those cover.
func (s *show) run(ctx context.Context) error {
	if err := s.startAll(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var polls sync.WaitGroup
	defer polls.Wait()
	defer cancel()
	date := s.schedule.DateAt(time.Now().Add(s.Epoch+s.Epoch/30)) + 1
	s.explain(time.Until(s.schedule.TimeOf(date)) + s.Epoch/8)
	commands, polled := linesOf(ctx, s.Commands), make(chan *poll)
	for shown := 0; s.Answers == 0 || shown < s.Answers; {
		next := s.schedule.FirstFrom(date)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case line := <-commands:
			s.obey(line)
		case <-time.After(time.Until(s.schedule.End(next).Add(-s.Epoch / 4))):
			p, err := s.prepare(next)
			if err != nil {
				return err
			}
			polls.Go(func() { p.take(ctx, polled) })
			date++
		case p := <-polled:
			if err := s.report(ctx, p); err != nil {
				return err
			}
			shown++
		}
	}
	return nil
}

func (s *show) startAll(ctx context.Context) error {
	fmt.Fprintf(s.out, "Starting %d nodes, each a process of its own, with an epoch of %v.\n", s.Nodes, s.Epoch)
	if s.Engine == mesh.Seats {
		fmt.Fprintf(s.out, "They run the seats engine, a preview with known wrong answers. An epoch ends every %v.\n", s.schedule.Step)
	}
	for joined := 0; joined < s.Nodes; {
		for range min(launchBatch, s.Nodes-joined) {
			if err := s.start(len(s.running)); err != nil {
				return err
			}
		}
		if err := s.awaitJoining(ctx, s.running[joined:]); err != nil {
			return err
		}
		joined = len(s.running)
		fmt.Fprintf(s.out, "  %d of %d have joined\n", joined, s.Nodes)
	}
	return nil
}

func (s *show) awaitJoining(ctx context.Context, members []member) error {
	waiting := slices.Clone(members)
	for giveUp := time.Now().Add(joinTimeout); len(waiting) > 0; {
		if time.Now().After(giveUp) {
			return fmt.Errorf("%d nodes have not joined after %v; try fewer with --nodes", len(waiting), joinTimeout)
		}
		survey(ctx, slices.Clone(waiting), "/v1/status", time.Now().Add(time.Second), func(m member, body []byte) bool {
			var status tidepool.Status
			if json.Unmarshal(body, &status) != nil || !status.Joined {
				return false
			}
			waiting = slices.DeleteFunc(waiting, func(other member) bool { return other.Process == m.Process })
			return true
		})
		if failures := s.dropEnded(); len(failures) > 0 {
			return failures[0]
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (s *show) explain(wait time.Duration) {
	first := s.running[0].Node
	fmt.Fprintf(s.out, "\nEvery node has a page:\n")
	s.listPages(DefaultNodes)
	fmt.Fprintf(s.out, "\nFrom another terminal, ask any of them, or join a node of your own:\n")
	fmt.Fprintf(s.out, "  %s stats --http %s\n", s.Program, first.HTTP)
	fmt.Fprintf(s.out, "  %s node --mesh %s --data %s --join %s\n\n", s.Program, s.meshPath, filepath.Join(s.dir, "guest"), first.HTTP)
	s.help()
	fmt.Fprintf(s.out, "\nThe first answer is due in about %v. Ctrl-C stops everything.\n", wait.Round(time.Second))
}

// prepare makes the changes that are due before an epoch's end, and notes whom the epoch then covers.
func (s *show) prepare(epoch protocol.EpochID) (*poll, error) {
	if err := s.noticeEnded(); err != nil {
		return nil, err
	}
	p := &poll{epoch: epoch, start: s.schedule.Start(epoch), end: s.schedule.End(epoch), wantTurns: !s.estimatesShown}
	// One change at a time: a node that started in the same instant as a cut or a kill could lose all of its contacts.
	var err error
	switch {
	case len(s.pending) > 0:
		err = s.pending[0]()
		s.pending = s.pending[1:]
	case !s.isCut(): // a newcomer could not be told which side to find
		s.owed += s.Churn * float64(s.Nodes) / 2
		p.replaced = int(s.owed)
		s.owed -= float64(p.replaced)
		err = s.replace(p.replaced)
	}
	if late := time.Until(p.end) < s.Epoch/30; late {
		s.blur(0, "the machine is too busy; try fewer --nodes or a longer --epoch")
	}
	p.members = slices.Clone(s.running)
	return p, err
}

// blur leaves unchecked every epoch that starts before a while from now.
func (s *show) blur(while time.Duration, why string) {
	if until := time.Now().Add(while); until.After(s.blurred) {
		s.blurred, s.whyBlurred = until, why
	}
}

func (s *show) isCut() bool {
	return slices.ContainsFunc(s.running, func(m member) bool { return m.away })
}

func (s *show) noticeEnded() error {
	for _, how := range s.dropEnded() {
		s.blur(0, "a node was changed from outside")
		fmt.Fprintf(s.out, "\nOutside the demo, %v\n", how)
	}
	if len(s.running) == 0 {
		return errors.New("no node is left")
	}
	return nil
}

// noticeMeddling finds nodes that the user has frozen or given another record.
func (s *show) noticeMeddling(ctx context.Context) {
	records := map[int]mesh.Record{}
	survey(ctx, s.running, "/v1/record", time.Now().Add(s.Epoch/8), func(m member, body []byte) bool {
		record, err := s.questions.ParseRecord(body, time.Time{})
		if err == nil {
			records[m.number] = record
		}
		return true
	})
	for i, m := range s.running {
		record, replied := records[m.number]
		if !replied {
			s.blur(s.Epoch, "some nodes are frozen, or the machine is too busy for this many")
		} else if !maps.Equal(maps.Collect(record.All()), maps.Collect(m.record.All())) {
			s.running[i].record = record
			s.blur(0, "a node was changed from outside")
			fmt.Fprintf(s.out, "\nOutside the demo, node %d got a new record.\n", m.number)
		}
	}
}

// noticePauses finds nodes that have stood still briefly in the last epoch length, and so may be counted or not.
func (s *show) noticePauses(ctx context.Context) {
	survey(ctx, s.running, "/v1/status", time.Now().Add(s.Epoch/8), func(_ member, body []byte) bool {
		var status tidepool.Status
		if json.Unmarshal(body, &status) == nil && slices.ContainsFunc(status.Problems, func(p tidepool.Problem) bool { return p.Kind == "overloaded" }) {
			s.paused = time.Now()
		}
		return true
	})
}
