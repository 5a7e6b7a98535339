package store

import (
	"fmt"
	"time"
)

// Patience is longer than a write takes on the slowest flash that is sound.
const Patience = 10 * time.Second

// Trouble is what is wrong with a file.
type Trouble uint8

// The kinds of trouble.
const (
	CannotRead  Trouble = iota // until Load succeeds
	CannotWrite                // until a write does
	Lost                       // found damaged, and not written since
	Replaced                   // found damaged, and written since; until Confirm next succeeds, so that somebody can see it
)

// A Fault is one thing that is wrong with one file.
type Fault struct {
	File    File
	Trouble Trouble
	Err     error
}

// Faults lists what is wrong with the folder, in the order of Files. It never waits for the disk.
func (s *Store) Faults() []Fault {
	s.mu.Lock()
	defer s.mu.Unlock()
	var faults []Fault
	for _, f := range Files() {
		unwritten := s.unwritten[f]
		if waited := time.Since(s.began); s.underWay == f && waited >= Patience {
			unwritten = fmt.Errorf("a write of %s has been waiting for the disk for %v", s.path(f), waited.Round(time.Second))
		}
		for trouble, err := range [...]error{CannotRead: s.unread[f], CannotWrite: unwritten, Lost: s.damaged[f], Replaced: s.replaced[f]} {
			if err != nil {
				faults = append(faults, Fault{f, Trouble(trouble), err})
			}
		}
	}
	return faults
}

// ReadError is why Load last found a file Unread, or nil if it did not.
func (s *Store) ReadError(f File) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unread[f]
}

// beginWrite notes that a write is under way, and reports whether that file's last one failed.
func (s *Store) beginWrite(f File) (failedBefore bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.underWay, s.began = f, time.Now()
	return s.unwritten[f] != nil
}

// endWrite notes the outcome of a write, and returns it with the file's name.
func (s *Store) endWrite(f File, attempted bool, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.underWay = ""; attempted {
		s.writes++
	}
	if err != nil {
		s.unwritten[f] = fmt.Errorf("cannot write %s: %w", s.path(f), err)
		return s.unwritten[f]
	}
	delete(s.unwritten, f)
	return nil
}

func (s *Store) noteReplaced(v version) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.damaged[v.file]; err != nil && v.file.check(v.raw) == nil {
		s.replaced[v.file] = err
		delete(s.damaged, v.file)
	}
}

func (s *Store) forgetReplaced() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.replaced)
}
