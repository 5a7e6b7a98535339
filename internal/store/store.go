// Package store keeps a node's data folder: its token, record, privacy settings, keys, revisions, saved state and history.
//
// Nobody is there to mend a router's disk, so a Store opens whatever it finds. A damaged file is set aside, one that
// cannot be read is left alone, a failed write leaves a whole file in place, and all three show up in Faults.
// Nothing here identifies a node, so a folder may be wiped, rolled back or cloned.
package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// File names one file of the data folder.
type File string

// The files.
const (
	Token         File = "token"
	Record        File = "record"
	SpareRecord   File = "record.spare"
	OfferedRecord File = "record.offered"
	State         File = "state"
	Keys          File = "keys"
	SpareKeys     File = "keys.spare"
	Revisions     File = "revisions"
	Join          File = "join"
	Word          File = "accepted"
	History       File = "history"
	Privacy       File = "privacy"
	// PrivacyChosen is empty. It says that there are settings, so that their loss is not taken for "share everything".
	PrivacyChosen File = "privacy.chosen"
	// Restoring is empty, and there from the start of a restore to its end.
	Restoring File = "restoring"
)

// Files lists them all.
func Files() []File {
	return append([]File{Token, Record, SpareRecord, OfferedRecord, State, Keys, SpareKeys, Revisions, Join, Word, History, Privacy, PrivacyChosen, Restoring}, monthFiles...)
}

// A Store is an open data folder. It may be used from several goroutines.
type Store struct {
	dir string
	// home is nil while the disk will not even hold the folder.
	home atomic.Pointer[home]

	writing            sync.Mutex // held through each write; guards the next five
	pathSynced, closed bool
	// spareUnvouched is set from MendSpare until spareIsCurrent is there.
	spareUnvouched bool
	// newcomer is the folder that was last seen in the place of the locked one.
	newcomer sighting
	// owed has what files must hold and may not. Nil stands for no file.
	owed map[File][]byte

	mu sync.Mutex // never held while waiting for the disk
	// first has what KeepFirst has yet to write, in order. It changes only under both locks.
	first     []version
	unread    map[File]error
	damaged   map[File]error
	replaced  map[File]error // was damaged, and has been written since
	unwritten map[File]error
	// unreadSince has when each file in unread was first found so.
	unreadSince map[File]time.Time
	// known has what each file but the history and the months held when it was last loaded or written.
	known Contents
	// absent has the files that Load did not find.
	absent map[File]bool
	// underWay is the file being written, if any, since began.
	underWay File
	began    time.Time
	writes   uint64
}

// Open creates the folder if need be and locks it against a second node.
func Open(dir string) (*Store, error) {
	s := &Store{
		dir: dir, owed: map[File][]byte{}, absent: map[File]bool{}, known: Contents{}, unreadSince: map[File]time.Time{},
		unread: map[File]error{}, damaged: map[File]error{}, replaced: map[File]error{}, unwritten: map[File]error{},
	}
	lock, err := lockDir(dir)
	switch {
	case diskFailed(err):
		return s, nil // each write tries again, and reports its failure
	case err != nil:
		return nil, err
	}
	if s.home.Store(homeAt(lock)); s.home.Load().mountedTooEarly() {
		return nil, errors.Join(errLeftBehind, s.Close()) // the service's next start has the right one
	}
	s.removeLeftovers()
	_ = lock.Sync() // the last node may have been killed between a rename and its sync; a failing disk shows at the next write
	return s, nil
}

// OpenExisting is Open for a command that changes the folder of a node, which must have run and be stopped.
func OpenExisting(dir string) (*Store, error) {
	if _, err := os.Stat(filepath.Join(dir, string(Token))); err != nil {
		return nil, fmt.Errorf("this needs a node's data folder: %w", err)
	}
	s, err := openStopped(dir)
	if err == nil && s.find(Restoring) == nil {
		return nil, errors.Join(ErrHalfRestored, s.Close())
	}
	return s, err
}

func openStopped(dir string) (*Store, error) {
	s, err := Open(dir)
	if errors.Is(err, errInUse) {
		return nil, fmt.Errorf("a node is running on %s; stop it first", dir)
	}
	return s, err
}

var errInUse = errors.New("in use by another node; give each node its own")

// lockDir locks the folder itself, which needs no write and so works on a full or read-only disk.
func lockDir(dir string) (*os.File, error) {
	if info, err := os.Stat(dir); err == nil && !info.IsDir() {
		return nil, fmt.Errorf("data folder: %s is not a folder", dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("data folder: %w", err)
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, fmt.Errorf("data folder: %w", err)
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = lock.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("data folder %s is %w", dir, errInUse)
		}
		return nil, fmt.Errorf("locking data folder %s: %w", dir, err)
	}
	return lock, nil
}

// claim makes sure that the folder is the one that was read, and makes it if the disk refused that at the start.
func (s *Store) claim() error {
	if s.closed {
		return fs.ErrClosed
	}
	if s.home.Load() != nil {
		return s.atHome()
	}
	lock, err := lockDir(s.dir)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(Files(), s.appeared) {
		_ = lock.Close() // as on a disk mounted late: the node has not read these, and must not replace them
		return ErrSupplanted
	}
	s.home.Store(homeAt(lock))
	return nil
}

// appeared reports whether a file may exist that Load did not find.
func (s *Store) appeared(f File) bool {
	_, err := os.Lstat(s.path(f))
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.absent[f] && !errors.Is(err, fs.ErrNotExist)
}

// sync makes a rename in the folder last. The first time it does the same for the folder's path, which
// may be just as new: an init script's mkdir syncs nothing, and an overlay makes its copy at the first write.
func (s *Store) sync() error {
	if err := s.inHome(func() error { return syncPath(s.dir) }); err != nil || s.pathSynced {
		return err
	}
	dir, err := filepath.Abs(s.dir)
	if err != nil {
		return err
	}
	if dir, err = filepath.EvalSymlinks(dir); err != nil {
		return err
	}
	for dir != filepath.Dir(dir) {
		dir = filepath.Dir(dir)
		// A folder that the node may not read, or on a read-only root, holds nothing new.
		if err := syncPath(dir); diskFailed(err) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	s.pathSynced = true
	return nil
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

// diskFailed tells a disk's fault, which a node must outlive, from a mistake in its command line.
func diskFailed(err error) bool {
	return isAny(err, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EIO)
}

func isAny(err error, errnos ...syscall.Errno) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && slices.Contains(errnos, errno)
}

// removeLeftovers deletes the temporary files of writes that a crash cut short.
func (s *Store) removeLeftovers() {
	names, _ := s.home.Load().Readdirnames(-1) // a leftover that stays only wastes space
	for _, name := range names {
		if isLeftover(name) {
			_ = os.Remove(filepath.Join(s.dir, name))
		}
	}
}

func isLeftover(name string) bool {
	return File(name) != spareIsCurrent && slices.ContainsFunc(withAsides(), func(f File) bool {
		leftover, _ := filepath.Match("."+string(f)+"[0-9]*", name)
		return leftover
	})
}

// Close releases the folder. Every later write fails.
func (s *Store) Close() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.closed = true
	if h := s.home.Load(); h != nil {
		_ = syscall.Flock(int(h.Fd()), syscall.LOCK_UN) // or a child that has yet to exec would hold it
		return h.Close()
	}
	return nil
}

// Writes counts the writes attempted since Open.
func (s *Store) Writes() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.writes
}

func (s *Store) path(f File) string { return filepath.Join(s.dir, string(f)) }
