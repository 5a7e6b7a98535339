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
	Fails      // with EIO
	Full       // with ENOSPC
	Hangs
	Kills // the process, before the call is made
)

// A Disk holds one folder, and outlives the processes that use it.
type Disk struct {
	Dir string

	mu   sync.Mutex
	fate func(Call) Fate
	// synced is each inode's content at its last sync, and lasting the inode under each name at the folder's.
	synced  map[uint64]string
	lasting map[string]version
}

// version has its own content, since an inode's number may be used again.
type version struct {
	inode   uint64
	content string
}

// New returns a disk with a copy of a folder, all of it synced.
func New(t testing.TB, from string) *Disk {
	t.Helper()
	dir, err := filepath.EvalSymlinks(t.TempDir())
	must(t, err)
	must(t, os.CopyFS(dir, os.DirFS(from)))
	d := &Disk{Dir: dir, synced: map[uint64]string{}}
	for _, path := range d.paths() {
		must(t, os.Chmod(path, 0o600))
		d.noteSync(filepath.Base(path))
	}
	d.noteSync(".")
	return d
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
	if fate == Works && c.Name == "sync" {
		d.noteSync(c.File)
	}
	return fate
}

func (d *Disk) noteSync(file string) {
	if file != "." {
		inode, content := inspect(filepath.Join(d.Dir, file))
		if d.synced[inode] = content; inode != 0 && d.lasting[file].inode == inode { // as after an append
			d.lasting[file] = version{inode, content}
		}
		return
	}
	d.lasting = map[string]version{}
	for _, path := range d.paths() {
		inode, content := inspect(path)
		if d.synced[inode] != content {
			content = ""
		}
		d.lasting[filepath.Base(path)] = version{inode, content}
	}
}

// AfterPowerCut returns another disk that has only what this one has synced.
func (d *Disk) AfterPowerCut(t testing.TB) *Disk {
	t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	files := map[string]string{}
	for name, v := range d.lasting {
		files[name] = v.content
	}
	return holding(t, files)
}

// AfterCrash returns another disk that has what a process would find on this one now.
func (d *Disk) AfterCrash(t testing.TB) *Disk {
	t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	files := map[string]string{}
	for _, path := range d.paths() {
		if inode, content := inspect(path); inode != 0 {
			files[filepath.Base(path)] = content
		}
	}
	return holding(t, files)
}

func holding(t testing.TB, files map[string]string) *Disk {
	t.Helper()
	dir := t.TempDir()
	for name, content := range files {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	return New(t, dir)
}

func (d *Disk) paths() (paths []string) {
	entries, _ := os.ReadDir(d.Dir) // empty once the test has removed it
	for _, entry := range entries {
		paths = append(paths, filepath.Join(d.Dir, entry.Name()))
	}
	return paths
}

// inspect returns zeros for a file that is gone.
func inspect(path string) (inode uint64, content string) {
	var info syscall.Stat_t
	_ = syscall.Stat(path, &info)
	raw, _ := os.ReadFile(path)
	return info.Ino, string(raw)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
