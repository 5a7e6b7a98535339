package seal

import (
	"math"

	"tidepool.example/tidepool/internal/protocol/wire"
	"tidepool.example/tidepool/internal/rider"
)

// The riders' classes are summed like the others, but no grade looks at them: they never call for a further attempt.

// WithRider adds the residual of a candidate's rider at some place, with its token as for Held.
func (t Term) WithRider(place int, residual rider.Bound, token float64) Term {
	t[wire.Classes+place] = max(residual.Gap-Allowance*token, 0)
	if residual.Missed {
		t[wire.ClassMissed] = math.Inf(1)
	}
	if residual.Beaten {
		t[wire.ClassBeaten] = math.Inf(1)
	}
	return t
}

// Split parts a term into that of the standing questions and that of the riders.
func (t Term) Split() (standing, riders Term) {
	copy(standing[:wire.Classes], t[:])
	copy(riders[wire.Classes:], t[wire.Classes:])
	return standing, riders
}

// Findings puts the sketch's bound on a candidate's riders. It must be Finite.
func (s *Seal) Findings(c *wire.Candidate, claims []*rider.Claim) *wire.Findings {
	var unheld rider.Items
	for _, claim := range claims {
		unheld = unheld.With(claim.Unheld(s.Held))
	}
	f := &wire.Findings{Side: c.Result.Side, Candidate: c.Riders, Unheld: string(unheld)}
	for i := range f.Bound {
		f.Bound[i] = s.classBound(wire.Classes+i, 0)
	}
	return f
}

// FindingsOf reads those that have a bound.
func FindingsOf(m *wire.Findings) (findings []rider.Finding) {
	raised := func(class int) bool { return m.Bound[class-wire.Classes] == wire.Unbounded }
	for i, claim := range new(rider.Layouts).Claims(m.Candidate) {
		if !raised(wire.Classes + i) {
			bound := rider.Bound{Gap: float64(m.Bound[i]) / boundUnits, Missed: raised(wire.ClassMissed), Beaten: raised(wire.ClassBeaten)}
			findings = append(findings, claim.Finding(bound, rider.Items(m.Unheld)))
		}
	}
	return findings
}
