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

func TestASignedTextIsRefusedByANamesakeOfItsMesh(t *testing.T) {
	f, key, _ := signedMesh(t)
	const own, other = "00ff00ff00ff00ff", "1111111111111111"
	for _, c := range []struct {
		signedFor, givenTo string
		taken              bool
	}{{own, own, true}, {own, other, false}, {own, "", false}, {"", "", true}, {"", own, true}} { // the last as from an earlier release
		from, to := *f, *f
		from.ID, to.ID = c.signedFor, c.givenTo
		revision, revisionErr := from.Sign(key, 1, 1, f.Revision.Questions)
		ask, askErr := from.SignAsk(key, "count", 0, time.Unix(99, 0))
		if revisionErr != nil || askErr != nil {
			t.Fatal(revisionErr, askErr)
		}
		_, revisionErr = to.Verify(revision.Document)
		_, askErr = to.VerifyAsk(ask.Document)
		for _, err := range []error{revisionErr, askErr} {
			if (err == nil) != c.taken || err != nil && !strings.Contains(err.Error(), "for another mesh") {
				t.Errorf("signed for %q and given to %q: %v", c.signedFor, c.givenTo, err)
			}
		}
	}
}
