package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/google/renameio/v2"

	"tidepool.example/tidepool"
)

// The three ways to write differ only in what follows a failure. After success the file survives a
// power cut, and after a power cut in the middle it is wholly old or wholly new.

// Save replaces a file with value's JSON, and never tries again. It is for files whose writes are rationed.
func (s *Store) Save(f File, value any) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	raw, err := encode(value)
	if err != nil {
		return s.endWrite(f, false, err)
	}
	return s.write(f, raw, false)
}

// Confirm replaces a file for someone who waits to hear whether it worked. After an error the
// file holds what it did before, and Retry makes sure of that.
func (s *Store) Confirm(f File, value any) error {
	raw, err := encode(value)
	if err != nil {
		return fmt.Errorf("encoding %s: %w", s.path(f), err)
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	if err = s.write(f, raw, true); err == nil {
		s.forgetReplaced()
	}
	return err
}

// Keep replaces a file with what the node already goes by. A failure shows in Faults, and Retry makes up for it.
func (s *Store) Keep(f File, value any) {
	raw, err := encode(value)
	if err == nil {
		s.keep(f, raw)
		return
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	_ = s.endWrite(f, false, err)
}

func (s *Store) keep(f File, raw []byte) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.ReadError(f) == nil {
		s.owed[f] = raw
		s.settle(f)
	}
}

// Retry writes what earlier failures of Keep and Confirm have left owing.
func (s *Store) Retry() {
	s.writing.Lock()
	defer s.writing.Unlock()
	for f := range s.owed {
		s.settle(f)
	}
}

func (s *Store) settle(f File) {
	_ = s.write(f, s.owed[f], false) // a failure stays owed, and among the faults
}

// NoRoom reports whether a write failed before it could wear the flash.
func NoRoom(err error) bool { return isAny(err, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS) }

// write makes a file hold raw, or removes it if that is nil. If one that was to be confirmed fails, what the file held is owed.
func (s *Store) write(f File, raw []byte, toConfirm bool) error {
	if err := s.ReadError(f); err != nil {
		return err
	}
	// Once a sync has failed, the next may succeed without writing anything.
	doubtful := s.beginWrite(f)
	if err := s.claim(); err != nil {
		return s.endWrite(f, true, err)
	}
	old, readErr := s.read(f)
	absent := errors.Is(readErr, fs.ErrNotExist)
	// A start need not wear the flash with what it finds. But no confirmation may rest on an earlier process's write, whose sync may have failed.
	held := !toConfirm && !doubtful && readErr == nil && bytes.Equal(old, raw) && private(s.path(f))
	var err error
	switch {
	case raw == nil:
		err = s.remove(f)
	case held:
		err = errors.Join(syncPath(s.path(f)), s.sync())
	default:
		err = s.replace(f, raw, absent)
	}
	if err == nil {
		if delete(s.owed, f); raw != nil {
			s.noteReplaced(f)
		}
	} else if _, behind := s.owed[f]; toConfirm && !behind && (readErr == nil || absent) {
		s.owed[f] = old
	}
	if err = s.endWrite(f, !held, err); err == nil {
		s.renewSpare(f, raw)
	}
	return err
}

func private(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().Perm()&0o077 == 0
}

func (s *Store) remove(f File) error {
	if err := s.unlink(f); err != nil {
		return err
	}
	return s.sync()
}

// unlink removes a name, if there is one.
func (s *Store) unlink(f File) error {
	if err := s.inHome(func() error { return os.Remove(s.path(f)) }); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *Store) replace(f File, raw []byte, absent bool) error {
	// This file is private. renameio.WriteFile would copy the old one's mode, however open.
	pending, err := renameio.NewPendingFile(s.path(f), renameio.WithTempDir(s.dir), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }() // else a leftover, for the next start
	if err := s.atHome(); err != nil {       // from here on, a mount makes the rename fail
		return err
	}
	if _, err := pending.Write(raw); err != nil {
		return err
	}
	if err := s.giveToOwner(pending.File); err != nil {
		return err
	}
	undo := func() error { return s.unlink(f) }
	if !absent {
		// Under a second name the old file can be put back on a disk that takes no more data.
		former := pending.Name() + "0"
		if err := os.Link(s.path(f), former); diskFailed(err) {
			return err
		} // FAT has no second names, so there the undo fails and is left to Retry
		defer os.Remove(former)
		undo = func() error { return os.Rename(former, s.path(f)) }
	}
	err = pending.CloseAtomicallyReplace()
	if _, atRename := errors.AsType[*os.LinkError](err); err != nil && (!atRename || !errors.Is(err, syscall.EIO)) {
		return err // only a rename that fails so may have taken place
	}
	// renameio syncs the data but not the folder, without which a power cut can undo the rename.
	if err == nil {
		err = s.sync()
	}
	if err != nil && (s.inHome(undo) != nil || s.sync() != nil) {
		return fmt.Errorf("%w; the disk failed again as the change was taken back, so %w: a restart may find either version", err, tidepool.ErrOutcomeUnknown)
	}
	return err
}

// giveToOwner keeps what root writes readable for the service whose folder this is.
func (s *Store) giveToOwner(file *os.File) error {
	var folder syscall.Stat_t
	if err := syscall.Fstat(int(s.home.Load().Fd()), &folder); err != nil || os.Geteuid() != 0 || folder.Uid == 0 {
		return err
	}
	return file.Chown(int(folder.Uid), int(folder.Gid))
}
