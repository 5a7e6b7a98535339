package submit

import "tidepool.example/tidepool/internal/engine/wire"

// holdings is the batches that one keeper holds, by origin.
type holdings [wire.MaxKeepers]wire.Numbers

func (h *holdings) has(origin, number int) bool {
	bits := h[origin].Bits
	return number/8 < len(bits) && bits[number/8]>>(number%8)&1 != 0
}

func (h *holdings) add(origin, number int) {
	h.grow(origin, number/8+1)
	h[origin].Bits[number/8] |= 1 << (number % 8)
}

func (h *holdings) grow(origin, length int) {
	h[origin].Bits = append(h[origin].Bits, make([]byte, max(length-len(h[origin].Bits), 0))...)
}

// merge adds what a Sync says.
func (h *holdings) merge(told []wire.Numbers) {
	for origin, numbers := range told {
		h.grow(origin, len(numbers.Bits))
		for i, bits := range numbers.Bits {
			h[origin].Bits[i] |= bits
		}
	}
}

// includes reports whether h has all that other has.
func (h *holdings) includes(other *holdings) bool {
	for origin := range other {
		for i, bits := range other[origin].Bits {
			if bits != 0 && (i >= len(h[origin].Bits) || bits&^h[origin].Bits[i] != 0) {
				return false
			}
		}
	}
	return true
}
