package mesh

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// Engine names the protocol that a mesh's routers run.
type Engine string

// The engines. A mesh file names only the second.
const (
	Mixers Engine = ""
	Seats  Engine = "seats"
)

// Limits of the step.
const (
	// MaxSteps bounds the results that a router keeps, and its passes under way.
	MaxSteps = 64
	// MinStep is a few round trips on a LAN.
	MinStep = 100 * time.Millisecond
)

// ParseEngine reads an engine's name.
func ParseEngine(name string) (Engine, error) {
	if engine := Engine(strings.ToLower(strings.TrimSpace(name))); engine == Mixers || engine == Seats {
		return engine, nil
	}
	return Mixers, fmt.Errorf("must be %q, for the preview, or be left out", Seats)
}

// DefaultStep is the step of a mesh file that names none. Routers with different steps do not talk, so a change here splits such meshes.
func (e Engine) DefaultStep(epoch time.Duration) time.Duration {
	// A pass takes about shortest on real lines, and at the default epoch that many steps fit the budget of traffic.
	const mostSteps, shortest = 12, 3 * time.Second
	for steps := min(mostSteps, epoch/shortest); e == Seats && steps > 2; steps-- {
		if epoch%steps == 0 {
			return epoch / steps
		}
	}
	return epoch / 2
}

// CheckStep says why the engine cannot end an epoch of some length every step, or returns nil.
func (e Engine) CheckStep(epoch, step time.Duration) error {
	switch {
	case step == epoch/2:
		return nil
	case e != Seats:
		return fmt.Errorf("must be half of the epoch, %s, unless the engine is %q", formatDuration(epoch/2), Seats)
	case step < MinStep:
		return errors.New("must be at least " + MinStep.String())
	case step > epoch/2 || epoch%step != 0 || epoch/step > MaxSteps:
		return fmt.Errorf("must go into the epoch of %s a whole number of times, from 2 to %d, as %s does",
			formatDuration(epoch), MaxSteps, formatDuration(e.DefaultStep(epoch)))
	}
	return nil
}
