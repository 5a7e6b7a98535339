package long

import (
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestLong(t *testing.T) {
	testenv.Long(t)
	t.Fatal("the long test ran")
}
