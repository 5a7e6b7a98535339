package recordcsv

import (
	"strings"
	"testing"
)

func TestAPossibleTitleOverOneColumnIsNotTakenForItsName(t *testing.T) {
	for text, refused := range map[string]bool{
		"Our routers\n\nregion\nnorth\nsouth\n": true,
		"Our routers\n\nspeed\n10\nNA\n25\n":    true,
		"Our routers\n\nspeed\n10\n25\n":        false,
		"region\nnorth\n\nsouth\n":              false,
		"region\n---\nnorth\nsouth\n":           false,
		"speed\n\n10\n25\n":                     false,
		"speed\n\nNA\n25\n":                     false,
	} {
		_, err := readColumns(text, ',')
		if (err != nil) != refused || refused && !strings.HasPrefix(err.Error(), `line 1: "Our routers" may be a title`) {
			t.Errorf("%q: %v", text, err)
		}
	}
}
