package scope

import "time"

// A side dates its past by a calendar of its own, in ids. That is mesh time, until mesh time goes back, as when all
// routers boot with unset clocks. The calendar then runs on, ahead of it. So dates keep their order whatever the clocks do.

// neverOff is longer than any mesh lies without power. A gap so long is a clock that has been set.
const neverOff = 10 * 365 * 24

// Date is that of the memory's answer.
func (m Memory) Date() int64 { return m.Epoch + m.Ahead }

// DateOf is the date of a later epoch. While the calendar is ahead, a long gap may be a leap, so it counts as a short one.
func (m Memory) DateOf(epoch int64) int64 {
	gap := epoch - m.Epoch
	if gap <= 0 || gap > mostRefused {
		gap = mostRefused + 1
	}
	return max(epoch, m.Date()+gap)
}

// longAgo is a year at the default epoch.
const longAgo = 1 << 20

// epochBy is the epoch by which a later pass judges the memory's age. If that was by clocks that had not been set, the calendar stands in.
func (m Memory) epochBy(epoch int64) int64 {
	if epoch-m.Epoch > longAgo {
		return m.Date()
	}
	return m.Epoch
}

// Redated is a memory from before a leap of mesh time, by which it came in some epoch. It is as recent as its calendar allows, and the leap stays a gap.
func (m Memory) Redated(came int64) Memory {
	ids := min(m.Ahead, max(came-mostRefused-m.Epoch, 0))
	m.Epoch, m.Ahead = m.Epoch+ids, m.Ahead-ids
	if ids != 0 && m.Gap != (Gap{}) {
		m.Gap.Timed = came
	}
	return m
}

// aged is the memory as a census finds it. Nothing fades or runs out by a clock's being set.
func (m Memory) aged(c Census, length time.Duration) Memory {
	if m.Ahead != 0 && m.Gap != (Gap{}) && c.Epoch > m.Date()+mostRefused+1 {
		m.Gap.Timed = c.Epoch
	}
	m.Epoch, m.Ahead = m.Date(), 0
	leap := c.Epoch - m.Epoch - mostRefused
	if m.Epoch == 0 || leap <= 0 || !c.Leapt && hoursBetween(m.Epoch, c.Epoch, length) < neverOff {
		return m
	}
	move := func(date *int64) {
		if *date != 0 {
			*date += leap
		}
	}
	b := m.books()
	for i := range b.Sizes {
		move(&b.Sizes[i].Epoch)
	}
	m.Most, m.Books = b.closed(c.Epoch, length)
	for i := range m.Falls {
		move(&m.Falls[i].Epoch)
	}
	move(&m.Since)
	return m
}
