package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

func openLog(t *testing.T) *Store {
	t.Helper()
	s, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

// appendChange changes a few of a list's items, appends it, and returns it with the file.
func appendChange(t *testing.T, s *Store, rng *rand.Rand, items []string) (next []string, raw []byte) {
	t.Helper()
	next = slices.Clone(items)
	for range 1 + rng.IntN(3) {
		next = slices.Insert(next, rng.IntN(len(next)+1), fmt.Sprintf("é%c, \"<%d>\n", 'à'+rng.IntN(9), rng.Uint64()))
	}
	next = next[max(0, len(next)-100):]
	if err := s.Append(State, next); err != nil {
		t.Fatal(err)
	}
	raw, err := os.ReadFile(s.path(State))
	if err != nil {
		t.Fatal(err)
	}
	return next, raw
}

func TestALogGivesBackEachVersionForLittleWear(t *testing.T) {
	s, rng := openLog(t), rand.New(rand.NewPCG(1, 2))
	var items []string
	size, written, charged, whole := 0, 0, 0, 0
	for i := range 300 {
		next, raw := appendChange(t, s, rng, items)
		if got, found := Load[[]string](s, State); found != Intact || !slices.Equal(got, next) {
			t.Fatalf("version %d came back as %q", i, got)
		}
		if len(raw) < size { // a new snapshot
			size = 0
		}
		written, charged, whole = written+len(raw)-size, charged+Wear(items, next)-pageBytes, whole+len(bodyOf(next))
		if items, size = next, len(raw); size > maxEntryBytes+2*len(bodyOf(next)) {
			t.Fatalf("the log has grown to %d bytes", size)
		}
	}
	if written > charged || 5*charged > whole {
		t.Errorf("%d bytes were written and %d charged, where whole files take %d", written, charged, whole)
	}
}

func TestALogThatIsCutShortOrDamagedGivesTheVersionBefore(t *testing.T) {
	s, rng := openLog(t), rand.New(rand.NewPCG(3, 4))
	var versions [][]string
	var ends []int
	var items []string
	var raw []byte
	for range 4 {
		items, raw = appendChange(t, s, rng, items)
		versions, ends = append(versions, items), append(ends, len(raw))
	}
	for at := ends[0]; at < len(raw); at += 3 {
		whole, _ := slices.BinarySearch(ends, at+1)
		flipped := bytes.Clone(raw)
		flipped[at] ^= 1
		for i, spoiled := range [][]byte{raw[:at], flipped} {
			if err := os.WriteFile(s.path(State), spoiled, 0o600); err != nil {
				t.Fatal(err)
			}
			got, _ := Load[[]string](s, State)
			if reported := i == 1 || !slices.Contains(ends, at); !slices.Equal(got, versions[whole-1]) || s.Troubled(State) != reported {
				t.Fatalf("spoiled at %d of %v, it gives %q and the faults %v", at, ends, got, s.Faults())
			}
			want, _ := appendChange(t, s, rng, got)
			if got, _ := Load[[]string](s, State); !slices.Equal(got, want) || s.Troubled(State) {
				t.Fatalf("spoiled at %d of %v, the next version is lost", at, ends)
			}
		}
	}
}

func FuzzAnEditMakesItsText(f *testing.F) {
	f.Add("north, south, east, west, and some more regions, é", "west, and some more regions, è, north")
	f.Add("", `[{"at":9,"copy":9223372036854775807}]`)
	f.Fuzz(func(t *testing.T, a, b string) {
		applyEdit([]byte(a), []byte(b))
		old, want := bodyOf(a), bodyOf(b)
		if got, _ := applyEdit(old, editOf(old, want).encode()); !bytes.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}
