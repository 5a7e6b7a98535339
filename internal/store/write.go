package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// The ways to write differ only in what follows a failure. After success the file survives a
// power cut, and after a power cut in the middle it is wholly old or wholly new.

// withTwin adds what must be on disk beside a version, so that the loss of either file is made good or at least seen.
func withTwin(f File, raw []byte) []version {
	switch f {
	case Record:
		return []version{{f, raw}, {SpareRecord, raw}}
	case Keys:
		return []version{{f, raw}, {SpareKeys, raw}}
	case Privacy:
		return []version{{f, raw}, {PrivacyChosen, []byte{}}}
	default:
		return []version{{f, raw}}
	}
}

// Save replaces a file with value's JSON, and never tries again. It is for files whose writes are rationed.
func (s *Store) Save(f File, value any) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	raw, err := encode(value)
	if err != nil {
		return s.endWrite(f, false, err)
	}
	return s.write(false, withTwin(f, raw)...)
}

// Confirm replaces a file and its twin for someone who waits to hear whether it worked. After an error
// each holds what it did before, and Retry makes sure of that.
func (s *Store) Confirm(f File, value any) error {
	raw, err := encode(value)
	if err != nil {
		return fmt.Errorf("encoding %s: %w", s.path(f), err)
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if err = s.write(true, withTwin(f, raw)...); err == nil {
		s.forgetReplaced()
	}
	return err
}

// Keep replaces a file with what the node already goes by. A failure shows in Faults, and Retry makes up for it.
func (s *Store) Keep(f File, value any) { s.keepEncoded(f, value, s.keep) }

// KeepFirst is Keep for a fact that later writes would hide. Until it is on disk, each of those tries it first and fails with it.
func (s *Store) KeepFirst(f File, value any) { s.keepEncoded(f, value, s.keepFirst) }

func (s *Store) keepEncoded(f File, value any, keep func(File, []byte)) {
	raw, err := encode(value)
	if err != nil {
		s.writing.Lock()
		defer s.writing.Unlock()
		_ = s.endWrite(f, false, err)
		return
	}
	for _, v := range withTwin(f, raw) {
		keep(v.file, v.raw)
	}
}

func (s *Store) keep(f File, raw []byte) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.ReadError(f) == nil {
		s.owed[f] = raw
		s.settle(f)
	}
}

func (s *Store) keepFirst(f File, raw []byte) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	s.first = append(s.first, version{f, raw})
	s.mu.Unlock()
	if err := s.writeFirst(); err != nil && !s.Troubled(f) {
		_ = s.endWrite(f, false, err)
	}
}

func (s *Store) writeFirst() error {
	for len(s.first) > 0 {
		if err := s.put(false, s.first[0]); err != nil {
			return err
		}
		s.mu.Lock()
		s.first = s.first[1:]
		s.mu.Unlock()
	}
	return nil
}

// Retry writes what earlier failures have left owing.
func (s *Store) Retry() {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.writeFirst() != nil {
		return
	}
	for _, f := range Files() {
		if _, owed := s.owed[f]; owed {
			s.settle(f)
		}
	}
}

func (s *Store) settle(f File) {
	_ = s.write(false, version{f, s.owed[f]}) // a failure stays owed, and among the faults
}

// NoRoom reports whether a write failed before it could wear the flash.
func NoRoom(err error) bool { return isAny(err, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS) }

func (s *Store) write(toConfirm bool, versions ...version) error {
	if err := s.ReadError(versions[0].file); err != nil {
		return err
	}
	if err := s.writeFirst(); err != nil {
		if _, behind := s.owed[versions[0].file]; toConfirm && !behind {
			return err // no later write would end a fault of this file
		}
		return s.endWrite(versions[0].file, false, err)
	}
	return s.put(toConfirm, versions...)
}

// put writes all of the versions or none. If they were to be confirmed and fail, what each file held is owed to that file alone.
func (s *Store) put(toConfirm bool, versions ...version) error {
	// Once a sync has failed, the next may succeed without writing anything.
	doubtful := s.beginWrite(versions[0].file)
	if err := s.claim(); err != nil {
		return s.endWrite(versions[0].file, true, err)
	}
	olds := map[File][]byte{}
	for _, v := range versions {
		if old, err := s.read(v.file); err == nil || errors.Is(err, fs.ErrNotExist) {
			olds[v.file] = old
		}
	}
	// A start need not wear the flash with what it finds. But no confirmation may rest on an earlier process's write, whose sync may have failed.
	held := !toConfirm && !doubtful && len(versions) == 1 && s.holds(versions[0], olds[versions[0].file])
	var err, outcome error
	if held {
		err = errors.Join(syncPath(s.path(versions[0].file)), s.sync())
	} else {
		err = s.commit(versions...)
	}
	for _, v := range versions {
		old, known := olds[v.file]
		if _, behind := s.owed[v.file]; err != nil && toConfirm && !behind && known {
			s.owed[v.file] = old
		} else if err == nil {
			delete(s.owed, v.file)
			s.noteReplaced(v)
			s.remember(v.file, v.raw)
		}
		outcome = cmp.Or(outcome, s.endWrite(v.file, !held, err))
	}
	if err == nil {
		s.vouchForSpare()
	}
	if versions[0].file == Privacy {
		s.noteDisk()
	}
	return outcome
}

func (s *Store) holds(v version, old []byte) bool {
	return old != nil && v.raw != nil && bytes.Equal(old, v.raw) && private(s.path(v.file))
}

func private(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().Perm()&0o077 == 0
}

// Stands reports whether a file and its twin still are as this process last wrote or found them, and need no write.
func (s *Store) Stands(f File) bool {
	s.writing.Lock()
	defer s.writing.Unlock()
	return !slices.ContainsFunc(withTwin(f, s.lastKnown(f)), func(v version) bool {
		raw, err := s.read(v.file)
		return err != nil || !s.holds(v, raw) || s.Troubled(v.file)
	})
}
