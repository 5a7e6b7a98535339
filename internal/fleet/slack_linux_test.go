package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestNodesGetTheSlackAndTheFleetsProgramKeepsItsOwn(t *testing.T) {
	program, own := filepath.Join(t.TempDir(), "node"), slackOf(t, "/proc/self/timerslack_ns")
	if err := os.WriteFile(program, []byte("#!/bin/sh\ncat /proc/self/timerslack_ns > \"$0.slack\"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	f := New(program)
	defer f.Close()
	p, err := f.Start(Node{})
	if err != nil {
		t.Fatal(err)
	}
	<-p.Done()
	if got := slackOf(t, program+".slack"); got != timerSlack || slackOf(t, "/proc/self/timerslack_ns") != own {
		t.Errorf("the node's slack is %v", got)
	}
}

func slackOf(t *testing.T, path string) (slack time.Duration) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscan(string(text), &slack)
	}
	if err != nil {
		t.Fatal(err)
	}
	return slack
}
