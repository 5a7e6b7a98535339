// Package wire defines the peer protocol's messages. A payload is one byte for the kind, and then the message as package codec lays its struct out.
//
// Releases that differ must go on forming one mesh. So the order, tags and limits of released fields never change, and the format grows in two ways:
//
//   - A new field goes at the end of any struct, and is tagged `wire:"added"`. An older router skips it, sends it as zero, and drops it
//     from what it passes on. Zero must therefore mean what routers did without it.
//   - A new kind takes the next number. An older router ignores it, so no answer may depend on a reply.
package wire

import (
	"encoding/binary"
	"sync"

	"tidepool.example/tidepool/internal/protocol/codec"
)

// Message is anything that travels between peers.
type Message interface{ Kind() Kind }

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Encode passes a message's payload to use, which must not keep it.
func Encode(m Message, use func(payload []byte)) {
	buf, _ := buffers.Get().(*[]byte)
	*buf = codec.Append(append((*buf)[:0], byte(m.Kind())), m)
	use(*buf)
	buffers.Put(buf)
}

// Unknown reports whether a payload is of a kind that only a later release can read.
func Unknown(payload []byte) bool { return len(payload) > 0 && Kind(payload[0]) >= KindCount }

// Decode reads a payload, or returns nil if it is Unknown or malformed. The message's bytes alias the payload.
func Decode(payload []byte) Message {
	if len(payload) == 0 || Unknown(payload) {
		return nil
	}
	if m := kinds[payload[0]].make(); codec.Parse(payload[1:], m) {
		return m
	}
	return nil
}

// A datagram may hold several payloads, each but the last behind its length. That takes one byte, from firstLength up, which no kind
// is as high as. With longLength a varint follows. Higher bytes are the envelope's.
const firstLength, longLength = 0x80, 0xef

// AppendAhead appends a payload to a datagram in which another is to follow it. The last is appended as it is.
func AppendAhead(datagram, payload []byte) []byte {
	if len(payload) < longLength-firstLength {
		return append(append(datagram, byte(firstLength+len(payload))), payload...)
	}
	return append(binary.AppendUvarint(append(datagram, longLength), uint64(len(payload))), payload...)
}

// Cut parts a datagram's first payload from the rest. Both are empty if its length is wrong.
func Cut(datagram []byte) (payload, rest []byte) {
	if len(datagram) == 0 || datagram[0] < firstLength || datagram[0] > longLength {
		return datagram, nil
	}
	length, rest := uint64(datagram[0]-firstLength), datagram[1:]
	if datagram[0] == longLength {
		var size int
		length, size = binary.Uvarint(rest)
		rest = rest[max(size, 0):]
	}
	if length == 0 || length > uint64(len(rest)) {
		return nil, nil
	}
	return rest[:length:length], rest[length:]
}

// KindOf is the kind of the last payload of a datagram that is not empty. The others ride with that one.
func KindOf(datagram []byte) Kind {
	if _, rest := Cut(datagram); len(rest) > 0 {
		return KindOf(rest)
	}
	return Kind(datagram[0])
}
