package plaintext

import (
	"strings"
	"testing"
)

func TestRead(t *testing.T) {
	for input, want := range map[string]string{
		"é\r\nb\rc\n":                "é\nb\nc\n",
		"\ufeffé":                    "é",
		"\xff\xfe\xe9\x00\r\x00":     "é\n",
		"\xfe\xff\x00\xe9":           "é",
		"a\n\xe9":                    "line 2: this is not UTF-8 text; save the file as UTF-8",
		"a\x00b\x00":                 "line 1: this holds a NUL byte; remove it, or save the file as UTF-8",
		strings.Repeat("a", 1<<10):   strings.Repeat("a", 1<<10),
		strings.Repeat("a", 1<<10+1): "the file is larger than the limit of 1 KiB",
	} {
		got, err := Read(strings.NewReader(input), 1<<10)
		if err != nil {
			got = err.Error()
		}
		if got != want {
			t.Errorf("Read(%q) = %q, want %q", input, got, want)
		}
	}
}
