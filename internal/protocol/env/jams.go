package env

import "time"

// A pass goes as fast as the idle round trip allows. Where many mixers share a machine, that fills its queue, and the
// retries keep it full. The queue is gone before the next pass, so only the memory of lost turns can slow that one.

// One turn may be lost to a hiccup. After jammedTurns running, a router eases its pace for easedEpochs.
const jammedTurns, easedEpochs = 2, 60

type jams struct {
	jammed     uint8
	easedUntil time.Duration
}

// NoteJam counts a turn at mixing that has met queues.
func (e *Env) NoteJam() { e.jammed = min(e.jammed+1, jammedTurns) }

// EndJams is for a turn that has given an answer.
func (e *Env) EndJams() { e.jammed = 0 }

// BeginTurn returns the least round trip for a mixer to go by: that of the longest hop after lost turns, and otherwise 0.
func (e *Env) BeginTurn() time.Duration {
	if e.jammed == jammedTurns {
		e.jammed, e.easedUntil = 0, e.Now+easedEpochs*e.Schedule.Part(1)
	}
	if e.easedUntil == 0 || e.Now >= e.easedUntil {
		return 0
	}
	return e.Schedule.Part(longestHop) * 2 / 3
}
