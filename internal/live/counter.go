package live

import "time"

// wrap is where the counters of 32-bit kernels and drivers begin again, whether they are printed with a sign or not.
// One of 64 bits takes centuries.
const wrap = 1 << 32

// counter is a reading of one, with the rate that led to it.
type counter struct {
	value, rate float64
	at          time.Duration
	basis       rateBasis
}

type rateBasis uint8

const (
	noRate rateBasis = iota
	measured
	// carried is the rate before a reset. Nothing tells how far the counter got before that, so the rate stands for one more reading.
	carried
)

// next goes on to a later reading. A fall is a wrap only if that would mean at most twice the last rate,
// so a reset that passes for one makes no spike.
func (c counter) next(value float64, at time.Duration) counter {
	seconds, growth := (at - c.at).Seconds(), value-c.value
	wrapped := growth + wrap
	switch {
	case growth >= 0:
		return counter{value, growth / seconds, at, measured}
	case c.basis == noRate:
	case c.value < wrap && wrapped >= 0 && wrapped/seconds <= 2*c.rate:
		return counter{value, wrapped / seconds, at, measured}
	case c.basis == measured:
		return counter{value, c.rate, at, carried}
	}
	return counter{value: value, at: at}
}
