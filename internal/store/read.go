package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

const asideSuffix = ".damaged"

// Found is what Load found.
type Found uint8

// The outcomes of Load.
const (
	Intact  Found = iota
	Absent        // never written
	Damaged       // set aside now, or at an earlier start and not written since
	// Unread says nothing of the content. The file cannot be written until Load has found something else.
	Unread
)

// Load reads a file's JSON. Unless it is Intact, the value is T's zero.
func Load[T any](s *Store, f File) (T, Found) {
	var value, zero T
	if found := s.load(f, func(raw []byte) error { value = zero; return decode(s.flatten(f, raw), &value) }); found != Intact {
		return zero, found
	}
	return value, Intact
}

func (s *Store) load(f File, parse func(raw []byte) error) Found {
	found, fault := s.examine(f, parse)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unread, f)
	s.absent[f] = found == Absent
	switch {
	case found == Unread:
		s.unread[f] = fmt.Errorf("%s cannot be read, and is left as it is: %w", s.path(f), fault)
	case found == Damaged && s.damaged[f] == nil:
		s.damaged[f] = fault
	case found == Intact && fault != nil:
		s.replaced[f] = fault
	}
	return found
}

// examine parses a file, and sets it aside if its content is at fault. One that its spare has made good is Intact, with an error.
func (s *Store) examine(f File, parse func(raw []byte) error) (Found, error) {
	path := s.path(f)
	aside := path + asideSuffix
	raw, err := s.read(f)
	switch {
	case err == nil:
		if err = parse(raw); err == nil {
			return Intact, nil
		}
	case errors.Is(err, fs.ErrNotExist):
		if err := s.findAside(f); errors.Is(err, fs.ErrNotExist) {
			return Absent, nil
		} else if err != nil {
			return Unread, err
		}
		return Damaged, fmt.Errorf("%s was damaged at an earlier start and set aside as %s%s", path, aside, s.offer(f))
	case !errors.Is(err, syscall.EISDIR):
		return Unread, err
	}
	if spare, spareErr := s.restore(f, raw); spareErr != nil {
		return Unread, spareErr
	} else if spare != nil && parse(spare) == nil {
		return Intact, fmt.Errorf("%s was damaged (%w), and its spare was intact", path, err)
	}
	outcome := "was set aside as " + aside
	if err := os.Rename(path, aside); err != nil {
		outcome = "could not be set aside: " + err.Error()
	}
	return Damaged, fmt.Errorf("%s is damaged (%w) and %s%s", path, err, outcome, s.offer(f))
}

func (s *Store) read(f File) (raw []byte, err error) {
	err = s.inHome(func() (err error) {
		raw, err = readFile(s.path(f))
		return err
	})
	return raw, err
}

// findAside succeeds if a file has been set aside.
func (s *Store) findAside(f File) error {
	return s.inHome(func() error {
		_, err := os.Lstat(s.path(f) + asideSuffix)
		return err
	})
}
