// Package plaintext undoes what editors and spreadsheets do to a text file.
package plaintext

import (
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Load reads the file at path as Read does, and parses its text. An error names the file.
func Load[T any](path string, limit int, parse func(text string) (T, error)) (parsed T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return parsed, err
	}
	defer file.Close()
	text, err := Read(file, limit)
	if err == nil {
		parsed, err = parse(text)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return parsed, err
}

// Read returns all of r as UTF-8 with "\n" line ends and no byte-order mark, refusing it as soon as it passes limit bytes.
// It reads UTF-8, and UTF-16 that has a mark. Any other encoding would be a guess, so it is an error.
func Read(r io.Reader, limit int) (string, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), int64(limit)+1))
	if err != nil {
		return "", err
	}
	if len(data) > limit {
		return "", fmt.Errorf("the file is larger than the limit of %d KiB", limit>>10)
	}
	text, number := lineEnds.Replace(string(data)), 0
	for line := range strings.Lines(text) {
		number++
		if !utf8.ValidString(line) {
			return "", fmt.Errorf("line %d: this is not UTF-8 text; save the file as UTF-8", number)
		}
		if strings.ContainsRune(line, 0) {
			return "", fmt.Errorf("line %d: this holds a NUL byte; remove it, or save the file as UTF-8", number)
		}
	}
	return text, nil
}
