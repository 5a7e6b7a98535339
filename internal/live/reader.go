// Package live reads the fields that a router's sources file names, from commands, files and its own HTTP ports.
// The values stay in memory, and each lasts only until its source is read again. See journal/live-fields.md.
package live

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/pick"
	"tidepool.example/tidepool/internal/sleep"
)

const (
	// firstRetry follows a failure, and doubles up to the source's period. So one that is read hourly is not missing for an hour after a boot.
	firstRetry = time.Second
	// idlePeriod is how soon a source is read once a revision has added one of its fields.
	idlePeriod = 5 * time.Second
	// unwinding is how long a read that was ended gets to close its file or reap its program.
	unwinding = 500 * time.Millisecond
)

// Reading is a field's value as text, or why it has none.
type Reading struct {
	Text string
	Err  error
}

// Report is one reading of a source.
type Report struct {
	// At is when the reply began, by the Reader's clock.
	At time.Duration
	// Err is set if the source has failed as a whole. Otherwise Readings has one for each of its fields.
	Err      error
	Readings []Reading
}

// Failed reports whether the value is missing for a cause that needs mending.
func (r Reading) Failed() bool { return r.Err != nil && !isLull(r.Err) }

// Reading is that of the source's j-th field.
func (r Report) Reading(j int) Reading {
	if r.Err != nil {
		return Reading{Err: r.Err}
	}
	return r.Readings[j]
}

// Reader reads one source, for one goroutine.
type Reader struct {
	source    mesh.Source
	now       func() time.Duration
	selectors []pick.Selector
	terms     [][]term // by field
	// stuck is a read that has outlasted its time. No other begins until it has ended, so a hung disk costs one thread.
	stuck chan reply
}

type reply struct {
	found []pick.Found
	at    time.Duration
	err   error
}

// NewReader takes a clock that is never set.
func NewReader(s mesh.Source, now func() time.Duration) *Reader {
	r := &Reader{source: s, now: now, terms: make([][]term, len(s.Fields))}
	for i, f := range s.Fields {
		for _, selector := range append([]pick.Selector{f.Value}, f.Over...) {
			r.selectors = append(r.selectors, selector)
			r.terms[i] = append(r.terms[i], term{Selector: selector})
		}
	}
	return r
}

// Run reads the source once a period until ctx ends, but only while it is wanted.
func (r *Reader) Run(ctx context.Context, wanted func() bool, report func(Report)) {
	retry := firstRetry
	for wait := time.Duration(0); sleep.For(ctx, wait); {
		if !wanted() {
			r.forgetCounters()
			wait = min(idlePeriod, r.source.Every)
			continue
		}
		began := r.now()
		read := r.Read(ctx)
		if ctx.Err() != nil {
			return
		}
		report(read)
		period := r.source.Every
		if read.Err == nil {
			retry = firstRetry
		} else {
			period, retry = min(retry, period), min(2*retry, period)
		}
		took := r.now() - began
		wait = max(period-took, min(took, period)) // a slow source rests in between
	}
}

// Read reads the source once. It returns soon after the source's timeout, whatever that does.
func (r *Reader) Read(ctx context.Context) Report {
	got := r.await(ctx)
	if got.err != nil {
		r.forgetCounters() // they may wrap or be reset unseen
		return Report{At: r.now(), Err: got.err}
	}
	report := Report{At: got.at}
	for i, f := range r.source.Fields {
		text, err := derive(f, r.terms[i], got.found, got.at)
		report.Readings = append(report.Readings, Reading{text, err})
		got.found = got.found[len(r.terms[i]):]
	}
	return report
}

func (r *Reader) forgetCounters() {
	for _, terms := range r.terms {
		for i := range terms {
			terms[i].counters = nil
		}
	}
}

func (r *Reader) await(ctx context.Context) reply {
	if r.stuck != nil && len(r.stuck) == 0 {
		return reply{err: errors.New("an earlier read of it still hangs")}
	}
	ctx, cancel := context.WithTimeout(ctx, r.source.Timeout)
	defer cancel()
	done := make(chan reply, 1)
	go func() { done <- r.request(ctx) }()
	r.stuck = nil
	select {
	case got := <-done:
		if got.err == nil || ctx.Err() == nil {
			return got
		}
	case <-ctx.Done():
		select {
		case <-done:
		case <-time.After(unwinding):
			r.stuck = done
		}
	}
	return reply{err: fmt.Errorf("it gave no whole reply within its timeout of %v", r.source.Timeout)}
}

func (r *Reader) request(ctx context.Context) (got reply) {
	got.err = fetch(ctx, r.source, func(body io.Reader) (err error) {
		paced := &pacedReader{ctx: ctx, body: body, now: r.now}
		got.found, err = pick.All(paced, r.selectors)
		got.at = paced.began
		return err
	})
	return got
}

// The node shares one processor with the parser, and the runtime would let that run for tens of milliseconds before a packet is read.
// So the parser gets a reply in pieces, and after each slice of work rests as long.
const (
	pieceBytes = 4 << 10
	slice      = time.Millisecond
)

type pacedReader struct {
	ctx  context.Context
	body io.Reader
	now  func() time.Duration
	// began and handed are when the first piece and the last were handed over.
	began, handed time.Duration
	worked        time.Duration
}

func (p *pacedReader) Read(buffer []byte) (int, error) {
	if p.began != 0 {
		p.worked += p.now() - p.handed
	}
	if p.worked >= slice {
		const longestRest = 20 * slice // any more was no work, but a pause of the process
		if !sleep.For(p.ctx, min(p.worked, longestRest)) {
			return 0, p.ctx.Err()
		}
		p.worked = 0
	}
	n, err := p.body.Read(buffer[:min(len(buffer), pieceBytes)])
	if p.handed = p.now(); p.began == 0 {
		p.began = p.handed
	}
	return n, err
}
