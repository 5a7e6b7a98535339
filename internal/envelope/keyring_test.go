package envelope

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
)

// rotated is a ring that started from a mesh file with keyA and has moved to keyB. Each step is taken twice.
func rotated(t *testing.T) Keyring {
	t.Helper()
	ring := Keyring{}.Resume([]mesh.Key{keyA})
	step := func(next Keyring, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		ring = next
	}
	step(ring.Install(keyB))
	step(ring.Install(keyB))
	step(ring.Use(keyB.String()))
	step(ring.Use(keyB.String()))
	step(ring.Retire(keyA.String()))
	step(ring.Retire(keyA.String()))
	return ring
}

func TestRestartAfterRotation(t *testing.T) {
	for name, c := range map[string]struct{ file, want []mesh.Key }{
		"mesh file unchanged":        {[]mesh.Key{keyA}, []mesh.Key{keyB}},
		"mesh file a step behind":    {[]mesh.Key{keyA, keyB}, []mesh.Key{keyB}},
		"mesh file accepts retired":  {[]mesh.Key{keyB, keyA}, []mesh.Key{keyB}},
		"mesh file with a third key": {[]mesh.Key{keyC}, []mesh.Key{keyC}},
	} {
		if got := rotated(t).Resume(c.file).Keys; !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestStepsOutOfOrderAreRefused(t *testing.T) {
	ring := rotated(t)
	if _, err := ring.Use(keyC.String()); err == nil {
		t.Error("used a key that is not installed")
	}
	if _, err := ring.Retire(keyB.String()); err == nil {
		t.Error("retired the key in use")
	}
	if _, err := ring.Retire(keyC.String()); err == nil {
		t.Error("retired an unknown key")
	}
	full := Keyring{}.Resume([]mesh.Key{{4}, {5}, {6}, {7}})
	if _, err := full.Install(keyA); err == nil {
		t.Error("installed a fifth key")
	}
}

// A service that gets a copy of the mesh file at its start cannot see whether an edit came before a step.
func TestAnEditThatOnlyFollowsTheStepsTakesNoneBack(t *testing.T) {
	must := func(r Keyring, err error) Keyring {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	installed := must(rotated(t).Install(keyC))
	used := must(installed.Use(keyC.String()))
	undone := must(must(rotated(t).Install(keyA)).Use(keyA.String()))
	unretired := must(must(Keyring{}.Resume([]mesh.Key{keyA}).Install(keyB)).Use(keyB.String()))
	for name, c := range map[string]struct {
		ring       Keyring
		file, want []mesh.Key
	}{
		"the next key is installed":        {installed, []mesh.Key{keyB}, []mesh.Key{keyB, keyC}},
		"the next key is in use":           {used, []mesh.Key{keyB}, []mesh.Key{keyC, keyB}},
		"the replacement was undone":       {undone, []mesh.Key{keyB}, []mesh.Key{keyA, keyB}},
		"the file is ahead of the steps":   {installed, []mesh.Key{keyC, keyB}, []mesh.Key{keyC, keyB}},
		"the file drops the old key":       {unretired, []mesh.Key{keyB}, []mesh.Key{keyB}},
		"the file overrules an undone use": {must(unretired.Use(keyA.String())), []mesh.Key{keyB}, []mesh.Key{keyB}},
	} {
		if got := c.ring.Resume(c.file).Keys; !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAKeyStaysRetiredHoweverManyFollow(t *testing.T) {
	ring := rotated(t)
	for i := range 100 {
		key := mesh.Key{0, byte(i)}
		ring, _ = ring.Install(key)
		ring, _ = ring.Retire(key.String())
	}
	if got := ring.Resume([]mesh.Key{keyA, keyB}).Keys; len(ring.Retired) != 101 || slices.Contains(got, keyA) {
		t.Errorf("%d are retired, and the keys are %v", len(ring.Retired), got)
	}
}

// The operator takes steps in any order, and puts a key in the mesh file whenever it is the only one left.
func TestNoRestartChangesTheKeysOfAnOperatorWhoFollowsTheGuide(t *testing.T) {
	keys := []mesh.Key{keyA, keyB, keyC, {9}}
	for seed := range uint64(2000) {
		rng, file := rand.New(rand.NewPCG(seed, 0)), keys[:1]
		ring := Keyring{}.Resume(file)
		for range 60 {
			switch key := keys[rng.IntN(len(keys))]; rng.IntN(8) { // a step that is refused changes nothing
			case 0:
				ring, _ = ring.Install(key)
			case 1, 2:
				ring, _ = ring.Use(key.String())
			case 3, 4, 5:
				ring, _ = ring.Retire(key.String())
			case 6:
				if len(ring.Keys) == 1 {
					file = ring.Keys
				}
			}
			restarted := ring.Resume(file)
			if !slices.Equal(restarted.Keys, ring.Keys) {
				t.Fatalf("seed %d: with %v in the file, %+v became %v", seed, file, ring, restarted.Keys)
			}
			if rng.IntN(20) == 0 {
				ring = restarted
			}
		}
	}
}

func TestAKeyThatAReleaseInstalledAndThenTookFromTheFileStaysInUse(t *testing.T) {
	saved, file := Keyring{Keys: []mesh.Key{keyB, keyC}, Retired: []string{keyA.String()}, FileKeys: []string{keyA.String()}}, []mesh.Key{keyC}
	resume := func(r Keyring) error {
		if got := r.Resume(file).Keys; !slices.Equal(got, file) {
			return fmt.Errorf("got %v", got)
		}
		return nil
	}
	noted := saved.AfterStartUnder(keyC.String(), file)
	if err := errors.Join(resume(noted), resume(noted.AfterStart(file))); err != nil {
		t.Error(err)
	}
	testenv.KnownBug(t, 356, resume(saved.AfterStartUnder("", file)))
}
