package wire

import "tidepool.example/tidepool/internal/protocol/codec"

// EarlierSlots before a history may hold a fall that a router is still searching after as the history begins.
const EarlierSlots = 6

// Falls holds the share of the mixers' peers that did not answer them, in 255ths:
// for each of the EarlierSlots, for each slot of an epoch's history, and last for the start of its pass.
type Falls [EarlierSlots + HistorySlots + 1]uint8

// Code leaves out the zeros.
func (f *Falls) Code(c *codec.Codec) {
	if !c.Flag(*f != Falls{}) {
		return
	}
	for i, share := range f {
		if c.Flag(share != 0) {
			c.Bytes(f[i : i+1])
		}
	}
}
