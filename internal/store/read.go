package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"
)

const asideSuffix = ".damaged"

// Found is what Load found.
type Found uint8

// The outcomes of Load.
const (
	Intact  Found = iota
	Absent        // never written, or given up
	Damaged       // set aside or lost, now or at an earlier start, and not written since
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
	var parsed []byte
	found, fault := s.examine(f, func(raw []byte) error { parsed = raw; return parse(raw) })
	if found == Intact {
		s.remember(f, parsed)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unread[f] == nil {
		s.unreadSince[f] = time.Now()
	}
	delete(s.unread, f)
	s.absent[f] = found == Absent
	switch {
	case found == Unread:
		s.unread[f] = fmt.Errorf("%s cannot be read, and is left as it is: %w", s.path(f), fault)
	case found != Intact && fault != nil && s.damaged[f] == nil:
		s.damaged[f] = fault
	case found == Intact && fault != nil:
		s.replaced[f] = fault
	}
	return found
}

// examine parses a file, and sets it aside if its content is at fault. One that its spare has made good is Intact, with an error.
func (s *Store) examine(f File, parse func(raw []byte) error) (Found, error) {
	path := s.path(f)
	raw, err := s.latest(f)
	if errors.Is(err, fs.ErrNotExist) {
		return s.examineVacancy(f)
	}
	if f == Privacy && s.find(f) == nil {
		s.noteChosen()
		s.noteDisk()
	}
	if err == nil {
		if err = parse(raw); err == nil {
			return Intact, nil
		}
	} else if !errors.Is(err, syscall.EISDIR) {
		return s.examineTwin(f, parse, err)
	}
	if f == Record {
		if spare, spareErr := s.restore(raw); spareErr != nil {
			return Unread, spareErr
		} else if spare != nil && parse(spare) == nil {
			return Intact, fmt.Errorf("%s was damaged (%w), and its spare was intact", path, err)
		}
	}
	outcome := "was set aside as " + path + asideSuffix
	if err := s.setAside(f, raw != nil); err != nil {
		outcome = "could not be set aside: " + err.Error()
	}
	return Damaged, fmt.Errorf("%s is damaged (%w) and %s%s", path, err, outcome, s.offerNote(f))
}

// examineTwin lets a current spare stand in for a file that has long been unreadable, which may then be written again.
func (s *Store) examineTwin(f File, parse func(raw []byte) error, cause error) (Found, error) {
	if f != Record && f != Keys || !s.LongUnread(f) || s.find(spareIsCurrent) != nil {
		return Unread, cause
	}
	if spare, err := s.read(withTwin(f, nil)[1].file); err != nil || parse(spare) != nil {
		return Unread, cause
	}
	_ = s.linkAside(f) // only for whoever looks into it
	return Intact, fmt.Errorf("%s could not be read (%w), and its spare was intact", s.path(f), cause)
}

// LongUnread reports whether Load has found a file Unread for longer than a sound disk would take.
func (s *Store) LongUnread(f File) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unread[f] != nil && time.Since(s.unreadSince[f]) >= Patience
}

// ReadsAgain reports whether Load would no longer find a file Unread. It still cannot be written until then.
func (s *Store) ReadsAgain(f File) bool {
	if s.ReadError(f) == nil {
		return false
	}
	found, _ := s.examine(f, func([]byte) error { return nil })
	return found != Unread
}

// examineVacancy tells a file that was never written from one that is lost.
func (s *Store) examineVacancy(f File) (Found, error) {
	if f.isRing() {
		return Absent, nil // a damaged one stays in its place, so what is set aside may be years old
	}
	if f.isMonth() {
		return Absent, nil // or its loss would be reported at every start for a year
	}
	if f == Record {
		if _, err := s.restore(nil); err != nil {
			return Unread, err
		}
	}
	path := s.path(f)
	err := s.find(f + asideSuffix)
	if err == nil {
		if f == Privacy {
			s.noteChosen()
		}
		return Damaged, fmt.Errorf("%s was damaged at an earlier start and set aside as %s%s", path, path+asideSuffix, s.offerNote(f))
	}
	if f == Privacy && errors.Is(err, fs.ErrNotExist) {
		if err = s.find(PrivacyChosen); err == nil {
			return Damaged, fmt.Errorf("%s is gone", path)
		}
		if h := s.home.Load(); h != nil && h.missingDisk() != "" {
			return Damaged, fmt.Errorf("%s may be on the disk for %s, which is not mounted", path, h.missingDisk())
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return Unread, err
	}
	if note := s.offerNote(f); note != "" {
		return Absent, fmt.Errorf("%s is gone%s", path, note)
	}
	return Absent, nil
}

// noteChosen mends PrivacyChosen, which earlier releases did not write.
func (s *Store) noteChosen() {
	if s.find(PrivacyChosen) != nil {
		s.keep(PrivacyChosen, []byte{})
	}
}

func (f File) isRing() bool { return f == Keys || f == SpareKeys }

// setAside leaves a file in its place too, if its absence would mean something else.
func (s *Store) setAside(f File, isFile bool) error {
	if isFile && (f == Token || f.isRing() || f == Privacy && s.find(PrivacyChosen) != nil) {
		return s.linkAside(f)
	}
	return os.Rename(s.path(f), s.path(f+asideSuffix))
}

func (s *Store) linkAside(f File) error {
	return cmp.Or(s.unlink(f+asideSuffix), os.Link(s.path(f), s.path(f+asideSuffix)))
}

// latest is read, but for a version that KeepFirst has yet to write.
func (s *Store) latest(f File) ([]byte, error) {
	s.mu.Lock()
	first := s.first
	s.mu.Unlock()
	for _, v := range slices.Backward(first) {
		if v.file == f && v.raw == nil {
			return nil, fs.ErrNotExist
		} else if v.file == f {
			return v.raw, nil
		}
	}
	return s.read(f)
}

func (s *Store) read(f File) (raw []byte, err error) {
	err = s.inHome(func() (err error) {
		raw, err = readFile(s.path(f))
		return err
	})
	if err != nil {
		return nil, err
	}
	return raw, nil
}

// find succeeds if the folder has such a name.
func (s *Store) find(f File) error {
	return s.inHome(func() error {
		_, err := os.Lstat(s.path(f))
		return err
	})
}
