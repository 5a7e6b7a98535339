package wire

// EarlierSlots before a history may hold a fall that a router is still searching after as the history begins.
const EarlierSlots = 6

// Falls holds the share of the mixers' peers that did not answer them, in 255ths:
// for each of the EarlierSlots, for each slot of an epoch's history, and last for the start of its pass.
type Falls [EarlierSlots + HistorySlots + 1]uint8

// code leaves out the zeros.
func (f *Falls) code(c *codec) {
	var present uint32
	for i, share := range f {
		present |= uint32(min(share, 1)) << i
	}
	varint(c, &present)
	for i := range f {
		if present>>i&1 != 0 {
			fixed(c, &f[i], 1)
		}
	}
}
