package mesh

import (
	"fmt"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// A file with the default signs as b1624841 did with any file: it leaves a min_group of 3 out.
func TestOpenARemovalOfMinGroupOutlastsALaterRevisionOfTheLastRelease(t *testing.T) {
	f, key, _ := signedMesh(t)
	second, err := f.Sign(key, 2, 1, f.Revision.Questions)
	if err != nil {
		t.Fatal(err)
	}
	f.Revision = &Revision{Questions: f.Revision.Questions.WithMinGroup(5)}
	read, err := f.Verify(second.Document)
	if err != nil {
		t.Fatal(err)
	}
	var failure error
	if got := read.Questions.MinGroup(); got != DefaultMinGroup {
		failure = fmt.Errorf("revision 1 removed min_group, and revision 2 has the file's %d again", got)
	}
	testenv.KnownBug(t, 2147, failure)
}

// Release 612102d could name no min_group. Its text is that of b1624841 for a revision that raises it to 3.
func TestOpenALaxerMinGroupOfTheMeshFileHoldsUnderARevisionThatCouldNameNone(t *testing.T) {
	f, _, first := signedMesh(t)
	f.Revision = &Revision{Questions: f.Revision.Questions.WithMinGroup(1)}
	read, err := f.Verify(first.Document)
	if err != nil {
		t.Fatal(err)
	}
	var failure error
	if got := read.Questions.MinGroup(); got != 1 {
		failure = fmt.Errorf("the file has 1, and the revision %d", got)
	}
	testenv.KnownBug(t, 2102, failure)
}
