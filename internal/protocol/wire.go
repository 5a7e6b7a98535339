package protocol

import (
	"encoding/binary"
	"math"
	"net/netip"
	"sync"
)

// codec reads or writes one payload. A message has a single code method that
// serves both directions, so the two cannot drift apart. Reading past the end
// sets bad and yields zeros.
type codec struct {
	buf     []byte
	reading bool
	bad     bool
}

var codecs = sync.Pool{New: func() any { return &codec{buf: make([]byte, 0, MaxPayload)} }}

// take returns the next size bytes of a payload being read.
func (c *codec) take(size int) []byte {
	if size > len(c.buf) {
		c.bad, c.buf = true, nil
		return make([]byte, size)
	}
	b := c.buf[:size:size]
	c.buf = c.buf[size:]
	return b
}

// ok reports whether a whole well-formed message was read. Trailing bytes are
// allowed, so that a later version can append fields.
func (c *codec) ok() bool { return !c.bad }

// more reports whether a message has an optional last part, which a writer says and a reader finds.
func (c *codec) more(has bool) bool {
	if c.reading {
		return len(c.buf) > 0
	}
	return has
}

// require marks a payload being read as malformed unless it meets a condition.
func (c *codec) require(condition bool) { c.bad = c.bad || !condition }

func codeByte[T ~uint8](c *codec, v *T) {
	if c.reading {
		*v = T(c.take(1)[0])
	} else {
		c.buf = append(c.buf, byte(*v))
	}
}

func code16(c *codec, v *uint16) {
	if c.reading {
		*v = binary.BigEndian.Uint16(c.take(2))
	} else {
		c.buf = binary.BigEndian.AppendUint16(c.buf, *v)
	}
}

func code32[T ~uint32](c *codec, v *T) {
	if c.reading {
		*v = T(binary.BigEndian.Uint32(c.take(4)))
	} else {
		c.buf = binary.BigEndian.AppendUint32(c.buf, uint32(*v))
	}
}

func code64[T ~uint64 | ~int64](c *codec, v *T) {
	if c.reading {
		*v = T(binary.BigEndian.Uint64(c.take(8)))
	} else {
		c.buf = binary.BigEndian.AppendUint64(c.buf, uint64(*v))
	}
}

func codeVarint[T ~uint64 | ~int64 | ~uint32](c *codec, v *T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	x, size := binary.Uvarint(c.buf)
	c.require(size > 0)
	c.take(max(size, 0))
	*v = T(x)
}

// codeShare carries a finite number to seven digits.
func codeShare(c *codec, v *float64) {
	bits := math.Float32bits(float32(*v))
	code32(c, &bits)
	if c.reading {
		*v = float64(math.Float32frombits(bits))
		c.require(!math.IsNaN(*v) && !math.IsInf(*v, 0))
	}
}

// codeFlags packs up to eight booleans into a byte.
func codeFlags(c *codec, flags ...*bool) {
	var b uint8
	for i, f := range flags {
		if *f {
			b |= 1 << i
		}
	}
	codeByte(c, &b)
	for i, f := range flags {
		*f = b&(1<<i) != 0
	}
}

// codeBytes carries a length and bytes. What it reads aliases the payload.
func codeBytes[T ~[]byte](c *codec, v *T) {
	size := uint64(len(*v))
	codeVarint(c, &size)
	switch {
	case !c.reading:
		c.buf = append(c.buf, *v...)
	case size > uint64(len(c.buf)):
		c.bad = true
	case size > 0:
		*v = c.take(int(size))
	}
}

// codeCount carries the length of a list of at most limit items.
func codeCount(c *codec, count *uint8, limit uint8) {
	codeByte(c, count)
	c.require(*count <= limit)
	*count = min(*count, limit)
}

// codeList carries a list of at most limit items.
func codeList[T any](c *codec, list *[]T, limit uint32, code func(*T)) {
	count := uint32(len(*list))
	codeVarint(c, &count)
	if c.reading {
		if c.require(count <= limit && int(count) <= len(c.buf)); c.bad {
			return
		}
		*list = make([]T, count)
	}
	for i := range *list {
		code(&(*list)[i])
	}
}

// codeNear carries an epoch that is usually close to another.
func codeNear(c *codec, v *EpochID, base EpochID) {
	offset := int64(*v - base)
	zigzag := uint64(offset<<1 ^ offset>>63)
	if codeVarint(c, &zigzag); c.reading {
		*v = base + EpochID(int64(zigzag>>1)^-int64(zigzag&1))
	}
}

// address is a netip.AddrPort in 18 bytes and no pointer: a node holds hundreds.
type address struct {
	ip   [16]byte
	port uint16
}

func addressOf(a netip.AddrPort) address { return address{a.Addr().As16(), a.Port()} }

func (a address) addrPort() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(a.ip).Unmap(), a.port)
}

func (a address) is4() bool { return netip.AddrFrom16(a.ip).Is4In6() }

func (a *address) code(c *codec) {
	const mappedPrefix = 12
	size := uint8(len(a.ip))
	if a.is4() {
		size -= mappedPrefix
	}
	codeByte(c, &size)
	switch {
	case !c.reading:
		c.buf = append(c.buf, a.ip[len(a.ip)-int(size):]...)
	default:
		ip, ok := netip.AddrFromSlice(c.take(int(size)))
		c.require(ok)
		a.ip = ip.As16()
	}
	code16(c, &a.port)
}
