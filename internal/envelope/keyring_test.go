package envelope

import (
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
)

// rotated is a ring that started from a mesh file with keyA and has moved to keyB. Each step is taken twice.
func rotated(t *testing.T) Keyring {
	t.Helper()
	ring := Keyring{Keys: []mesh.Key{keyA}}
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
	full := Keyring{Keys: []mesh.Key{{4}, {5}, {6}, {7}}}
	if _, err := full.Install(keyA); err == nil {
		t.Error("installed a fifth key")
	}
}

func TestAKeyStaysRetiredHoweverManyFollow(t *testing.T) {
	ring := rotated(t)
	for i := range 100 {
		key := mesh.Key{0, byte(i)}
		ring, _ = ring.Install(key)
		ring, _ = ring.Retire(key.String())
	}
	if _, err := ring.Replace([]mesh.Key{keyA, keyB}); len(ring.Retired) != 101 || err == nil {
		t.Errorf("%d are retired, and a mesh file with the first of them gives %v", len(ring.Retired), err)
	}
	if got, err := ring.Replace([]mesh.Key{keyC, keyA}); err != nil || !slices.Equal(got.Keys, []mesh.Key{keyC}) {
		t.Errorf("a mesh file that accepts it gives %v, %v", got.Keys, err)
	}
}

func TestAKeyThatTheMeshFileListsTwiceIsRetiredInOneStep(t *testing.T) {
	inUse, old := mesh.Key{1}, mesh.Key{2}
	if ring, err := (Keyring{Keys: []mesh.Key{inUse, old, old}}).Retire(old.String()); err != nil || len(ring.Keys) != 1 {
		t.Errorf("the keys are %v (%v)", ring.Keys, err)
	}
}
