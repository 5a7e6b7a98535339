package testenv

import "testing"

// KnownBug marks one failure as expected. The test runs in full, and passes the
// symptom of that open bug as failure, or nil if it did not show. A bug that no
// longer shows fails the test, so that the mark cannot outlive it.
func KnownBug(t testing.TB, bug int, failure error) {
	t.Helper()
	if failure == nil {
		t.Errorf("bug %d no longer shows: make this an ordinary test, and take it off the known issues in README.md", bug)
		return
	}
	t.Logf("expected failure, bug %d: %v", bug, failure)
}
