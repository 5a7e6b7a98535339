package store

import (
	"os"
	"slices"
	"testing"
)

// A spare is behind after a crash between the two writes, or a time under a release that kept none.
func TestASpareIsRestoredOnlyIfItIsSurelyTheDamagedVersion(t *testing.T) {
	s := open(t, t.TempDir())
	older, err := encode(record{"a": 1})
	must(t, err)
	later, err := encode(record{"a": 2})
	must(t, err)
	load := func(damaged, spare []byte) (got, offered record) {
		must(t, s.unlink(OfferedRecord))
		must(t, os.WriteFile(s.path(Record), damaged, 0o600))
		must(t, os.WriteFile(s.path(SpareRecord), spare, 0o600))
		got, _ = Load[record](s, Record)
		offered, _ = Load[record](s, OfferedRecord)
		if kept, _ := os.ReadFile(s.path(Record + asideSuffix)); string(kept) != string(damaged) {
			t.Errorf("%q was not set aside", damaged)
		}
		return got, offered
	}
	checksumEnd := slices.Index(later, '\n')
	for i := range later {
		flipped := slices.Clone(later)
		flipped[i] ^= 0x80
		for damaged, telling := range map[string]bool{string(flipped): true, string(later[:i]): i >= checksumEnd} {
			if got, offered := load([]byte(damaged), older); got != nil || offered["a"] != 1 {
				t.Errorf("%q beside an older spare gave %v, and offers %v", damaged, got, offered)
			}
			if got, offered := load([]byte(damaged), later); (got["a"] == 2) != telling || (offered["a"] == 2) == telling {
				t.Errorf("%q beside its own spare gave %v, and offers %v", damaged, got, offered)
			}
		}
	}
}
