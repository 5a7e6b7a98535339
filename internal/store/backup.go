package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// withAsides lists every name that a node reads. One that was set aside shows that its file is lost, and not just absent.
func withAsides() (all []File) {
	for _, f := range Files() {
		all = append(all, f, f+asideSuffix)
	}
	return all
}

// readFolder returns the node's files in a folder. It fails rather than take one that it cannot read for absent.
func readFolder(dir string) (map[File][]byte, error) {
	files := map[File][]byte{}
	for _, f := range withAsides() {
		switch raw, err := readFile(filepath.Join(dir, string(f))); {
		case err == nil:
			files[f] = raw
		case f == Token:
			return nil, fmt.Errorf("%s is not a node's data folder or a backup of one: %w", dir, err)
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return files, nil
}

// Backup copies a node's files to a new folder, which appears only once it is complete and on disk. The node may be running.
func Backup(dir, backup string) error {
	backup = filepath.Clean(backup)
	if _, err := os.Lstat(backup); err == nil {
		return fmt.Errorf("%s exists; give a new name", backup)
	}
	files, err := readFolder(dir)
	if err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(backup), filepath.Base(backup)+".")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	if err := furnish(draft, files); err != nil {
		return err
	}
	if err := os.Rename(draft, backup); err != nil {
		return err
	}
	return syncPath(filepath.Dir(backup))
}

// Restore makes a stopped node's files those of a backup. After a failure each is wholly old or new, and it can be repeated.
// Privacy settings stay unless they are damaged and the backup has some: older ones may share what is now withheld.
func Restore(dir, backup string) error {
	files, err := readFolder(backup)
	if err != nil {
		return err
	}
	switch raw, err := readFile(filepath.Join(dir, string(Privacy))); {
	case err == nil && (sound(raw) || files[Privacy] == nil):
		files[Privacy] = raw
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return furnish(dir, files)
}

// furnish gives a folder these files, and only then removes the node's others.
func furnish(dir string, files map[File][]byte) error {
	s, err := Open(dir)
	if errors.Is(err, errInUse) {
		return fmt.Errorf("a node is running on %s; stop it first", dir)
	} else if err != nil {
		return err
	}
	defer s.Close()
	if err := s.claim(); err != nil {
		return err
	}
	for _, f := range withAsides() {
		if raw, wanted := files[f]; wanted {
			_, absence := os.Lstat(s.path(f))
			if err := s.replace(f, raw, errors.Is(absence, fs.ErrNotExist)); err != nil {
				return fmt.Errorf("cannot write %s: %w", s.path(f), err)
			}
		}
	}
	for _, f := range withAsides() {
		if _, wanted := files[f]; !wanted && f != Privacy+asideSuffix {
			if err := s.unlink(f); err != nil {
				return err
			}
		}
	}
	return s.sync()
}
