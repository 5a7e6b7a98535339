package store

import (
	"errors"
	"os"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// The copy is the same as the folder of a replacement router, which must keep the token.
func TestOpenACopyOfAnUnpreparedImageHasATokenOfItsOwn(t *testing.T) {
	tokenIn := func(dir string) string {
		s, err := Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		return s.LoadToken()
	}
	original, clone := t.TempDir(), t.TempDir()
	token := tokenIn(original)
	if err := os.CopyFS(clone, os.DirFS(original)); err != nil {
		t.Fatal(err)
	}
	var failure error
	if tokenIn(clone) == token {
		failure = errors.New("one token writes to both")
	}
	testenv.KnownBug(t, 2311, failure)
}
