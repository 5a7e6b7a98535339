package durability

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

// command runs the program to its end.
func command(t *testing.T, args ...string) (code int, output string) {
	t.Helper()
	program := testenv.Tidepool(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, args...)
	text, _ := cmd.CombinedOutput() // the code tells
	return cmd.ProcessState.ExitCode(), string(text)
}

func (r *router) command(words ...string) (code int, output string) {
	r.t.Helper()
	return command(r.t, append(words, "--http", r.Addr, "--data", r.disk.Dir)...)
}

func (m testMesh) refusesToStart(t *testing.T, disk *faultydisk.Disk) {
	t.Helper()
	if code, text := command(t, m.plan(t, disk).cmd.Args[1:]...); code != 1 || !strings.Contains(text, "tidepool key settle") {
		t.Fatalf("the start gave %d: %s", code, text)
	}
}

func (m testMesh) settle(t *testing.T, disk *faultydisk.Disk, choice string) {
	t.Helper()
	if code, text := command(t, "key", "settle", choice, "--mesh", m.path, "--data", disk.Dir); code != 0 {
		t.Fatal(text)
	}
}

// midReplacement has retired keyA, and moved on from keyB to keyC.
func (m testMesh) midReplacement(t *testing.T) *faultydisk.Disk {
	r := m.start(t, emptyDisk(t))
	defer r.kill()
	r.replaceKey(keyA, keyB)
	must(t, cmp.Or(r.key(tidepool.KeyInstall, keyC), r.key(tidepool.KeyUse, keyC)))
	return r.disk
}

func TestNoMeshFileUndoesAKeyStep(t *testing.T) {
	m := newMesh(t)
	disk := m.midReplacement(t)
	for _, file := range [][]mesh.Key{{keyA}, {keyB}, {keyC}, {keyB}, {keyA, keyB}, {keyB, keyA}, {keyC, keyA}} {
		m.putKeys(t, file[0], file[1:]...)
		r := m.start(t, disk)
		r.hasKeys(keyC, keyB)
		r.kill()
	}
}

func TestAKeyThatTheRouterNeverHeldStopsTheStartUntilItIsSettled(t *testing.T) {
	m := newMesh(t)
	base := m.midReplacement(t)
	for _, file := range [][]mesh.Key{{keyD}, {keyB, keyD}} {
		m.putKeys(t, file[0], file[1:]...)
		for choice, want := range map[string][]mesh.Key{"file": file, "steps": {keyC, keyB}} {
			disk := base.AfterCrash(t)
			m.refusesToStart(t, disk)
			m.settle(t, disk, choice)
			m.start(t, disk).hasKeys(want...)
		}
	}
}

func TestSettlingNeedsTheFolderOfAStoppedNode(t *testing.T) {
	m := newMesh(t)
	for dir, cause := range map[string]string{t.TempDir(): "needs a node's data folder", m.start(t, emptyDisk(t)).disk.Dir: "stop it first"} {
		if code, text := command(t, "key", "settle", "file", "--mesh", m.path, "--data", dir); code != 1 || !strings.Contains(text, cause) {
			t.Errorf("got %d: %s, want %q", code, text, cause)
		}
	}
}

func TestUntilItsFirstKeyStepARouterGoesByTheMeshFile(t *testing.T) {
	m, disk := newMesh(t), emptyDisk(t)
	m.start(t, disk).kill()
	m.putKeys(t, keyB, keyC)
	m.start(t, disk).hasKeys(keyB, keyC)
}

// The release had keyB in use and keyC installed, and the mesh file names keyC.
func TestAnUpgradeKeepsTheKeyThatTheReleaseRanWith(t *testing.T) {
	m := newMesh(t)
	m.putKeys(t, keyC)
	for name, c := range map[string]struct {
		overruled             bool
		savedUnder, lastStart mesh.Key
		want                  []mesh.Key
	}{
		"612102d started under the edit":    {true, keyA, keyA, []mesh.Key{keyC}},
		"an earlier one did":                {false, keyA, keyC, []mesh.Key{keyC}},
		"no start has seen the edit":        {false, keyA, keyA, []mesh.Key{keyB, keyC}},
		"the steps came after such a start": {false, keyC, keyC, []mesh.Key{keyB, keyC}},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			folder, err := store.Open(dir)
			must(t, err)
			folder.LoadToken()
			ring := map[string]any{"keys": []mesh.Key{keyB, keyC}, "file_keys": []string{c.savedUnder.String()}, "overruled": c.overruled}
			must(t, cmp.Or(folder.Save(store.Keys, ring), folder.Save(store.State, map[string]any{"key": c.lastStart.String()}), folder.Close()))
			for range 2 {
				r := m.start(t, faultydisk.New(t, dir))
				r.hasKeys(c.want...)
				r.kill()
			}
		})
	}
}

func TestAKeyStepIsRefusedIfItsSpareIs(t *testing.T) {
	m, disk := newMesh(t), emptyDisk(t)
	r := m.start(t, disk)
	must(t, cmp.Or(r.key(tidepool.KeyInstall, keyB), r.key(tidepool.KeyUse, keyB)))
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
		return when(c.Name == "write" && strings.HasPrefix(c.File, ".keys.spare"), faultydisk.Full)
	})
	if err := r.key(tidepool.KeyRetire, keyA); err == nil || errors.Is(err, tidepool.ErrOutcomeUnknown) {
		t.Errorf("the step gave %v", err)
	}
	r.kill()
	m.start(t, disk.AfterPowerCut(t)).hasKeys(keyB, keyA)
}

func TestWithBothCopiesOfTheKeysLostNoRetiredKeyReturnsUnasked(t *testing.T) {
	m := newMesh(t)
	base := m.midReplacement(t)
	for _, disk := range []*faultydisk.Disk{
		damage(t, base.AfterCrash(t), store.Keys, store.SpareKeys),
		damage(t, remove(t, base.AfterCrash(t), store.Keys), store.SpareKeys),
		damage(t, remove(t, base.AfterCrash(t), store.SpareKeys), store.Keys),
	} {
		m.putKeys(t, keyA)
		m.refusesToStart(t, disk)
		m.refusesToStart(t, remove(t, disk, "keys.damaged", "keys.spare.damaged"))
		m.putKeys(t, keyC)
		m.settle(t, disk, "file")
		m.start(t, disk).hasKeys(keyC)
	}
}

// folderOfTheFirstRelease has a ring that afe30fa saved under a mesh file with keyA. That release noted no start's key, and kept no spare.
func folderOfTheFirstRelease(t *testing.T, keys []mesh.Key, retired ...string) *faultydisk.Disk {
	dir := t.TempDir()
	folder, err := store.Open(dir)
	must(t, err)
	folder.LoadToken()
	must(t, cmp.Or(folder.Save(store.Keys, map[string]any{"keys": keys, "retired": retired, "file_keys": []string{keyA.String()}}), folder.Close()))
	return remove(t, faultydisk.New(t, dir), store.SpareKeys)
}

func TestAnUpgradeFromTheFirstReleaseKeepsAKeyThatItTookFromTheFile(t *testing.T) {
	m := newMesh(t)
	for _, c := range []struct {
		file       mesh.Key
		ring, want []mesh.Key
	}{
		{keyC, []mesh.Key{keyA, keyC}, []mesh.Key{keyC}},
		{keyC, []mesh.Key{keyB, keyA, keyC}, []mesh.Key{keyC}},
		{keyA, []mesh.Key{keyA, keyC}, []mesh.Key{keyA, keyC}},
		{keyA, []mesh.Key{keyC, keyA}, []mesh.Key{keyC, keyA}},
		{keyC, []mesh.Key{keyB, keyC, keyA}, []mesh.Key{keyB, keyC, keyA}},
	} {
		m.putKeys(t, c.file)
		m.start(t, folderOfTheFirstRelease(t, c.ring)).hasKeys(c.want...)
	}
}

// Steps put keyB in use, and the file then put keyC in use. The folder is the same if the file named keyC before the steps went on to keyB.
func TestAnUpgradeThatCannotTellWhichKeyRanLastUsesNeitherUntilAStepSays(t *testing.T) {
	m := newMesh(t)
	m.putKeys(t, keyC)
	for step, want := range map[tidepool.KeyStep][]mesh.Key{tidepool.KeyUse: {keyC, keyB}, tidepool.KeyRetire: {keyB}} {
		disk := folderOfTheFirstRelease(t, []mesh.Key{keyB, keyC}, keyA.String())
		m.start(t, disk).kill()
		r := m.start(t, disk, "--join", lonelyAddress())
		r.hasKeys(keyB, keyC)
		sent := func() bool {
			status, err := r.Status(t.Context())
			must(t, err)
			return status.Traffic.SentPackets > 0
		}
		if time.Sleep(epoch / 4); sent() || r.key(tidepool.KeyInstall, keyD) == nil {
			t.Error("it goes on under a key that may have been given up")
		}
		must(t, r.key(step, keyC))
		r.await("sent", sent)
		r.kill()
		r = m.start(t, disk)
		r.await("sent after a restart", sent)
		r.hasKeys(want...)
	}
}

// 612102d goes by a ring only if that names the mesh file's keys as of its write, or has retired them.
func TestARingInMidReplacementTells612102dToGoByIt(t *testing.T) {
	m := newMesh(t)
	r := m.start(t, emptyDisk(t))
	must(t, cmp.Or(r.key(tidepool.KeyInstall, keyB), r.key(tidepool.KeyUse, keyB)))
	ring, err := os.ReadFile(filepath.Join(r.disk.Dir, string(store.Keys)))
	if must(t, err); !strings.Contains(string(ring), keyA.String()) {
		err = errors.New("it would take the mesh file for a later edit, and undo both steps")
	}
	testenv.KnownBug(t, 2010, err)
}

func TestKeysThatWereOnceDamagedCanStillBeForgotten(t *testing.T) {
	m := newMesh(t)
	disk := damage(t, m.midReplacement(t), store.Keys)
	m.start(t, disk).kill()
	r, restored := m.start(t, remove(t, disk, store.Keys, store.SpareKeys)), emptyDisk(t)
	r.hasKeys(keyA)
	must(t, restoreFrom(t, restored.Dir, r.savedCopy()))
	m.start(t, restored).hasKeys(keyA)
}
