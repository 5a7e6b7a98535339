package scope

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed is returned for bytes that are no Memory.
var ErrMalformed = errors.New("malformed memory")

// AppendBinary appends the memory's bytes: one if it knows nothing, and about a dozen for a whole side. It never fails.
func (m Memory) AppendBinary(b []byte) ([]byte, error) { return m.appendTo(b), nil }

func (m Memory) appendTo(b []byte) []byte {
	m.walk(func(n int64) int64 {
		b = binary.AppendVarint(b, n)
		return n
	})
	return b
}

// Parse reads a memory from the start of b, and returns the bytes after it.
func Parse(b []byte) (m Memory, rest []byte, err error) {
	m.walk(func(int64) int64 {
		n, size := binary.Varint(b)
		if size <= 0 {
			err = ErrMalformed
			return 0
		}
		b = b[size:]
		return n
	})
	if err != nil {
		return Memory{}, nil, err
	}
	return m, b, nil
}

// walk replaces each number by what carry makes of it, and so serves for both writing and reading. Most go as differences, which are short.
func (m *Memory) walk(carry func(int64) int64) {
	routers := func(n *uint32, base uint32) { *n = base + uint32(carry(int64(*n)-int64(base))) }
	date := func(e *int64) { *e = m.Epoch - carry(m.Epoch-*e) }
	size := func(s *Size) {
		if routers(&s.Routers, m.Count); s.Routers != 0 {
			date(&s.Epoch)
		}
	}
	if m.Epoch = carry(m.Epoch); m.Epoch == 0 {
		return
	}
	routers(&m.Count, 0)
	routers(&m.Joining, 0)
	routers(&m.Before, m.Count)
	size(&m.Most)
	routers(&m.Weight, 0)
	if routers(&m.Usual, 0); m.Usual == 0 {
		return
	}
	date(&m.Since)
	for i := range m.Falls {
		if size(&m.Falls[i]); m.Falls[i].Routers == 0 {
			break
		}
	}
	routers(&m.MinorityOf, 0)
	var guessed int64
	if m.Guessed {
		guessed = 1
	}
	if m.Guessed = carry(guessed) != 0; m.fellFrom() != 0 {
		date(&m.Base)
		routers(&m.Newcomers, 0)
	}
}
