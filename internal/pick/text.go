package pick

import (
	"bytes"
	"fmt"
	"io"
	"strings"
)

// Word names part of the lines of plain text.
type Word struct {
	// After is how a line begins, such as "MemFree:". Without it, the first line that is not empty is taken.
	After string
	// Number picks a word of what follows, from 1. 0 takes it all.
	Number int
}

// Format implements Selector.
func (Word) Format() Format { return Text }

func (w Word) String() string {
	line := "the first line"
	if w.After != "" {
		line = fmt.Sprintf("a line that begins with %q", w.After)
	}
	if w.Number == 0 {
		return line
	}
	return fmt.Sprintf("word %d of %s", w.Number, line)
}

func (c *catch) readText(text io.Reader, words []Word) error {
	linesTaken := make([]uint64, len(words))
	return eachLine(text, func(line []byte) error {
		line = bytes.TrimSpace(line)
		for i, w := range words {
			rest, begins := bytes.CutPrefix(line, []byte(w.After))
			if !begins || len(line) == 0 || w.After == "" && linesTaken[i] > 0 || splitsAName(w.After, rest) {
				continue
			}
			linesTaken[i]++
			if part, ok := w.partOf(string(rest)); ok {
				if err := c.add(i, Match{Key: linesTaken[i], Text: part}); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// splitsAName keeps "cpu" from matching the line of cpu0.
func splitsAName(beginning string, rest []byte) bool {
	if beginning == "" || len(rest) == 0 {
		return false
	}
	last := beginning[len(beginning)-1]
	return last != ':' && inName(last) && rest[0] != ':' && inName(rest[0])
}

func (w Word) partOf(rest string) (string, bool) {
	if w.Number == 0 {
		rest = strings.TrimSpace(rest)
		for _, quote := range []string{`"`, "'"} { // as in /etc/os-release
			if len(rest) >= 2 && strings.HasPrefix(rest, quote) && strings.HasSuffix(rest, quote) {
				return rest[1 : len(rest)-1], true
			}
		}
		return rest, true
	}
	if words := strings.Fields(rest); w.Number <= len(words) {
		return words[w.Number-1], true
	}
	return "", false
}
