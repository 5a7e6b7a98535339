package store

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

type record = map[string]float64

func open(t *testing.T, dir string) *Store {
	t.Helper()
	s, err := Open(dir)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSavedFilesComeBack(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "folder")
	s := open(t, dir)
	if _, found := Load[record](s, Record); found != Absent {
		t.Fatalf("an empty folder gave %v", found)
	}
	token, want := s.LoadToken(), record{"uplink": 18.5}
	must(t, s.Save(Record, want))
	must(t, s.Close())

	s = open(t, dir)
	if got, found := Load[record](s, Record); found != Intact || !maps.Equal(got, want) {
		t.Errorf("got %v, %v", got, found)
	}
	if s.LoadToken() != token || s.Writes() != 0 || len(s.Faults()) != 0 {
		t.Errorf("a clean restart changed the token, wrote %d times or found %v", s.Writes(), s.Faults())
	}
}

func TestFormatIsFixed(t *testing.T) {
	raw, err := encode(record{"a": 1})
	must(t, err)
	if want := "tidepool format 1 crc32 74e8a346\n{\"a\":1}\n"; string(raw) != want {
		t.Errorf("got %q, want %q", raw, want)
	}
}

func TestSecondNodeIsLockedOut(t *testing.T) {
	dir := t.TempDir()
	open(t, dir)
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("got %v", err)
	}
}

func TestNoCutOrFlippedBitChangesAValue(t *testing.T) {
	want := record{"uplink": 18.5, "loss": 0.002}
	raw, err := encode(want)
	must(t, err)
	for i := range raw {
		if decode(raw[:i], new(record)) == nil {
			t.Errorf("the first %d bytes passed", i)
		}
		for bit := range 8 {
			flipped := slices.Clone(raw)
			flipped[i] ^= 1 << bit
			var got record
			if decode(flipped, &got) == nil && !maps.Equal(got, want) {
				t.Errorf("bit %d of byte %d gave %v", bit, i, got)
			}
		}
	}
}

func TestDamagedFileIsSetAsideAndReportedUntilRewritten(t *testing.T) {
	for name, content := range map[string]string{
		"empty":        "",
		"zeros":        strings.Repeat("\x00", 4096),
		"newer format": "tidepool format 2 crc32 00000000\n",
		"huge":         strings.Repeat("x", 2*maxFileBytes),
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			must(t, os.WriteFile(filepath.Join(dir, "record"), []byte(content), 0o600))
			for start := range 2 {
				s := open(t, dir)
				if _, found := Load[record](s, Record); found != Damaged || len(s.Faults()) != 1 {
					t.Fatalf("start %d: %v, faults %v", start, found, s.Faults())
				}
				must(t, s.Close())
			}
			if kept, _ := os.ReadFile(filepath.Join(dir, "record.damaged")); string(kept) != content {
				t.Error("the damaged file was not kept")
			}
			s := open(t, dir)
			Load[record](s, Record)
			must(t, s.Confirm(Record, record{}))
			if _, found := Load[record](s, Record); found != Intact || len(s.Faults()) != 0 {
				t.Errorf("after a write: %v, faults %v", found, s.Faults())
			}
		})
	}
}

func TestTruncatedTokenIsReplaced(t *testing.T) {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "token"), []byte("ab"), 0o600))
	token := open(t, dir).LoadToken()
	if onDisk, err := ReadToken(dir); err != nil || onDisk != token {
		t.Errorf("the disk has %q (%v), the node %q", onDisk, err, token)
	}
	if info, err := os.Stat(filepath.Join(dir, "token")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the token is not private: %v, %v", info, err)
	}
}

func TestRewrittenFileIsPrivateAgain(t *testing.T) {
	s := open(t, t.TempDir())
	must(t, s.Save(Keys, record{}))
	must(t, os.Chmod(s.path(Keys), 0o644))
	must(t, s.Save(Keys, record{}))
	if info, err := os.Stat(s.path(Keys)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("got %v, %v", info.Mode(), err)
	}
}

func TestOnlyLeftoversAreRemoved(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{".record8812345", ".recordings", "notes"} {
		must(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	open(t, dir)
	left, err := filepath.Glob(filepath.Join(dir, "*"))
	must(t, err)
	if want := []string{filepath.Join(dir, ".recordings"), filepath.Join(dir, "notes")}; !slices.Equal(left, want) {
		t.Errorf("left %v", left)
	}
}

func FuzzDecode(f *testing.F) {
	seed, _ := encode(record{"a": 1})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, raw []byte) {
		var first, second record
		if decode(raw, &first) != nil {
			return
		}
		if !bytes.HasPrefix(raw, []byte("tidepool")) {
			t.Fatal("accepted without a header")
		}
		again, err := encode(first)
		must(t, err)
		if err := decode(again, &second); err != nil || !maps.Equal(first, second) {
			t.Fatalf("%v became %v (%v)", first, second, err)
		}
	})
}

func TestTextThatHTMLWouldEscapeTakesNoMoreRoom(t *testing.T) {
	const documents, bytesEach = 32, 24 << 10
	for _, text := range []string{"<", "\"", "\n"} {
		must(t, open(t, t.TempDir()).Confirm(Revisions, slices.Repeat([]string{strings.Repeat(text, bytesEach)}, documents)))
	}
}
