package testenv

import (
	"os/exec"
	"runtime"
	"strings"
	"testing"
)

func TestPlainGoTestSaysEveryTimeThatItSkipsLongTests(t *testing.T) {
	Need(t, runtime.GOOS == "linux", "Linux")
	for run := range 2 {
		out, err := goTest("", "long")
		if err != nil || !strings.Contains(out, "SKIP\tthe long tests of long") {
			t.Fatalf("run %d: error %v, output:\n%s", run, err, out)
		}
	}
}

func TestALongTestThatIsNotSelectedFailsInCI(t *testing.T) {
	out, err := goTest("true", "long")
	if err == nil || !strings.Contains(out, "nothing may be skipped in CI") {
		t.Fatalf("error %v, output:\n%s", err, out)
	}
}

func TestALongTestRunsIfSelected(t *testing.T) {
	for _, pattern := range []string{".", "TestLong"} {
		out, err := exec.Command("go", "test", "-run", pattern, "./testdata/long").CombinedOutput()
		if err == nil || !strings.Contains(string(out), "the long test ran") {
			t.Errorf("-run %s: error %v, output:\n%s", pattern, err, out)
		}
	}
}
