package durability

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

// These words pick the two lines out of the operator's guide.
const backUpLine, restoreLine = `mktemp -d "$BACKUP`, `ls "$BACKUP"/token`

// guided runs a line of the operator's guide, after some shell code.
func guided(t *testing.T, first, words, dir, backup string) error {
	t.Helper()
	guide, err := os.ReadFile(filepath.Join(testenv.Root(t), "docs", "operations.md"))
	must(t, err)
	for line := range strings.Lines(string(guide)) {
		if strings.Contains(line, words) {
			cmd := exec.Command("sh", "-c", "sync() { :; }\n"+first+"\n"+line) // a real one waits for every disk of the machine
			cmd.Env = append(cmd.Environ(), "DIR="+dir, "BACKUP="+backup)
			return cmd.Run()
		}
	}
	t.Fatalf("the guide lacks %s", words)
	return nil
}

// failingCopy is shell code that lets so many copies succeed, and the next one fail with its file empty.
func failingCopy(after int) string {
	return fmt.Sprintf(`left=%d; cp() { command cp "$@"; test $((left -= 1)) = -1 || return 0; test -d "$3" && : >"$3/${2##*/}" || : >"$3"; false; }`, after)
}

// folderOf has every file of a data folder, each with the same text, and a subfolder.
func folderOf(t *testing.T, text string) string {
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "lost+found"), 0o700))
	for _, f := range store.Files() {
		must(t, os.WriteFile(filepath.Join(dir, string(f)), []byte(text), 0o600))
	}
	return dir
}

func textsIn(dir string) map[string]string {
	texts := map[string]string{}
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if text, err := os.ReadFile(filepath.Join(dir, e.Name())); err == nil {
			texts[e.Name()] = string(text)
		}
	}
	return texts
}

func TestABackupIsWholeOrAbsentAndCanBeRepeated(t *testing.T) {
	dir := folderOf(t, "old")
	for copies := range len(textsIn(dir)) {
		backup := filepath.Join(dir, fmt.Sprint("copy ", copies))
		if guided(t, failingCopy(copies), backUpLine, dir, backup) == nil || len(textsIn(backup)) > 0 {
			t.Errorf("a failure after %d copies was not reported, or left %v", copies, textsIn(backup))
		}
		must(t, guided(t, "", backUpLine, dir, backup))
		if guided(t, "", backUpLine, folderOf(t, "new"), backup) == nil || !maps.Equal(textsIn(backup), textsIn(dir)) {
			t.Errorf("a second backup of the same name was not refused, or left %v", textsIn(backup))
		}
	}
	if guided(t, "", backUpLine, filepath.Join(dir, "mistyped"), filepath.Join(dir, "copy")) == nil {
		t.Error("a folder that does not exist was backed up")
	}
}

func TestABackupsNameMayEndInASlash(t *testing.T) {
	for _, end := range []string{"/", "//"} {
		dir, backup := folderOf(t, "old"), filepath.Join(t.TempDir(), "a copy")+end
		if err := guided(t, "", backUpLine, dir, backup); err != nil || !maps.Equal(textsIn(backup), textsIn(dir)) {
			t.Errorf("to %s: %v, leaving %v", backup, err, textsIn(backup))
		}
	}
}

func TestAnInterruptedRestoreLeavesEveryFileWholeAndCanBeRepeated(t *testing.T) {
	backup := folderOf(t, "old")
	want := textsIn(backup)
	for copies := range len(want) {
		dir := folderOf(t, "new")
		if guided(t, failingCopy(copies), restoreLine, dir, backup) == nil {
			t.Errorf("a failure after %d copies was not reported", copies)
		}
		for name := range want {
			if textsIn(dir)[name] == "" {
				t.Fatalf("a failure after %d copies lost %s", copies, name)
			}
		}
		if must(t, guided(t, "", restoreLine, dir, backup)); !maps.Equal(textsIn(dir), want) {
			t.Errorf("the repeat gave %v", textsIn(dir))
		}
	}
}

func TestARestoreFromNoBackupOrFromItselfLosesNothing(t *testing.T) {
	dir := folderOf(t, "new")
	must(t, os.WriteFile(filepath.Join(dir, "mesh.toml"), []byte("not the node's"), 0o600))
	want := textsIn(dir)
	for _, from := range []string{"mistyped", "lost+found", "."} {
		if err := guided(t, "", restoreLine, dir, filepath.Join(dir, from)); (err == nil) != (from == ".") || !maps.Equal(textsIn(dir), want) {
			t.Fatalf("from %s: %v, leaving %v", from, err, textsIn(dir))
		}
	}
	if must(t, guided(t, "", restoreLine, dir, folderOf(t, "old"))); textsIn(dir)["mesh.toml"] == "" {
		t.Error("a file that is not the node's was removed")
	}
}

func TestARestoreGivesTheFilesToTheFoldersOwner(t *testing.T) {
	const owner = 4242
	dir := t.TempDir()
	testenv.Need(t, os.Chown(dir, owner, -1) == nil, "the right to give away a folder")
	must(t, guided(t, "", restoreLine, dir, folderOf(t, "saved")))
	for _, f := range store.Files() {
		var info syscall.Stat_t
		if err := syscall.Stat(filepath.Join(dir, string(f)), &info); err != nil || info.Uid != owner {
			t.Errorf("%s belongs to %d (%v)", f, info.Uid, err)
		}
	}
}

func TestAFileThatCannotBeExaminedIsNotTakenForAbsent(t *testing.T) {
	bad, sound := folderOf(t, "old"), folderOf(t, "new")
	record := filepath.Join(bad, string(store.Record))
	must(t, os.Remove(record))
	must(t, os.Symlink(record, record)) // stat fails, as on a bad inode
	if guided(t, "", backUpLine, bad, filepath.Join(t.TempDir(), "copy")) == nil {
		t.Error("a backup without the record passed")
	}
	if guided(t, "", restoreLine, sound, bad) == nil || textsIn(sound)[string(store.Record)] != "new" {
		t.Errorf("a restore without the record passed, or left %v", textsIn(sound))
	}
}

func TestARestoreDoesNotRestOnHowTheShellListsFiles(t *testing.T) {
	for setting, works := range map[string]bool{"alias ls='ls -CF'": true, "alias ls='ls -lh'": true, "set -f": false} {
		dir, backup := folderOf(t, "new"), folderOf(t, "old")
		want := textsIn(map[bool]string{true: backup, false: dir}[works])
		if err := guided(t, setting, restoreLine, dir, backup+"/"); (err == nil) != works || !maps.Equal(textsIn(dir), want) {
			t.Errorf("after %s: %v, leaving %v", setting, err, textsIn(dir))
		}
	}
}
