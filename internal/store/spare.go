package store

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
)

// Nobody else has a router's record, so the folder holds it twice. The spare is a copy of the last confirmed record, or absent:
// one that was a write behind would bring back a value that its owner had replaced.

// MendSpare makes the spare a copy of the record, or removes it if there is none.
func (s *Store) MendSpare() {
	switch raw, err := readFile(s.path(Record)); {
	case err == nil && decode(raw, new(json.RawMessage)) == nil:
		s.keep(SpareRecord, raw)
	case errors.Is(err, fs.ErrNotExist):
		_ = s.dropSpare(Record) // it cannot be used without a record, and the next one's write drops it
	}
}

// dropSpare comes between a file's rename and the folder's sync, which makes both last.
func (s *Store) dropSpare(f File) error {
	if f != Record {
		return nil
	}
	return unlink(s.path(SpareRecord))
}

// renewSpare follows a write that succeeded.
func (s *Store) renewSpare(f File, raw []byte) {
	if f == Record {
		s.owed[SpareRecord] = raw
		s.settle(SpareRecord)
	}
}

// useSpare parses the spare of a damaged file, and reports whether that is intact. It then takes the file's place, which needs no room.
func (s *Store) useSpare(f File, parse func(raw []byte) error) (bool, error) {
	if f != Record {
		return false, nil
	}
	raw, err := readFile(s.path(SpareRecord))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil || parse(raw) != nil {
		return false, err
	}
	// The record's name must never be vacant: that is how an operator gives it up. If the disk refuses, the next start does the same.
	aside := s.path(f) + asideSuffix
	_, _, _ = unlink(aside), os.Link(s.path(f), aside), os.Rename(s.path(SpareRecord), s.path(f))
	return true, nil
}
