// Package codec turns structs into few bytes and back. A struct's declaration is its layout, for both directions.
//
// Fields go in order. Booleans, and numbers that are no whole bytes, share flag bytes, each of which stands where its first bit was needed.
// An encoding is taken to go on with zeros for ever, so trailing zeros are not sent, and a reader ignores what it does not get to.
// The `wire` tag of a field may say:
//
//	"-"        it is not sent
//	bits=N     only the low N bits of the number
//	varint     as many bytes as the number needs
//	date       as its difference from the first date in the encoding; count does the same among counts
//	max=N      the list has at most N items. Every list must say so, except one of bytes
//	opt        a flag, and the value only if it is not zero
//	gate       opt, and if it is zero so are the struct's further fields, up to the added ones
//	if=F       only if the earlier boolean F is set; unless=F is the opposite
//	without=F  the struct's field F is not sent
//	added      a later release has added this field, and those after it
//
// Every struct can grow. It ends with one flag, and if that is set, with its added fields behind their length.
// So a reader skips those that it does not know, and takes for zero those that the writer did not.
package codec

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"sync"
)

// Coder is a value with a layout that tags cannot state. Code serves both directions, and must change nothing unless c is Reading.
type Coder interface{ Code(c *Codec) }

// Validator is a struct that not all values of its fields make sense for. One that is not Valid is not read.
type Validator interface{ Valid() bool }

// Codec reads or writes one encoding.
type Codec struct {
	buf []byte
	state
}

type state struct {
	// Memo is for a Coder to leave a number to those after it.
	Memo uint64

	reading, bad bool
	// plain is set if added fields are left out.
	plain bool
	// The open flag byte has spare bits left. A writer has it at flagsAt, and a reader has those bits in flags.
	flags, spare uint8
	flagsAt      int
	// kept bytes are sent even if they end in zeros, so that what is read of them can alias the input.
	kept                  int
	firstDate, firstCount int64
}

// A writer keeps its buffer for the next encoding, so that dst grows only once.
var (
	writers = sync.Pool{New: func() any { return new(Codec) }}
	readers = sync.Pool{New: func() any { return new(Codec) }}
)

// Append appends the encoding of what pointer points to.
func Append(dst []byte, pointer any) []byte {
	c := write(pointer, state{})
	dst = append(dst, c.trimmed()...)
	writers.Put(c)
	return dst
}

// Checksum is the CRC-32 of that encoding without any added field, so all releases agree on it.
func Checksum(pointer any) uint32 {
	c := write(pointer, state{plain: true})
	sum := crc32.ChecksumIEEE(c.trimmed())
	writers.Put(c)
	return sum
}

func write(pointer any, s state) *Codec {
	c, _ := writers.Get().(*Codec)
	c.buf, c.state = c.buf[:0], s
	c.Value(pointer)
	return c
}

// Parse reads an encoding into the zero value that pointer points to, and reports whether it is well formed. Byte slices alias src.
func Parse(src []byte, pointer any) bool {
	c, _ := readers.Get().(*Codec)
	c.buf, c.state = src, state{reading: true}
	c.Value(pointer)
	ok := !c.bad
	c.buf = nil
	readers.Put(c)
	return ok
}

func (c *Codec) trimmed() []byte {
	end := len(c.buf)
	for end > c.kept && c.buf[end-1] == 0 {
		end--
	}
	return c.buf[:end]
}

// Reading tells the direction.
func (c *Codec) Reading() bool { return c.reading }

// Value carries what pointer points to.
func (c *Codec) Value(pointer any) { layoutOf(pointer)(c, wordsOf(&pointer).pointer) }

// Flag writes a boolean and returns it, or returns the one that it reads.
func (c *Codec) Flag(set bool) bool {
	if c.spare == 0 {
		c.openFlags()
	}
	return c.nextFlag(set)
}

// nextFlag is Flag in a byte that has room. It is small enough to be inlined.
func (c *Codec) nextFlag(set bool) bool {
	if c.spare--; c.reading {
		set, c.flags = c.flags&1 != 0, c.flags>>1
	} else if set {
		c.buf[c.flagsAt] |= 0x80 >> (c.spare & 7)
	}
	return set
}

func (c *Codec) openFlags() {
	c.flagsAt, c.spare, c.flags = len(c.buf), 8, 0
	if !c.reading {
		c.buf = append(c.buf, 0)
	} else if len(c.buf) > 0 {
		c.flags, c.buf = c.buf[0], c.buf[1:]
	}
}

// Bytes carries bytes whose number both ends know.
func (c *Codec) Bytes(b []byte) {
	if c.reading {
		c.buf = c.buf[copy(b, c.buf):]
	} else {
		c.buf = append(c.buf, b...)
	}
}

// Number is Flag for the low bits of a number.
func (c *Codec) Number(x uint64, bits int) (read uint64) {
	switch {
	case bits&7 != 0:
		return c.amongFlags(x, bits)
	case !c.reading:
		end := len(c.buf) + bits>>3
		c.buf = append(c.buf, 0, 0, 0, 0, 0, 0, 0, 0)
		binary.LittleEndian.PutUint64(c.buf[len(c.buf)-8:], x)
		c.buf = c.buf[:end]
		return x
	case len(c.buf) >= 8:
		read = binary.LittleEndian.Uint64(c.buf) & (1<<uint(bits) - 1)
	default:
		for i, b := range c.buf[:min(bits>>3, len(c.buf))] {
			read |= uint64(b) << (8 * i & 63)
		}
	}
	c.buf = c.buf[min(bits>>3, len(c.buf)):]
	return read
}

func (c *Codec) amongFlags(x uint64, bits int) (read uint64) {
	for done := 0; done < bits; {
		if c.spare == 0 {
			c.openFlags()
		}
		n := min(int(c.spare), bits-done)
		part := uint8(x>>done) & (1<<n - 1)
		if c.reading {
			part, c.flags = c.flags&(1<<n-1), c.flags>>n
		} else {
			c.buf[c.flagsAt] |= part << (8 - c.spare)
		}
		read |= uint64(part) << done
		done, c.spare = done+n, c.spare-uint8(n)
	}
	return read
}

func (c *Codec) varint(x uint64) uint64 {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, x)
		return x
	}
	x, size := binary.Uvarint(c.buf)
	c.require(size > 0 || len(c.buf) == 0)
	c.buf = c.buf[max(size, 0):]
	return x
}

func (c *Codec) signed(x int64) int64 {
	zigzag := c.varint(uint64(x<<1 ^ x>>63))
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// near carries a number as its difference from the first of its sort.
func (c *Codec) near(first *int64, x int64) int64 {
	x = *first + c.signed(x-*first)
	if *first == 0 {
		*first = x
	}
	return x
}

// finite carries a number that is neither NaN nor infinite.
func (c *Codec) finite(x float32) float32 {
	x = math.Float32frombits(uint32(c.Number(uint64(math.Float32bits(x)), 32)))
	c.require(math.Abs(float64(x)) <= math.MaxFloat32)
	return x
}

// blob carries bytes behind their length.
func (c *Codec) blob(b []byte) []byte {
	switch size := c.varint(uint64(len(b))); {
	case size == 0:
	case !c.reading:
		c.buf = append(c.buf, b...)
		c.kept = len(c.buf)
	case size > uint64(len(c.buf)):
		c.require(false)
	default:
		b, c.buf = c.buf[:size:size], c.buf[size:]
	}
	return b
}

// require marks an encoding as malformed unless it meets a condition.
func (c *Codec) require(condition bool) { c.bad = c.bad || !condition }
