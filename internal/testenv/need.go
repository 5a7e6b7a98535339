// Package testenv gives tests what lies outside the Go process: root, other
// programs, Tidepool's own executables, and time for the long ones.
package testenv

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// Need skips the test unless ok, and names what was missing, such as "root".
// With CI=true it fails instead, so that CI cannot pass by testing less.
func Need(t testing.TB, ok bool, what string) {
	t.Helper()
	if ok {
		return
	}
	failInCI(t, what)
	announce(fmt.Sprintf("SKIP\t%s needs %s\n", t.Name(), what))
	preventCaching(t)
	t.Skipf("needs %s", what)
}

// failInCI ends a test that is about to skip for lack of something.
func failInCI(t testing.TB, what string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("needs %s, and nothing may be skipped in CI", what)
	}
}

// NeedRoot is Need for a test that must run as root.
func NeedRoot(t testing.TB) {
	t.Helper()
	Need(t, os.Geteuid() == 0, "root")
}

// NeedProgram is Need for a program on PATH. It returns the program's path.
func NeedProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	Need(t, err == nil, name+" on PATH")
	return path
}

// announce writes to the go command's own standard error, because without -v
// `go test ./...` discards everything that a passing package prints. This
// needs Linux's /proc; elsewhere only -v shows the skips.
func announce(line string) {
	if testing.Verbose() {
		return
	}
	stderr, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/2", os.Getppid()), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return
	}
	defer stderr.Close()
	fmt.Fprint(stderr, line)
}

// preventCaching makes the next `go test` run this package again, to repeat
// the notice or to use a tool installed since. The go command never caches a
// run that opened a file of the module whose modification time is not yet past.
func preventCaching(t testing.TB) {
	t.Helper()
	marker := filepath.Join(must(t, workDir), "skipped")
	if err := os.WriteFile(marker, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	if err := os.Chtimes(marker, time.Time{}, time.Now().Add(time.Hour)); err != nil {
		t.Fatal(err)
	}
}
