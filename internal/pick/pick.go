// Package pick finds a few values in a reply of JSON, Prometheus text or plain text. It reads the reply once, as a
// stream, and keeps only what was asked for, since a router has no memory for the rest. See journal/live-fields.md.
package pick

import (
	"bufio"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"strings"
)

const (
	// MaxReplyBytes is ten times what an exporter on a large server prints.
	MaxReplyBytes = 4 << 20
	// maxPieceBytes bounds a line, or a string in JSON, which are held whole.
	maxPieceBytes = 64 << 10
	// maxMatches, of all selectors together, allows four figures for each of 512 stations.
	maxMatches = 2048
	// maxText is the most that a record's value can hold.
	maxText = 256
)

var (
	errTooLarge    = fmt.Errorf("the reply is larger than the limit of %d MiB", MaxReplyBytes>>20)
	errLongPiece   = fmt.Errorf("the reply has a line or a string of over %d KiB", maxPieceBytes>>10)
	errManyMatches = fmt.Errorf("over %d values match", maxMatches)
	errEmpty       = errors.New("the reply is empty")
)

// Format is that of a reply.
type Format string

// The formats, as messages name them.
const (
	JSON       Format = "JSON"
	Prometheus Format = "Prometheus text"
	Text       Format = "plain text"
)

// Selector is a Path, a Series or a Word.
type Selector interface {
	fmt.Stringer
	Format() Format
}

// Shape says whether a Match is a value.
type Shape string

// The shapes, as messages name them.
const (
	Value  Shape = ""
	Null   Shape = "null"
	Nested Shape = "an object or a list"
	Long   Shape = "too long for a value"
)

// Match is one place that a selector names.
type Match struct {
	// Key is the same for that place in every reply that this process reads.
	Key   uint64
	Shape Shape
	// Text is a Value as the reply spells it, without quotes.
	Text string
}

// Found is what a selector names in one reply.
type Found struct {
	Matches []Match
	// Vacant is set if there are none because a set is empty, as of the stations on an idle radio, and not because the reply lacks it.
	Vacant bool
}

// All reads a reply to its end, and returns what each selector names. They must all be of one Format.
func All(reply io.Reader, selectors []Selector) ([]Found, error) {
	in := &input{reply: reply}
	text := bufio.NewReader(in)
	if mark, _ := text.Peek(len(byteOrderMark)); string(mark) == byteOrderMark {
		_, _ = text.Discard(len(mark)) // it is buffered
	}
	c := &catch{found: make([]Found, len(selectors))}
	var err error
	switch selectors[0].Format() {
	case JSON:
		err = c.readJSON(text, in, each[Path](selectors))
	case Prometheus:
		err = c.readPrometheus(text, each[Series](selectors))
	case Text:
		err = c.readText(text, each[Word](selectors))
	}
	switch {
	case in.err != nil: // the cause of whatever the parser then met
		return nil, in.err
	case in.read == 0:
		return nil, errEmpty
	case err != nil:
		return nil, err
	}
	return c.found, nil
}

const byteOrderMark = "\ufeff"

func each[T Selector](selectors []Selector) (typed []T) {
	for _, s := range selectors {
		typed = append(typed, s.(T))
	}
	return typed
}

// input bounds a reply.
type input struct {
	reply io.Reader
	read  int
	// pieceEnd, unless 0, is how far the parser may read for its present piece.
	pieceEnd int
	err      error
}

func (in *input) Read(p []byte) (n int, err error) {
	if in.err == nil && in.pieceEnd > 0 && in.read > in.pieceEnd {
		in.err = errLongPiece
	}
	if in.err != nil {
		return 0, in.err
	}
	n, err = in.reply.Read(p)
	if in.read += n; in.read > MaxReplyBytes {
		err = errTooLarge
	}
	if !errors.Is(err, io.EOF) {
		in.err = err
	}
	return n, err
}

// catch collects the matches of one reply.
type catch struct {
	found   []Found
	matches int
}

var keySeed = maphash.MakeSeed()

// keyWithin is the Key of a place inside another.
func keyWithin(outer uint64, name string) uint64 {
	return maphash.Comparable(keySeed, [2]uint64{outer, maphash.String(keySeed, name)})
}

func (c *catch) add(selector int, m Match) error {
	if c.matches++; c.matches > maxMatches {
		return errManyMatches
	}
	if len(m.Text) > maxText {
		m.Shape, m.Text = Long, ""
	}
	m.Text = strings.Clone(m.Text) // or it would keep its whole line
	c.found[selector] = Found{Matches: append(c.found[selector].Matches, m)}
	return nil
}

// eachLine gives each line with its end, which the last may lack. The bytes last only for the call.
func eachLine(text io.Reader, visit func(line []byte) error) error {
	lines := bufio.NewScanner(text)
	lines.Buffer(nil, maxPieceBytes)
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		n, _, err := bufio.ScanLines(data, atEOF)
		if n == 0 {
			return 0, nil, err
		}
		return n, data[:n], err
	})
	for number := 1; lines.Scan(); number++ {
		if err := visit(lines.Bytes()); err != nil {
			return fmt.Errorf("line %d of the reply: %w", number, err)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return errLongPiece
	}
	return lines.Err()
}
