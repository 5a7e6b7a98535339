package mesh

import (
	"strings"
	"testing"
	"time"
)

func TestEachNewFileIsOfAnotherMesh(t *testing.T) {
	first, second := mustParse(t, Template("m", testKey, time.Minute, nil)), mustParse(t, Template("m", testKey, time.Minute, nil))
	if first.Identity() == second.Identity() || mustParse(t, first.Text()).Identity() != first.Identity() {
		t.Errorf("the identities are %q and %q, and the first is written as:\n%s", first.Identity(), second.Identity(), first.Text())
	}
}

func TestAnIDIsReadAsItWasMeantOrRefused(t *testing.T) {
	with := func(id string) []byte { return append([]byte("id = "+id+"\n"), Reference(2, time.Minute, testKey)...) }
	if got := mustParse(t, with(`" 00FF00FF00FF00FF"`)).ID; got != "00ff00ff00ff00ff" {
		t.Errorf("the id is %q", got)
	}
	for _, id := range []string{`""`, `"00ff00ff00ff00f"`, `"O0ff00ff00ff00ff"`, `1234567812345678`} {
		if _, err := Parse(with(id)); err == nil || !strings.Contains(err.Error(), "line 1: id") {
			t.Errorf("%s gave %v", id, err)
		}
	}
}
