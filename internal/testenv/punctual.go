package testenv

import (
	"sync"
	"testing"

	"tidepool.example/tidepool/internal/priority"
)

var getAhead = sync.OnceValue(func() error { return priority.Take(priority.Punctual) })

// Punctual marks a Long test whose routers keep real time. At an epoch of seconds they cannot wait their turn behind
// compilers and simulations, so the test's process and all that it starts go before those, if the user may allow that.
// See journal/bugs/763-test-meshes-starve-each-other.md.
func Punctual(t testing.TB) {
	t.Helper()
	Long(t)
	if err := getAhead(); err != nil {
		t.Fatal(err)
	}
}
