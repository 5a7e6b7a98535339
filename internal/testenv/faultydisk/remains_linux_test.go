package faultydisk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAPowerCutMayKeepAnyOneChangeAndHalfOfAWrite(t *testing.T) {
	d := Remains{"log": "ab", "old": "x"}.Disk(t)
	must(t, os.WriteFile(filepath.Join(d.Dir, "log"), []byte("abcd"), 0o600))
	must(t, os.Remove(filepath.Join(d.Dir, "old")))
	var got []string
	for _, r := range d.Outcomes() {
		got = append(got, fmt.Sprint(r))
	}
	slices.Sort(got)
	if got, want := fmt.Sprint(slices.Compact(got)), "[map[log:ab old:x] map[log:ab] map[log:abc old:x] map[log:abc] map[log:abcd]]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestASyncAfterAFailedOneSavesNothing(t *testing.T) {
	d := Remains{"log": "ab"}.Disk(t)
	must(t, os.WriteFile(filepath.Join(d.Dir, "log"), []byte("abcd"), 0o600))
	for _, fate := range []Fate{Fails, Works} {
		d.Decide(func(Call) Fate { return fate })
		d.fateOf(Call{"sync", "log"})
	}
	if got, err := os.ReadFile(filepath.Join(d.AfterPowerCut(t).Dir, "log")); string(got) != "ab" {
		t.Errorf("the log has %q (%v)", got, err)
	}
}
