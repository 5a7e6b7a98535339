package testenv

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

var longAnnounced sync.Once

// Long marks a test that takes many seconds of a core.
// Such a test runs only if -run selects it, so `-run .` runs every test.
// With CI=true it fails where it would skip.
func Long(t testing.TB) {
	t.Helper()
	if _, benchmark := t.(*testing.B); benchmark || flag.Lookup("test.run").Value.String() != "" {
		return
	}
	failInCI(t, "-run to select it")
	longAnnounced.Do(func() {
		pkg := strings.TrimSuffix(filepath.Base(os.Args[0]), ".test")
		announce(fmt.Sprintf("SKIP\tthe long tests of %s: -v names them, and -run . runs them\n", pkg))
		preventCaching(t)
	})
	t.Skip("long: runs if -run selects it")
}
