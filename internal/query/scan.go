package query

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Error is a mistake at one place in a question.
type Error struct {
	// Text is the question on one line, and Column counts its characters from 1.
	Text   string
	Column int
	Cause  string
}

// Error shows the part of the question around the place.
func (e *Error) Error() string {
	const around = 60
	text := []rune(e.Text)
	from := max(e.Column-1-around, 0)
	return fmt.Sprintf("column %d: %s\n  %s\n  %*s", e.Column, e.Cause, string(text[from:min(e.Column+around, len(text))]), e.Column-from, "^")
}

type tokenKind uint8

const (
	end    tokenKind = iota
	word             // a name, a number or a value without quotes
	quoted           // a text
	symbol
)

type token struct {
	kind tokenKind
	text string
	at   int // in bytes
}

func (t token) String() string {
	if t.kind == end {
		return "the end of the question"
	}
	return fmt.Sprintf("%.64q", t.text)
}

// scanner keeps the first mistake, and then sees only the end.
type scanner struct {
	text string
	// next has been read, up to the byte at offset.
	next   token
	offset int
	err    *Error
}

// oneLine makes a question safe to print, and keeps its columns.
func oneLine(text string) string {
	return strings.TrimRight(strings.Map(func(r rune) rune {
		if unicode.IsControl(r) || r == '\ufeff' {
			return ' '
		}
		return r
	}, text), " ")
}

func (s *scanner) failf(at token, format string, args ...any) {
	if s.err == nil {
		s.err = &Error{s.text, utf8.RuneCountInString(s.text[:at.at]) + 1, fmt.Sprintf(format, args...)}
	}
	s.next, s.offset = token{at: len(s.text)}, len(s.text)
}

// closers has the marks that end a text, for each that begins one. Editors and chat programs curl them.
var closers = map[rune]string{'"': `"`, '\'': `'`, '“': `”"`, '”': `”`, '„': `“”`, '‘': `’'`}

var symbols = []string{"<=", ">=", "!=", "<>", "==", "=", "<", ">", "(", ")", ",", "%", "*"}

func inWord(r rune) bool {
	return unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r) || strings.ContainsRune("_-+.", r)
}

// take returns the next token and reads the one after.
func (s *scanner) take() token {
	taken, rest := s.next, strings.TrimLeftFunc(s.text[s.offset:], unicode.IsSpace)
	s.offset = len(s.text) - len(rest)
	s.next = token{at: s.offset}
	first, _ := utf8.DecodeRuneInString(rest)
	switch {
	case rest == "":
	case closers[first] != "":
		s.readQuoted(first)
	case inWord(first):
		s.read(word, rest[:len(rest)-len(strings.TrimLeftFunc(rest, inWord))])
	default:
		for _, known := range symbols {
			if strings.HasPrefix(rest, known) {
				s.read(symbol, known)
				return taken
			}
		}
		s.failf(s.next, "unexpected %q; put a value in quotes, and join conditions with `and` or `or`", first)
	}
	return taken
}

func (s *scanner) read(kind tokenKind, text string) {
	s.next.kind, s.next.text = kind, text
	s.offset += len(text)
}

func (s *scanner) readQuoted(opener rune) {
	var text strings.Builder
	start, escaped := s.offset+utf8.RuneLen(opener), false
	for i, r := range s.text[start:] {
		switch {
		case !escaped && r == '\\':
			escaped = true
		case !escaped && strings.ContainsRune(closers[opener], r):
			s.next.kind, s.next.text, s.offset = quoted, text.String(), start+i+utf8.RuneLen(r)
			return
		default:
			text.WriteRune(r)
			escaped = false
		}
	}
	s.failf(s.next, "this quote is never closed")
}

// sees reports whether a keyword, in any case, or a symbol comes next.
func (s *scanner) sees(text string) bool {
	return s.next.kind != quoted && strings.EqualFold(s.next.text, text)
}

func (s *scanner) accept(text string) bool {
	if !s.sees(text) {
		return false
	}
	s.take()
	return true
}

func (s *scanner) expect(text string) {
	if !s.accept(text) {
		s.expected("`" + text + "`")
	}
}

func (s *scanner) expected(what string) { s.failf(s.next, "expected %s, found %s", what, s.next) }
