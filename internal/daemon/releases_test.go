package daemon

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/store"
)

// Each release wrote its folder as one of three routers, with a revision in force, in the middle of a second key change.
func TestAFolderOfEachReleaseOpensWhole(t *testing.T) {
	for release, keys := range map[string]string{
		"afe30fa": "[66159724 671b0d2a] [08ceb74f]",
		"7d73c8b": "[1fca9b65 190f26c3] [401ceb55]",
		"81f6c7e": "[ec5c10c3 24f7392e] [c2840e56]",
		"3d43e06": "[bb5205f0 e1670617] [a0d6324b]",
	} {
		t.Run(release, func(t *testing.T) {
			d := openCopy(t, release+"/data")
			if token, err := store.ReadToken(filepath.Join("testdata", release, "data")); err != nil || token != *d.token.Load() {
				t.Errorf("the token is another: %v", err)
			}
			if got := fmt.Sprint(d.keys.Keys, d.keys.Retired); got != keys {
				t.Errorf("the keys, and those retired, are %s", got)
			}
			if d.Record().Len() != 4 || d.Record().SetAt("clients").Year() != 2027 {
				t.Errorf("the record is %+v", d.Record())
			}
			if _, newest := d.Revisions(); newest.Number != 1 || !slices.Equal(d.cfg.Join, []string{"127.0.0.1:7440"}) {
				t.Errorf("the newest revision is %d, and --join %v", newest.Number, d.cfg.Join)
			}
			if saved := d.node.Saved(); saved.Memory.Count != 3 || len(saved.Contacts) != 2 || len(d.store.Faults()) > 0 {
				t.Errorf("the state is %+v, with faults %v", saved, d.store.Faults())
			}
		})
	}
}

func TestEachRestoreOfAReleasesFolderIsTheSameRouter(t *testing.T) {
	tagOf := func(release string) uint32 { return openCopy(t, release+"/data").node.Saved().Origin.Tag }
	if first, again, other := tagOf("3d43e06"), tagOf("3d43e06"), tagOf("81f6c7e"); first != again || first == other {
		t.Errorf("its tag is %d and then %d, and another router's %d", first, again, other)
	}
}
