package durability

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

func backUp(t *testing.T, dir, backup string) error {
	return exec.Command(testenv.Tidepool(t), "backup", backup, "--data", dir).Run()
}

func restoreFrom(t *testing.T, dir, backup string) error {
	return exec.Command(testenv.Tidepool(t), "restore", backup, "--data", dir).Run()
}

var failureOrKill = map[string]faultydisk.Fate{"a failure": faultydisk.Fails, "a kill": faultydisk.Kills}

// struck runs a command on a disk that gives one call a fate. It reports whether the command came so far, and whether it succeeded.
func struck(t *testing.T, disk *faultydisk.Disk, at int, fate faultydisk.Fate, words ...string) (reached, succeeded bool) {
	calls, cmd := 0, exec.Command(testenv.Tidepool(t), words...)
	disk.Decide(func(faultydisk.Call) faultydisk.Fate {
		calls++
		return when(calls == at+1, fate)
	})
	disk.Start(t, cmd)
	err := cmd.Wait()
	disk.Decide(nil)
	return calls > at, err == nil
}

// folderOf has every file of a data folder, sound and made from a text, and a subfolder.
func folderOf(t *testing.T, text string) string {
	dir := t.TempDir()
	folder, err := store.Open(dir)
	must(t, cmp.Or(err, os.Mkdir(filepath.Join(dir, "lost+found"), 0o700)))
	defer folder.Close()
	for _, f := range []store.File{store.Record, store.OfferedRecord, store.State, store.Keys, store.Revisions, store.Join, store.Word, store.History} {
		must(t, folder.Confirm(f, map[string]string{"text": text}))
	}
	must(t, folder.Confirm(store.Privacy, mesh.Privacy{Withheld: []string{"loss"}}))
	must(t, os.WriteFile(filepath.Join(dir, string(store.Token)), fmt.Appendf(nil, "%x", sha256.Sum256([]byte(text))), 0o600))
	return dir
}

// textsIn leaves out a backup's manifest, and a folder's mark of its spare: neither is copied.
func textsIn(dir string) map[string]string {
	texts := map[string]string{}
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if text, err := os.ReadFile(filepath.Join(dir, e.Name())); err == nil && e.Name() != "manifest" && e.Name() != ".record0-spare-is-current" {
			texts[e.Name()] = string(text)
		}
	}
	return texts
}

func TestABackupIsWholeOrAbsentAndCanBeRepeated(t *testing.T) {
	testenv.Long(t)
	dir, newer := folderOf(t, "old"), folderOf(t, "new")
	for how, fate := range failureOrKill {
		atEachCall(t, how, func(t *testing.T, at int) bool {
			disk := emptyDisk(t)
			backup := filepath.Join(disk.Dir, "copy")
			reached, succeeded := struck(t, disk, at, fate, "backup", backup, "--data", dir)
			if !succeeded && len(textsIn(backup)) == 0 {
				must(t, backUp(t, dir, backup))
			}
			if backUp(t, newer, backup) == nil || !maps.Equal(textsIn(backup), textsIn(dir)) {
				t.Fatalf("after a mishap at call %d, a second backup of the same name was not refused, or there is %v", at, textsIn(backup))
			}
			return reached
		})
	}
	if backUp(t, filepath.Join(dir, "mistyped"), filepath.Join(dir, "copy")) == nil {
		t.Error("a folder that does not exist was backed up")
	}
}

func TestABackupsNameMayEndInASlash(t *testing.T) {
	for _, end := range []string{"/", "//"} {
		dir, backup := folderOf(t, "old"), filepath.Join(t.TempDir(), "a copy")+end
		if err := backUp(t, dir, backup); err != nil || !maps.Equal(textsIn(backup), textsIn(dir)) {
			t.Errorf("to %s: %v, leaving %v", backup, err, textsIn(backup))
		}
	}
}

func TestAnInterruptedRestoreLeavesEveryFileWholeAndCanBeRepeated(t *testing.T) {
	testenv.Long(t)
	backup, newer := folderOf(t, "old"), folderOf(t, "new")
	must(t, os.Remove(filepath.Join(newer, "lost+found")))
	want, before := textsIn(backup), textsIn(newer)
	for how, fate := range failureOrKill {
		atEachCall(t, how, func(t *testing.T, at int) bool {
			disk := faultydisk.New(t, newer)
			reached, succeeded := struck(t, disk, at, fate, "restore", backup, "--data", disk.Dir)
			left := textsIn(disk.Dir)
			for name := range want {
				if text, there := left[name]; !there || text != want[name] && (succeeded || text != before[name]) {
					t.Fatalf("a mishap at call %d left %q in %s", at, left[name], name)
				}
			}
			if must(t, restoreFrom(t, disk.Dir, backup)); !maps.Equal(textsIn(disk.Dir), want) {
				t.Fatalf("the repeat gave %v", textsIn(disk.Dir))
			}
			return reached
		})
	}
}

func TestARestoreNeedsAStoppedNodeAndSharesNothingWithheldSince(t *testing.T) {
	m, disk := newMesh(t), emptyDisk(t)
	r := m.start(t, disk)
	must(t, r.share("loss"))
	restore := r.backUp()
	if must(t, r.withhold()); restoreFrom(t, disk.Dir, folderOf(t, "old")) == nil {
		t.Fatal("a running node's folder was replaced")
	}
	want := r.holdings()
	if restore(); m.holdingsOf(t, disk) != want {
		t.Errorf("the router has %s", m.holdingsOf(t, disk))
	}
}

func TestARestoreFromNoBackupOrFromItselfLosesNothing(t *testing.T) {
	dir := folderOf(t, "new")
	must(t, os.WriteFile(filepath.Join(dir, "mesh.toml"), []byte("not the node's"), 0o600))
	want := textsIn(dir)
	for _, from := range []string{"mistyped", "lost+found", "."} {
		if err := restoreFrom(t, dir, filepath.Join(dir, from)); (err == nil) != (from == ".") || !maps.Equal(textsIn(dir), want) {
			t.Fatalf("from %s: %v, leaving %v", from, err, textsIn(dir))
		}
	}
	if must(t, restoreFrom(t, dir, folderOf(t, "old"))); textsIn(dir)["mesh.toml"] == "" {
		t.Error("a file that is not the node's was removed")
	}
}

func TestARestoreGivesTheFilesToTheFoldersOwner(t *testing.T) {
	const owner = 4242
	dir := t.TempDir()
	testenv.Need(t, os.Chown(dir, owner, -1) == nil, "the right to give away a folder")
	must(t, restoreFrom(t, dir, folderOf(t, "saved")))
	for f := range textsIn(folderOf(t, "saved")) {
		var info syscall.Stat_t
		if err := syscall.Stat(filepath.Join(dir, f), &info); err != nil || info.Uid != owner {
			t.Errorf("%s belongs to %d (%v)", f, info.Uid, err)
		}
	}
}

func TestAFileThatCannotBeExaminedIsNotTakenForAbsent(t *testing.T) {
	bad, sound := folderOf(t, "old"), folderOf(t, "new")
	record := filepath.Join(bad, string(store.Record))
	must(t, os.Remove(record))
	must(t, os.Symlink(record, record)) // stat fails, as on a bad inode
	if backUp(t, bad, filepath.Join(t.TempDir(), "copy")) == nil {
		t.Error("a backup without the record passed")
	}
	if restoreFrom(t, sound, bad) == nil || !maps.Equal(textsIn(sound), textsIn(folderOf(t, "new"))) {
		t.Errorf("a restore without the record passed, or left %v", textsIn(sound))
	}
}
