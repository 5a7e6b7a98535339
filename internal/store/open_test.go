package store

import (
	"errors"
	"os"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestASpareThatAnEarlierProgramLeftBehindIsNotUsed(t *testing.T) {
	s := open(t, t.TempDir())
	must(t, s.Confirm(Record, record{"a": 1}))
	later, err := encode(record{"a": 2})
	must(t, err)
	must(t, os.WriteFile(s.path(Record), later[:10], 0o600)) // written without a spare, and then damaged
	var failure error
	if got, _ := Load[record](s, Record); got["a"] == 1 {
		failure = errors.New("the replaced value is back")
	}
	testenv.KnownBug(t, 359, failure)
}
