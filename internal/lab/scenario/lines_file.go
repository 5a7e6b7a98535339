package scenario

import (
	"errors"
	"fmt"
)

// Lines describes how uneven the routers' own lines are. Its rates are by the clock, not by the epoch.
// The zero value gives every router a perfect line.
type Lines struct {
	Loss []LossClass `json:"loss,omitempty"`
	// BlackoutShare is the part of a line's loss that comes as total blackouts.
	BlackoutShare       float64       `json:"blackout_share,omitempty"`
	BlackoutMeanSeconds float64       `json:"blackout_mean_s,omitempty"`
	Queues              []QueueClass  `json:"queues,omitempty"`
	Uplinks             []UplinkClass `json:"uplinks,omitempty"`
	// DropsPerDay is for each uplink; the two rates after it are for each router.
	DropsPerDay          float64 `json:"drops_per_day,omitempty"`
	DropMedianSeconds    float64 `json:"drop_median_s,omitempty"`
	RebootsPerDay        float64 `json:"reboots_per_day,omitempty"`
	AddressChangesPerDay float64 `json:"address_changes_per_day,omitempty"`
	ReplyOnlyShare       float64 `json:"reply_only_share,omitempty"`
	// PortPerPeerShare is a part of the reply-only routers.
	PortPerPeerShare float64 `json:"port_per_peer_share,omitempty"`
	MappingSeconds   float64 `json:"mapping_s,omitempty"`
	WrongClockShare  float64 `json:"wrong_clock_share,omitempty"`
	// OddRouters is how many routers there are of each Oddity.
	OddRouters int `json:"odd_routers,omitempty"`
	// OddKind, if set, is the only Oddity that there is.
	OddKind Oddity `json:"odd_kind,omitempty"`
}

// LossClass is a share of the routers and the loss of their lines. Routers in no class lose nothing.
type LossClass struct {
	Share float64 `json:"share"`
	Loss  float64 `json:"loss"`
}

// QueueClass is a share of the routers, drawn afresh each minute, that hold each packet for up to a time.
type QueueClass struct {
	Share  float64 `json:"share"`
	UpToMs float64 `json:"up_to_ms"`
}

// UplinkClass is a share of the uplinks and the routers behind each. An uplink in no class has one.
type UplinkClass struct {
	Share   float64 `json:"share"`
	Routers int     `json:"routers"`
	LAN
}

const (
	maxClasses    = 100
	maxPerDay     = 86_400
	maxSeconds    = 86_400
	minSeconds    = 0.001
	maxLineLoss   = 0.99
	maxOddRouters = 10_000
	// shareRounding lets shares that were rounded for writing add up to a little over 1.
	shareRounding = 1e-6
)

func (c LossClass) share() float64   { return c.Share }
func (c QueueClass) share() float64  { return c.Share }
func (c UplinkClass) share() float64 { return c.Share }

func (c LossClass) validate() error  { return within("loss", c.Loss, 0, maxLineLoss) }
func (c QueueClass) validate() error { return within("up_to_ms", c.UpToMs, 0, maxDelayMs) }

type class interface {
	share() float64
	validate() error
}

// drawClass is the zero class for the share that the list leaves over.
func drawClass[C class](rng *Stream, classes []C) (drawn C) {
	left := rng.Float()
	for _, c := range classes {
		if left -= c.share(); left < 0 {
			return c
		}
	}
	return drawn
}

func validClasses[C class](name string, classes []C) error {
	if len(classes) > maxClasses {
		return fmt.Errorf("%s has %d classes; the most is %d", name, len(classes), maxClasses)
	}
	var errs []error
	sum := 0.0
	for i, c := range classes {
		sum += c.share()
		if err := errors.Join(within("share", c.share(), 0, 1), c.validate()); err != nil {
			errs = append(errs, fmt.Errorf("%s[%d]: %w", name, i, err))
		}
	}
	if sum > 1+shareRounding {
		errs = append(errs, fmt.Errorf("the shares of %s add up to %.6g; the most is 1", name, sum))
	}
	return errors.Join(errs...)
}

func (l Lines) validate() error {
	// A length is needed only by the key that it goes with.
	length := func(name string, seconds, neededBy float64) error {
		if seconds == 0 && neededBy == 0 {
			return nil
		}
		return within(name, seconds, minSeconds, maxSeconds)
	}
	mapped := l.ReplyOnlyShare
	if l.Masquerades() {
		mapped = 1
	}
	return errors.Join(
		validClasses("lines.loss", l.Loss),
		validClasses("lines.queues", l.Queues),
		validClasses("lines.uplinks", l.Uplinks),
		within("lines.blackout_share", l.BlackoutShare, 0, 1),
		length("lines.blackout_mean_s", l.BlackoutMeanSeconds, l.BlackoutShare),
		within("lines.drops_per_day", l.DropsPerDay, 0, maxPerDay),
		length("lines.drop_median_s", l.DropMedianSeconds, l.DropsPerDay),
		within("lines.reboots_per_day", l.RebootsPerDay, 0, maxPerDay),
		within("lines.address_changes_per_day", l.AddressChangesPerDay, 0, maxPerDay),
		within("lines.reply_only_share", l.ReplyOnlyShare, 0, 1),
		within("lines.port_per_peer_share", l.PortPerPeerShare, 0, 1),
		length("lines.mapping_s", l.MappingSeconds, mapped),
		within("lines.wrong_clock_share", l.WrongClockShare, 0, 1),
		within("lines.odd_kind", int(l.OddKind), 0, int(oddities-1)),
		within("lines.odd_routers", l.OddRouters, 0, maxOddRouters))
}
