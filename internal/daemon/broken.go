package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
)

// ErrBroken ends a Run after a panic. The node has stopped as in a crash, with no goodbye and no last writes, and another Daemon can take its place.
var ErrBroken = errors.New("a fault in the program has stopped the node")

// breaker is the lock on what a panic may leave half changed. After one it is never granted again: all who want it panic too.
type breaker struct {
	held   chan struct{}
	log    *slog.Logger
	broken context.Context
	trip   context.CancelCauseFunc
}

func newBreaker(log *slog.Logger) *breaker {
	b := &breaker{held: make(chan struct{}, 1), log: log}
	b.broken, b.trip = context.WithCancelCause(context.Background())
	return b
}

func (b *breaker) Lock() {
	select {
	case b.held <- struct{}{}:
	case <-b.broken.Done():
	}
	if b.broken.Err() != nil {
		panic(ErrBroken)
	}
}

// Unlock notices a panic if it is deferred.
func (b *breaker) Unlock() {
	b.passOn(recover())
	<-b.held
}

// watch is deferred by a holder of the lock that has not deferred Unlock.
func (b *breaker) watch() { b.passOn(recover()) }

func (b *breaker) passOn(cause any) {
	if cause != nil {
		b.note(cause)
		panic(ErrBroken)
	}
}

// contain runs a task whose panic ends the node, but not the program.
func (b *breaker) contain(task func()) {
	defer func() { b.note(recover()) }()
	task()
}

// note takes what recover has returned.
func (b *breaker) note(cause any) {
	if cause != nil && b.broken.Err() == nil {
		b.log.Error("a fault in the program; please report it", "cause", cause, "stack", string(debug.Stack()))
		b.trip(fmt.Errorf("%w: %v", ErrBroken, cause))
	}
}

// cause is nil unless there has been a panic.
func (b *breaker) cause() error { return context.Cause(b.broken) }
