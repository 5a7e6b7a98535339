package mesh

import (
	"fmt"
	"slices"
	"strings"
)

// A revision names those that it was made from, its lineage, so that a router which holds a rival of one knows that the rival's work is lost.
// That is a list of words, each a number and a digest. One that begins with beaten names a loser that its signer was shown.
// One more word lists units: see unitsPrefix.

const (
	// lineagePrefix begins a comment, so that the signature covers it and every version can read the revision.
	lineagePrefix = "# lineage "
	beaten        = "!"
	maxLineage    = 40
)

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
	for _, word := range revisionWords(LineageIn(r.Document)) {
		if len(words) < maxLineage && !slices.Contains(words, word) {
			words = append(words, word)
		}
	}
	return WithUnits(strings.Join(words, " "), r.Units())
}

// revisionWords are those of a lineage that name a revision. c128aa3c marked its other words with an @.
func revisionWords(lineage string) []string {
	return slices.DeleteFunc(strings.Fields(lineage), func(word string) bool {
		return strings.HasPrefix(word, unitsPrefix) || strings.Contains(word, "@")
	})
}

// WithUnits returns a lineage that lists the given units. They come first, since a long lineage loses its end.
func WithUnits(lineage string, units Units) string {
	return strings.Join(slices.Insert(revisionWords(lineage), 0, units.word()), " ")
}

// Overlooks reports whether r was made from a rival of another revision, by a signer who had not been shown that one.
func (r *Revision) Overlooks(other *Revision) bool {
	words, word := strings.Fields(LineageIn(r.Document)), other.word()
	number, _, _ := strings.Cut(word, ":")
	return r.Number > other.Number && !slices.Contains(words, word) && !slices.Contains(words, beaten+word) &&
		slices.ContainsFunc(words, func(each string) bool { return strings.HasPrefix(each, number+":") })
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
