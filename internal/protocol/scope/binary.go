package scope

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
)

// ErrMalformed is returned for bytes that are not what they should be.
var ErrMalformed = errors.New("malformed memory")

// coder reads or writes numbers, so that one walk over a value serves for both. Most go as differences, which are short.
type coder struct {
	bytes   []byte
	reading bool
	err     error
}

func (c *coder) number(n int64) int64 {
	if !c.reading {
		c.bytes = binary.AppendVarint(c.bytes, n)
		return n
	}
	n, size := binary.Varint(c.bytes)
	if size <= 0 {
		c.err = ErrMalformed
		return 0
	}
	c.bytes = c.bytes[size:]
	return n
}

func (c *coder) routers(n *uint32, base uint32) { *n = base + uint32(c.number(int64(*n)-int64(base))) }

func (c *coder) date(e *int64, base int64) { *e = base - c.number(base-*e) }

func (c *coder) dateIf(present bool, e *int64, base int64) {
	if present {
		c.date(e, base)
	}
}

// flagged carries a count and some flags as one number.
func (c *coder) flagged(n *uint32, flags ...*bool) {
	packed := int64(*n) << len(flags)
	for i, flag := range flags {
		if *flag {
			packed |= 1 << i
		}
	}
	packed = c.number(packed)
	for i, flag := range flags {
		*flag = packed>>i&1 != 0
	}
	*n = uint32(packed >> len(flags))
}

// sized carries the length of a list.
func sized[T any](c *coder, list *[]T, limit int64) {
	switch length := c.number(int64(len(*list))); {
	case length < 0 || length > limit:
		c.err = ErrMalformed
	case c.reading && length > 0:
		*list = make([]T, length)
	}
}

// writable is a copy of a value that is being sent, since that may be shared.
func writable[T any](c *coder, v *T) *T {
	if c.reading {
		return v
	}
	own := *v
	return &own
}

// Coded is a value that travels in packets.
type Coded interface{ code(c *coder) }

// Append appends a value's bytes. Those of a Memory are one if it knows nothing, and about a dozen for a whole side.
func Append(b []byte, v Coded) []byte {
	c := coder{bytes: b}
	v.code(&c)
	return c.bytes
}

// Parse reads a value from the start of b into a zero one, and returns the bytes after it.
func Parse(b []byte, v Coded) (rest []byte, err error) {
	c := coder{bytes: b, reading: true}
	v.code(&c)
	return c.bytes, c.err
}

func (m *Memory) code(c *coder) {
	m = writable(c, m)
	if m.Epoch = c.number(m.Epoch); m.Epoch == 0 {
		return
	}
	c.routers(&m.Count, 0)
	inexact, ahead, booked, founded, shrank, went := m.Unproved != 0, m.Ahead != 0, m.Books != "", m.Founding != 0, m.Shrank != 0, m.Went != 0
	settled, labeled := m.Settled != 0, m.Usual != 0
	c.flagged(&m.Joining, &inexact, &founded, &settled, &shrank, &booked, &went, &labeled, &ahead, &m.FromDisk)
	if inexact {
		c.routers(&m.Unproved, 0)
	}
	if ahead {
		m.Ahead = c.number(m.Ahead)
	}
	if founded {
		m.Founding = Founding(c.number(int64(m.Founding)))
	}
	c.dateIf(settled, &m.Settled, m.Date())
	c.dateIf(shrank, &m.Shrank, m.Date())
	c.dateIf(went, &m.Went, m.Date())
	c.routers(&m.Before, m.Count)
	c.routers(&m.Most.Routers, m.Count)
	c.dateIf(m.Most.Routers != 0, &m.Most.Epoch, m.Date())
	if booked {
		m.Books.code(c)
	}
	c.routers(&m.Weight, 0)
	if labeled {
		m.codeLabel(c)
	}
}

// UnmarshalJSON reads a state file's memory. Earlier releases kept an estimate of a new mesh's size, and served the routers that they knew of.
func (m *Memory) UnmarshalJSON(data []byte) error {
	type fields Memory
	saved := struct {
		*fields
		Known uint32 `json:"known"`
	}{fields: (*fields)(m)}
	err := json.Unmarshal(data, &saved)
	if m.Guessed && saved.Known != 0 {
		m.Usual, m.MinorityOf = saved.Known, saved.Known
	}
	return err
}

func (m *Memory) codeLabel(c *coder) {
	if c.routers(&m.Usual, 0); m.Usual == 0 {
		c.err = ErrMalformed
	}
	c.date(&m.Since, m.Date())
	falls := m.Falls.list()
	codeFalls(c, &falls, Size{m.Usual, m.Since})
	m.Falls = FallsOf(falls...)
	c.flagged(&m.MinorityOf, &m.Guessed, &m.Resumed)
	if m.fellFrom() != 0 {
		c.date(&m.Base, m.Date())
		c.routers(&m.Newcomers, 0)
	}
}

func codeFalls(c *coder, falls *[]Size, base Size) {
	sized(c, falls, mostFalls)
	for i := range *falls {
		f := &(*falls)[i]
		c.routers(&f.Routers, base.Routers)
		c.date(&f.Epoch, base.Epoch)
		base = *f
	}
}

// FallsOf lists falls, oldest first. Those from no routers are none.
func FallsOf(falls ...Size) Falls {
	falls = slices.DeleteFunc(slices.Clone(falls[:min(len(falls), mostFalls)]), func(f Size) bool { return f.Routers == 0 })
	if len(falls) == 0 {
		return ""
	}
	var c coder
	codeFalls(&c, &falls, Size{})
	return Falls(c.bytes)
}

func (f Falls) list() (falls []Size) {
	if f != "" {
		codeFalls(&coder{bytes: []byte(f), reading: true}, &falls, Size{})
	}
	return falls
}

// MarshalJSON writes the falls out, so that a state file can be read.
func (f Falls) MarshalJSON() ([]byte, error) { return json.Marshal(f.list()) }

// UnmarshalJSON is the reverse of MarshalJSON.
func (f *Falls) UnmarshalJSON(data []byte) error {
	var falls []Size
	err := json.Unmarshal(data, &falls)
	*f = FallsOf(falls...)
	return err
}

func (text *Books) code(c *coder) {
	if !c.reading {
		c.bytes = append(c.bytes, *text...)
		return
	}
	var b books
	b.code(c)
	*text = b.bytes()
}

func (b books) bytes() Books { return Books(Append(nil, &b)) }

func (text Books) open() books {
	if text == "" {
		return books{}
	}
	var b books
	_, _ = Parse([]byte(text), &b) // only bytes makes one
	return b
}

// MarshalJSON writes the books out, so that a state file can be read.
func (text Books) MarshalJSON() ([]byte, error) { return json.Marshal(text.open()) }

// UnmarshalJSON is the reverse of MarshalJSON.
func (text *Books) UnmarshalJSON(data []byte) error {
	var b books
	if err := json.Unmarshal(data, &b); err != nil {
		return err
	}
	_, err := Parse([]byte(b.bytes()), text)
	return err
}

func (b *books) code(c *coder) {
	var base int64
	sized(c, &b.Sizes, mostSizes)
	for i := range b.Sizes {
		k := &b.Sizes[i]
		c.routers(&k.Routers, 0)
		c.date(&k.Epoch, base)
		c.date(&k.From, k.Epoch)
		c.date(&k.To, k.Epoch)
		padded := k.Padding != 0
		if c.flagged(&k.Unnamed, &k.Lost, &padded); padded {
			c.routers(&k.Padding, 0)
		}
		base = k.Epoch
	}
	codeMoves(c, &b.Leaves, mostNamed, base)
}

func codeMoves(c *coder, moves *[]Move, limit, base int64) {
	sized(c, moves, limit)
	for i := range *moves {
		(*moves)[i].codeFrom(c, base)
		base = (*moves)[i].From
	}
}

func (l *Move) code(c *coder) { l.codeFrom(c, 0) }

func (l *Move) codeFrom(c *coder, base int64) {
	l = writable(c, l)
	leaves, due := l.Until != 0, l.Due != 0
	c.flagged(&l.Tag, &leaves, &l.Unsure, &l.Back, &l.Starts, &due)
	if c.date(&l.From, base); leaves {
		c.date(&l.Until, l.From)
	}
	if due {
		c.date(&l.Due, l.Until)
	}
}

func (n *News) code(c *coder) {
	dated := n.Since != 0
	if c.flagged(&n.Word.Count, &n.Mixed, &n.Leapt, &dated); n.Word.Count != 0 {
		c.date(&n.Word.Date, 0)
		c.date(&n.Word.Since, n.Word.Date)
		n.Word.Term = c.number(n.Word.Term)
		c.routers(&n.Word.Newcomers, 0)
		c.routers(&n.Word.Knew, 0)
	}
	if dated {
		n.Since = c.number(n.Since)
	}
	codeMoves(c, &n.Moves, MostMoves, 0)
	n.Recalled.code(c)
}

func (v *Council) code(c *coder) {
	v.Memory.code(c)
	lead, dissents, tells := uint32(v.Vote.Lead), v.Vote.For != v.Memory, !v.News.Empty()
	c.flagged(&lead, &v.Firsthand, &dissents, &tells)
	if v.Vote.Lead = uint16(lead); dissents {
		v.Vote.For.code(c)
	} else {
		v.Vote.For = v.Memory
	}
	if tells {
		v.News.code(c)
	}
}

// code leaves out what each mixer adds when it seals.
func (v *Census) code(c *coder) {
	v = writable(c, v)
	founds, tells := v.Founding != 0, !v.Empty()
	if c.flagged(&v.Newcomers, &founds, &tells); founds {
		v.Founding = Founding(c.number(int64(v.Founding)))
	}
	if tells {
		v.News.code(c)
	}
}
