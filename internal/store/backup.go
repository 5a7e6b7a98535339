package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// Backup copies a node's files to a new folder, which appears only once it is complete and on disk. The node may be running.
func Backup(dir, backup string) error {
	backup = filepath.Clean(backup)
	if _, err := os.Lstat(backup); err == nil {
		return fmt.Errorf("%s exists; give a new name", backup)
	}
	files, err := readAll(dir)
	if err == nil {
		err = files.verify(nil)
	}
	if errors.Is(err, errDamaged) {
		return fmt.Errorf("%s: %w. Restart the node, which mends them or sets them aside, and read its status or, if it does not start, its log", dir, err)
	} else if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	delete(files, Keys+asideSuffix) // which the node does not go by
	delete(files, SpareKeys+asideSuffix)
	list, err := encode(files.checksums())
	if err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(backup), filepath.Base(backup)+".")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	s, err := Open(draft)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := s.claim(); err != nil {
		return err
	}
	for _, v := range append([]version{{manifest, list}}, files.versions()...) {
		if _, err := s.place(v); err != nil {
			return fmt.Errorf("cannot write %s: %w", s.path(v.file), err)
		}
	}
	if err := s.sync(); err != nil {
		return err
	}
	if err := os.Rename(draft, backup); err != nil {
		return err
	}
	return syncPath(filepath.Dir(backup))
}
