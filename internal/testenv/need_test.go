package testenv

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
)

// goTest runs a package of testdata: "lacking" needs a program which nobody has, and "long" has a long test.
func goTest(ci, pkg string) (string, error) {
	cmd := exec.Command("go", "test", "./testdata/"+pkg)
	cmd.Env = append(os.Environ(), "CI="+ci)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func TestPlainGoTestNamesTheSkipEveryTime(t *testing.T) {
	Need(t, runtime.GOOS == "linux", "Linux")
	for run := range 2 {
		out, err := goTest("", "lacking")
		if err != nil || !strings.Contains(out, "SKIP\tTestLacking needs no-such-program on PATH") {
			t.Fatalf("run %d: error %v, output:\n%s", run, err, out)
		}
	}
}

func TestASkipFailsInCI(t *testing.T) {
	out, err := goTest("true", "lacking")
	if err == nil || !strings.Contains(out, "nothing may be skipped in CI") {
		t.Fatalf("error %v, output:\n%s", err, out)
	}
}
