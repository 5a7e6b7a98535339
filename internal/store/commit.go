package store

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"

	"tidepool.example/tidepool"
)

// A version is what a file is to hold. Nil stands for no file.
type version struct {
	file File
	raw  []byte
}

// commit puts the versions on disk, each before the next. After an error every file is as it was, unless that is tidepool.ErrOutcomeUnknown.
func (s *Store) commit(versions ...version) error {
	var undos []func() error
	for _, v := range versions {
		// Under a second name the old file can be put back on a disk that takes no more data.
		former := filepath.Join(s.dir, fmt.Sprintf(".%s%d", v.file, rand.Uint64()))
		linkErr := s.inHome(func() error { return os.Link(s.path(v.file), former) })
		defer os.Remove(former)
		undo := func() error { return os.Rename(former, s.path(v.file)) } // FAT has no second names, so there it fails and is left to Retry
		if errors.Is(linkErr, fs.ErrNotExist) {
			undo = func() error { return s.unlink(v.file) }
		} else if diskFailed(linkErr) && v.raw != nil {
			return s.takeBack(undos, linkErr)
		}
		mayHaveChanged, err := s.place(v)
		if mayHaveChanged {
			undos = append(undos, undo)
		}
		if err == nil {
			err = s.sync() // renameio syncs the data but not the folder, without which a power cut can undo the rename
		}
		if err != nil {
			return s.takeBack(undos, err)
		}
	}
	return nil
}

func (s *Store) takeBack(undos []func() error, cause error) error {
	failed := false
	for _, undo := range slices.Backward(undos) {
		failed = s.inHome(undo) != nil || s.sync() != nil || failed
	}
	if failed {
		return fmt.Errorf("%w; the disk failed again as the change was taken back, so %w: a restart may find either version", cause, tidepool.ErrOutcomeUnknown)
	}
	return cause
}

// place gives a name its new file, or none, in one step.
func (s *Store) place(v version) (mayHaveChanged bool, err error) {
	if v.raw == nil {
		return true, s.unlink(v.file)
	}
	// This file is private. renameio.WriteFile would copy the old one's mode, however open.
	pending, err := renameio.NewPendingFile(s.path(v.file), renameio.WithTempDir(s.dir), renameio.WithPermissions(0o600))
	if err != nil {
		return false, err
	}
	defer func() { _ = pending.Cleanup() }() // else a leftover, for the next start
	if err := s.atHome(); err != nil {       // from here on, a mount makes the rename fail
		return false, err
	}
	if _, err := pending.Write(v.raw); err != nil {
		return false, err
	}
	if err := s.giveToOwner(pending.File); err != nil {
		return false, err
	}
	err = pending.CloseAtomicallyReplace()
	_, atRename := errors.AsType[*os.LinkError](err)
	return err == nil || atRename && errors.Is(err, syscall.EIO), err // only a rename that fails so may have taken place
}

// unlink removes a name, if there is one.
func (s *Store) unlink(f File) error {
	if err := s.inHome(func() error { return os.Remove(s.path(f)) }); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// giveToOwner keeps what root writes readable for the service whose folder this is.
func (s *Store) giveToOwner(file *os.File) error {
	var folder syscall.Stat_t
	if err := syscall.Fstat(int(s.home.Load().Fd()), &folder); err != nil || os.Geteuid() != 0 || folder.Uid == 0 {
		return err
	}
	return file.Chown(int(folder.Uid), int(folder.Gid))
}
