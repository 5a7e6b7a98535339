package mesh

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/testenv"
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
	}{{own, own, true}, {own, other, false}, {own, "", false}, {"", "", true}, {"", own, false}} {
		from, to := *f, *f
		from.ID, to.ID = c.signedFor, c.givenTo
		revision, revisionErr := from.Sign(key, 1, 1, f.Revision.Questions)
		ask, askErr := from.SignAsk(key, "count", nil, 0, time.Unix(99, 0))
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

// signedByName is a revision as b1624841 signs it, with neither an id nor a lineage.
func signedByName(t *testing.T, f *File, key SigningKey, number uint32) []byte {
	t.Helper()
	named := File{Name: f.Name, Signers: f.Signers}
	revision, err := named.Sign(key, number, 1, f.Revision.Questions)
	if err != nil || strings.Contains(string(revision.Document), idPrefix) {
		t.Fatal(err, string(revision.Document))
	}
	return revision.Document
}

func TestATextOfAnEarlierReleaseIsTakenByItsOwnMesh(t *testing.T) {
	f, key, _ := signedMesh(t)
	for _, f.ID = range []string{"", "00ff00ff00ff00ff"} {
		if _, err := f.Verify(signedByName(t, f, key, 1)); err != nil {
			t.Errorf("with the id %q: %v", f.ID, err)
		}
	}
}

// It has the same bytes as the text that the test above must take.
func TestOpenATextOfAnEarlierReleaseIsRefusedByANamesake(t *testing.T) {
	bench, key, _ := signedMesh(t)
	namesake := *bench
	bench.ID, namesake.ID = "00ff00ff00ff00ff", "1111111111111111"
	var failure error
	if _, err := namesake.Verify(signedByName(t, bench, key, 1)); err == nil {
		failure = errors.New("the bench's revision is taken")
	}
	testenv.KnownBug(t, 2003, failure)
}

// Revision 2 was made from a rival of the loser. It has the same bytes as one made from the loser, which overlooks nothing.
func TestOpenARevisionOfAnEarlierReleaseShowsWhatItOverlooks(t *testing.T) {
	f, key, _ := signedMesh(t)
	loser, loserErr := f.Verify(signedByName(t, f, key, 1))
	later, laterErr := f.Verify(signedByName(t, f, key, 2))
	failure := errors.Join(loserErr, laterErr)
	if failure != nil {
		t.Fatal(failure)
	}
	if !later.Overlooks(loser) {
		failure = errors.New("the loser is dropped unlisted")
	}
	testenv.KnownBug(t, 110, failure)
}
