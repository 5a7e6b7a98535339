package mesh

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
)

// A revision names those that it was made from, its lineage, so that a router which holds a rival of one knows that the rival's work is lost.
// That is a list of words, each a number and a digest. One that begins with beaten names a loser that its signer was shown.

const (
	// lineagePrefix begins a comment, so that the signature covers it and every version can read the revision.
	lineagePrefix = "# lineage "
	beaten        = "!"
	maxLineage    = 40
)

// replacedPrefix begins the word for a field whose unit was replaced. The number of the revision that did so follows.
func replacedPrefix(field string) string {
	return fmt.Sprintf("unit=%08x@", crc32.ChecksumIEEE([]byte(field)))
}

// Replacing adds to a lineage which named units the revision with a number replaces. A router that misses the one before could not tell.
func Replacing(lineage string, before, after *Questions, number uint64) string {
	for _, f := range before.Fields {
		if next := after.Field(f.Name); next != nil && f.In() != "" && next.In() != f.In() {
			lineage = fmt.Sprintf("%s %s%d", lineage, replacedPrefix(f.Name), number)
		}
	}
	return strings.TrimSpace(lineage)
}

// replacesUnit reports whether r's lineage says that a revision after a given number has replaced a field's unit.
func (r *Revision) replacesUnit(field string, after uint32) bool {
	return slices.ContainsFunc(strings.Fields(LineageIn(r.Document)), func(word string) bool {
		digits, found := strings.CutPrefix(word, replacedPrefix(field))
		number, err := strconv.ParseUint(digits, 10, 32)
		return found && err == nil && number > uint64(after)
	})
}

func (r *Revision) word() string { return fmt.Sprintf("%d:%08x", r.Number, uint32(r.Digest)) }

// LineageLine is the line of a draft or a revision that holds a lineage.
func LineageLine(lineage string) string {
	if words := strings.Fields(lineage); len(words) > 0 {
		return lineagePrefix + strings.Join(words, " ") + "\n"
	}
	return ""
}

// LineageIn finds the lineage in the text of a draft or a revision.
func LineageIn(text []byte) string {
	_, rest, _ := strings.Cut(string(text), lineagePrefix)
	lineage, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(lineage)
}

// Lineage is that of a revision which follows r, and whose signer knows of the given losers.
func (r *Revision) Lineage(losers []*Revision) string {
	if r.Number == 0 {
		return ""
	}
	words := []string{r.word()}
	for _, lost := range losers {
		words = append(words, beaten+lost.word())
	}
	for word := range strings.FieldsSeq(LineageIn(r.Document)) {
		if len(words) < maxLineage && !slices.Contains(words, word) {
			words = append(words, word)
		}
	}
	return strings.Join(words, " ")
}

// Overlooks reports whether r was made from a rival of another revision, by a signer who had not been shown that one.
func (r *Revision) Overlooks(other *Revision) bool {
	words, word := strings.Fields(LineageIn(r.Document)), other.word()
	number, _, _ := strings.Cut(word, ":")
	return r.Number > other.Number && !slices.Contains(words, word) && !slices.Contains(words, beaten+word) &&
		slices.ContainsFunc(words, func(each string) bool { return strings.HasPrefix(each, number+":") })
}

// since finds among some revisions those that lie between an earlier one and r. known is false if there may be others.
func (r *Revision) since(earlier *Revision, held []*Revision) (between []*Revision, known bool) {
	words := strings.Fields(LineageIn(r.Document))
	for number := uint64(earlier.Number) + 1; number < uint64(r.Number); number++ {
		i := slices.IndexFunc(held, func(h *Revision) bool { return uint64(h.Number) == number && slices.Contains(words, h.word()) })
		if i < 0 { // a lineage tells what a text was made from, and others may have been in force
			return nil, false
		}
		between = append(between, held[i])
	}
	return between, true
}

// lineageWithin is the line for as much of a lineage as fits in so many bytes.
func lineageWithin(lineage string, room int) string {
	words := strings.Fields(lineage)
	for ; len(words) > 0; words = words[:len(words)-1] {
		if line := LineageLine(strings.Join(words, " ")); len(line) <= room {
			return line
		}
	}
	return ""
}
