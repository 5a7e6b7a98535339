package store

import (
	"errors"
	"os"
	"slices"
	"strconv"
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
	// A disk that has dropped out lays bare what is under it, which is never the later folder.
	return s.covered() != nil && placeOf(s.lock) == s.place && slices.ContainsFunc(Files(), exists)
}

// placeOf is where Linux has an open folder. A mount over it leaves that the same, and an unmount does not.
func placeOf(folder *os.File) string {
	place, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(int(folder.Fd()))) // other systems cannot tell the two apart
	return place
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
