package store

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
)

// Nobody else has a router's record, so the folder holds it twice. The spare is a copy of the last confirmed record, or nothing:
// one that was a write behind would bring back a value that its owner had replaced.

// MendSpare makes the spare a copy of the record, or removes it if there is none. That of a lost record is empty.
func (s *Store) MendSpare() {
	switch raw, err := s.read(Record); {
	case err == nil && sound(raw):
		s.keep(SpareRecord, raw)
	case !errors.Is(err, fs.ErrNotExist):
	case s.findAside(Record) == nil && !s.spareIsSound():
		s.keep(SpareRecord, []byte{})
	default:
		_ = s.dropSpare(Record) // it cannot be used without a record, and the next one's write drops it
	}
}

func sound(raw []byte) bool { return decode(raw, new(json.RawMessage)) == nil }

func (s *Store) spareIsSound() bool {
	raw, err := s.read(SpareRecord)
	return err == nil && sound(raw)
}

// ForgetMendedRecord deletes what was set aside of the record, which is then Absent if it has been removed.
// It does nothing while the spare shows that the record is still lost.
func (s *Store) ForgetMendedRecord() {
	if raw, err := s.read(SpareRecord); errors.Is(err, fs.ErrNotExist) || sound(raw) {
		_ = s.unlink(Record + asideSuffix) // else the status reports it
	}
}

// dropSpare comes between a file's rename and the folder's sync, which makes both last.
func (s *Store) dropSpare(f File) error {
	if f != Record {
		return nil
	}
	return s.unlink(SpareRecord)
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
	raw, err := s.read(SpareRecord)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil || parse(raw) != nil {
		return false, err
	}
	// The record's name must never be vacant: that is how an operator gives it up. If the disk refuses, the next start does the same.
	aside := s.path(f) + asideSuffix
	_, _, _ = s.unlink(f+asideSuffix), os.Link(s.path(f), aside), os.Rename(s.path(SpareRecord), s.path(f))
	return true, nil
}
