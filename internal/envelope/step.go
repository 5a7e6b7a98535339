package envelope

import (
	"fmt"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

// OtherStepError rejects a datagram of a member whose ids mean other epochs. It has been authenticated.
type OtherStepError struct{ Step time.Duration }

func (e OtherStepError) Error() string { return fmt.Sprintf("sealed for a step of %v", e.Step) }

// stepSearch keeps the cost of junk down: it is tried under the step that was last found, and under all of them once in a tick.
type stepSearch struct {
	found      byte // steps in an epoch, or 0
	searchedIn tick
}

// whyUnreadable tells another step from another key, for a long datagram that has not opened.
func (b *Box) whyUnreadable(now tick, datagram []byte) error {
	if b.format != SeatsFormat {
		return ErrWrongKey
	}
	s, own := &b.stepSearch, b.steps[0]
	defer func() { b.steps[0] = own }()
	opensUnder := func(steps byte) bool {
		b.steps[0] = steps
		_, err := b.open(b.payload[:0], now, datagram)
		return err == nil
	}
	opened := s.found != 0 && opensUnder(s.found)
	if !opened && s.searchedIn != now {
		s.searchedIn = now
		for steps := byte(2); steps <= mesh.MaxSteps && !opened; steps++ {
			if opened = opensUnder(steps); opened {
				s.found = steps
			}
		}
	}
	if !opened {
		return ErrWrongKey
	}
	return OtherStepError{b.epoch / time.Duration(s.found)}
}
