package faultydisk

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
)

// A Call is a system call that is about to be made.
type Call struct {
	Name string // open, read, write, sync, link, rename or unlink
	File string // within the folder, which is itself "."
}

// A Fate is what becomes of a call.
type Fate uint8

// The fates.
const (
	Works Fate = iota
	Fails      // with EIO; after such a sync of a file, later ones of it succeed and write nothing, as on Linux
	Full       // with ENOSPC
	Hangs
	Kills // the process, before the call is made
	// FailsLate gives EIO, though the call has done its work, or for a write half of it.
	FailsLate
)

// A Disk holds one folder, and outlives the processes that use it.
type Disk struct {
	Dir string

	mu   sync.Mutex
	fate func(Call) Fate
	// synced is each file's content at its last sync, and lasting what each folder's names stood for at its own. Both go by inode.
	synced  map[uint64]string
	lasting map[uint64]map[string]version
	// dropped has the name under which a file's sync failed, by inode. Under another the number has been used again.
	dropped map[uint64]string
}

// version has its own content, since an inode's number may be used again.
type version struct {
	inode    uint64
	content  string
	isFolder bool
}

// New returns a disk with a copy of a folder, all of it synced.
func New(t testing.TB, from string) *Disk {
	t.Helper()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	must(t, os.CopyFS(dir, os.DirFS(from)))
	d := &Disk{Dir: dir, synced: map[uint64]string{}, lasting: map[uint64]map[string]version{}, dropped: map[uint64]string{}}
	d.syncAll(t, dir)
	return d
}

func (d *Disk) syncAll(t testing.TB, path string) {
	for name, v := range entriesOf(path) {
		if !v.isFolder {
			must(t, os.Chmod(filepath.Join(path, name), 0o600))
		}
		d.syncAll(t, filepath.Join(path, name))
	}
	d.noteSync(path)
}

// Decide sets the fate of calls from now on. With nil, all work. The function is never called twice at once.
func (d *Disk) Decide(fate func(Call) Fate) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fate = fate
}

func (d *Disk) fateOf(c Call) (fate Fate) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.fate != nil {
		fate = d.fate(c)
	}
	if c.Name != "sync" {
		return fate
	}
	path := filepath.Join(d.Dir, c.File)
	switch v := inspect(path); {
	case fate == Fails && !v.isFolder:
		d.dropped[v.inode] = c.File
	case (fate == Works || fate == FailsLate) && d.dropped[v.inode] != c.File:
		delete(d.dropped, v.inode)
		d.noteSync(path)
	}
	return fate
}

func (d *Disk) noteSync(path string) {
	v := inspect(path)
	if !v.isFolder {
		siblings, name := d.lasting[inspect(filepath.Dir(path)).inode], filepath.Base(path)
		if d.synced[v.inode] = v.content; v.inode != 0 && siblings[name].inode == v.inode { // as after an append
			siblings[name] = v
		}
		return
	}
	entries := entriesOf(path)
	for name, entry := range entries {
		if d.synced[entry.inode] != entry.content {
			entries[name] = version{inode: entry.inode}
		}
	}
	d.lasting[v.inode] = entries
}

// entriesOf is empty for a file, and once the test has removed the folder.
func entriesOf(folder string) map[string]version {
	entries := map[string]version{}
	listed, _ := os.ReadDir(folder)
	for _, entry := range listed {
		if v := inspect(filepath.Join(folder, entry.Name())); v.inode != 0 {
			entries[entry.Name()] = v
		}
	}
	return entries
}

// inspect returns zeros for a file that is gone.
func inspect(path string) version {
	var info syscall.Stat_t
	_ = syscall.Stat(path, &info)
	raw, _ := os.ReadFile(path)
	return version{info.Ino, string(raw), info.Mode&syscall.S_IFMT == syscall.S_IFDIR}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
