package faultydisk

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Remains are what a disk holds after a crash or a power cut: the content of each file, by its path within the folder.
type Remains map[string]string

// Disk returns a disk that has these files, all synced.
func (r Remains) Disk(t testing.TB) *Disk {
	t.Helper()
	dir := t.TempDir()
	for name, content := range r {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
	}
	return New(t, dir)
}

// AfterPowerCut returns another disk that has only what this one has synced.
func (d *Disk) AfterPowerCut(t testing.TB) *Disk {
	t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.remainsOf(d.lasting[inspect(d.Dir).inode]).Disk(t)
}

// AfterCrash returns another disk that has what a process would find on this one now.
func (d *Disk) AfterCrash(t testing.TB) *Disk {
	t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	return remainsAt(d.Dir).Disk(t)
}

// Outcomes lists what a crash or a power cut could leave now. Of the changes to the folder that are not synced, none
// lasts, or all, or any one, or all but one. Half of a file's bytes that are not synced last with its name.
func (d *Disk) Outcomes() []Remains {
	d.mu.Lock()
	defer d.mu.Unlock()
	before, now := d.lasting[inspect(d.Dir).inode], entriesOf(d.Dir)
	for name, v := range now {
		kept := 0
		if strings.HasPrefix(v.content, d.synced[v.inode]) {
			kept = len(d.synced[v.inode])
		}
		v.content = v.content[:(kept+len(v.content))/2]
		now[name] = v
	}
	outcomes := []Remains{remainsAt(d.Dir), d.remainsOf(before), d.remainsOf(now)}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(before)), slices.Sorted(maps.Keys(now))) {
		if before[name] != now[name] {
			outcomes = append(outcomes, d.remainsOf(with(before, name, now[name])), d.remainsOf(with(now, name, before[name])))
		}
	}
	return outcomes
}

func with(entries map[string]version, name string, v version) map[string]version {
	entries = maps.Clone(entries)
	if entries[name] = v; v.inode == 0 {
		delete(entries, name)
	}
	return entries
}

// remainsOf gives each subfolder only what it has synced.
func (d *Disk) remainsOf(entries map[string]version) Remains {
	return flatten(entries, func(_ string, folder version) Remains { return d.remainsOf(d.lasting[folder.inode]) })
}

func remainsAt(dir string) Remains {
	return flatten(entriesOf(dir), func(name string, _ version) Remains { return remainsAt(filepath.Join(dir, name)) })
}

func flatten(entries map[string]version, within func(name string, folder version) Remains) Remains {
	files := Remains{}
	for name, v := range entries {
		if !v.isFolder {
			files[name] = v.content
			continue
		}
		for path, content := range within(name, v) {
			files[filepath.Join(name, path)] = content
		}
	}
	return files
}
