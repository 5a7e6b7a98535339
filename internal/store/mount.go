package store

import (
	"errors"
	"os"
	"slices"
)

// ErrSupplanted refuses a write to a folder that the node has not read.
var ErrSupplanted = errors.New("another folder has taken the data folder's place since the node started")

// Supplanted reports whether the path now leads to another folder with a node's files, as when a disk is mounted late. It takes a new Store to use that.
func (s *Store) Supplanted() bool {
	s.writing.Lock()
	defer s.writing.Unlock()
	exists := func(f File) bool {
		_, err := os.Lstat(s.path(f))
		return err == nil
	}
	if s.lock == nil {
		return slices.ContainsFunc(Files(), func(f File) bool { return exists(f) && s.appeared(f) })
	}
	return s.covered() != nil && slices.ContainsFunc(Files(), exists)
}

// covered fails if the path leads to a folder other than the one that was locked.
func (s *Store) covered() error {
	locked, lockedErr := s.lock.Stat()
	named, err := os.Stat(s.dir)
	if lockedErr == nil && err == nil && !os.SameFile(locked, named) {
		return ErrSupplanted
	}
	return nil
}
