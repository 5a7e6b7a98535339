package meshtime

import "time"

// Vouched reports whether most of the voters, the node among them, have wall clocks that show mesh time to within an epoch.
func (c *Clock) Vouched(v View) bool {
	agreeing := 0
	for _, s := range append([]Sample{{Wall: v.Wall, HasWall: v.HasWall}}, c.samples...) {
		if s.HasWall && time.Duration(s.Wall-c.offset).Abs() <= v.Schedule.Part(1) {
			agreeing++
		}
	}
	return 2*agreeing > len(c.samples)+1
}

// BorneOut reports whether two wall clocks have shown mesh time since it last leapt.
func (c *Clock) BorneOut() bool { return c.mostClocks >= 2 }

// Unbacked reports whether no more than a pair have.
func (c *Clock) Unbacked() bool { return c.mostClocks <= 2 }
