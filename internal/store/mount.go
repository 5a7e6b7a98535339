package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"syscall"
)

// Files are reached by path, which a mount or an unmount can lead elsewhere at any moment.
// So what a call found or did counts only if the path led to the locked folder before and after it.

// ErrSupplanted refuses the use of a folder that the node has not read.
var ErrSupplanted = errors.New("another folder has taken the data folder's place since the node started")

// home is the locked folder, and where it was when it was locked.
type home struct {
	*os.File
	place  string
	mounts int
	device uint64
	host   hostView
}

func homeAt(lock *os.File) *home {
	place, device := placeOf(lock), deviceOf(lock.Stat())
	return &home{lock, place, mountsAbove(place), device, hostViewOf(machineMounts, place, device)}
}

// Supplanted reports whether the path now leads to another disk with a node's files: one that was mounted late,
// or has come back as another device; or to a folder that was made anew with such files. It takes a new Store to use that.
func (s *Store) Supplanted() bool {
	s.writing.Lock()
	defer s.writing.Unlock()
	h := s.home.Load()
	if h == nil {
		return slices.ContainsFunc(Files(), func(f File) bool { return s.exists(f) && s.appeared(f) })
	}
	if !errors.Is(h.isAt(s.dir), ErrSupplanted) {
		return false
	}
	// A disk that has dropped out lays bare what is under it, which is never the later folder.
	later := placeOf(h.File) == h.place || mountsAbove(h.place) >= h.mounts && deviceOf(os.Stat(s.dir)) != h.device
	return (later || s.remade(h)) && slices.ContainsFunc(Files(), s.exists)
}

// exists takes a folder that is closed to the node for one with files, as another machine's data disk is.
func (s *Store) exists(f File) bool {
	_, err := os.Lstat(s.path(f))
	return err == nil || errors.Is(err, fs.ErrPermission)
}

// atHome fails unless the path leads to the folder that was locked, if one was, for the machine too. Its error never passes for that of an absent file.
func (s *Store) atHome() error {
	h := s.home.Load()
	if h == nil {
		return nil
	}
	if err := h.isAt(s.dir); err != nil {
		return err
	}
	if hostViewOf(machineMounts, h.place, h.device) != h.host {
		return errLeftBehind
	}
	return nil
}

func (h *home) isAt(path string) error {
	named, err := os.Stat(path)
	locked, lockedErr := h.Stat()
	switch {
	case err != nil || lockedErr != nil && deviceOf(named, nil) == h.device:
		return fmt.Errorf("the data folder is out of reach: %s", cmp.Or(err, lockedErr).Error())
	case lockedErr != nil || !os.SameFile(locked, named):
		return ErrSupplanted
	}
	return nil
}

// inHome makes a call by path, and fails if that may have reached another folder.
func (s *Store) inHome(call func() error) error {
	if err := s.atHome(); err != nil {
		return err
	}
	err := call()
	return cmp.Or(s.atHome(), err)
}

// placeOf is where Linux has an open folder. A mount over it leaves that the same, and an unmount does not.
func placeOf(folder *os.File) string {
	place, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(int(folder.Fd()))) // other systems cannot tell the two apart
	return place
}

// mountsAbove counts the mounts at a path and at the folders that lead to it.
func mountsAbove(path string) (count int) {
	for m := range mountsOf(ownMounts) {
		if m.leadsTo(path) {
			count++
		}
	}
	return count
}

// deviceOf is 0 after an error.
func deviceOf(info fs.FileInfo, err error) uint64 {
	if err != nil {
		return 0
	}
	stat, _ := info.Sys().(*syscall.Stat_t)
	return uint64(stat.Dev) //nolint:unconvert // narrower on MIPS
}
