package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// A folder may be removed or moved away under a running node, and another made in its place. Somebody may still be
// copying files into that, so the store waits until it has been left alone.

// sighting is a folder's listing, and since when it has been the same.
type sighting struct {
	listing string
	since   time.Time
}

// remade reports whether the folder that has taken the locked one's place is on the same disk, and has not changed for Patience.
func (s *Store) remade(h *home) bool {
	entries, err := os.ReadDir(s.dir)
	folder, statErr := os.Stat(s.dir)
	if err != nil || deviceOf(folder, statErr) != h.device || mountsAbove(h.place) != h.mounts {
		s.newcomer = sighting{}
		return false
	}
	listing := []byte(folder.ModTime().String())
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && slices.Contains(Files(), File(entry.Name())) {
			listing = fmt.Append(listing, info.Name(), info.Size(), info.ModTime())
		}
	}
	if string(listing) != s.newcomer.listing {
		s.newcomer = sighting{string(listing), time.Now()}
	}
	return time.Since(s.newcomer.since) >= Patience
}

// Refill moves into a folder that was made anew and left empty, and writes there what the former one held, but for the history. It reports whether it has.
func (s *Store) Refill() bool {
	s.writing.Lock()
	defer s.writing.Unlock()
	h := s.home.Load()
	if h == nil || !errors.Is(h.isAt(s.dir), ErrSupplanted) || !s.remade(h) || slices.ContainsFunc(Files(), s.exists) {
		return false
	}
	lock, err := lockDir(s.dir)
	if err != nil {
		return false // another node or a restore has it
	}
	s.home.Store(homeAt(lock))
	_ = h.Close() // it was only read
	s.pathSynced, s.spareUnvouched, s.newcomer = false, true, sighting{}
	s.mu.Lock()
	s.first = append(s.remembered(), s.first...)
	s.mu.Unlock()
	_ = s.writeFirst() // a failure is among the faults, and Retry makes up for it
	return true
}

// remembered is in an order that shares nothing withheld and revives no key if it is cut short.
func (s *Store) remembered() (versions []version) {
	if s.known[Privacy] != nil || s.damaged[Privacy] != nil || s.unread[Privacy] != nil {
		versions = append(versions, version{PrivacyChosen, []byte{}})
	}
	for _, f := range []File{Privacy, Keys, Token, Record, OfferedRecord, Join, Revisions, State, Word} {
		raw, behind := s.owed[f]
		if !behind {
			raw = s.known[f]
		}
		if raw != nil {
			versions = append(versions, withTwin(f, raw)...)
		}
	}
	return versions
}

func (s *Store) remember(f File, raw []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f != History && !f.isMonth() {
		s.known[f] = raw
	}
}

func (s *Store) lastKnown(f File) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known[f]
}
