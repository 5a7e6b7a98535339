package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
)

// Nobody else has a router's record, so the folder holds it twice. The spare may be a write behind, or more after a time
// under an earlier release. So it replaces a damaged record only if what is left of that shows them to be one version.
// Otherwise it becomes OfferedRecord, which no write of the record touches.

// MendSpare makes the spare a copy of the record, or removes it if there is none. That of a lost record is empty.
func (s *Store) MendSpare() {
	switch raw, err := s.read(Record); {
	case err == nil && sound(raw):
		s.keep(SpareRecord, raw)
	case !errors.Is(err, fs.ErrNotExist):
	case s.findAside(Record) == nil && !s.spareIsSound():
		s.keep(SpareRecord, []byte{})
	default:
		_ = s.unlink(SpareRecord) // else the next record's write replaces it
	}
}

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

func sound(raw []byte) bool { return decode(raw, new(json.RawMessage)) == nil }

// renewSpare follows a write that succeeded.
func (s *Store) renewSpare(f File, raw []byte) {
	if f == Record {
		s.owed[SpareRecord] = raw
		s.settle(SpareRecord)
	}
}

// sameVersion reports whether a damaged file still has the checksum or the content of a sound one.
func sameVersion(damaged, spare []byte) bool {
	checksum, content, _ := bytes.Cut(spare, []byte("\n"))
	return bytes.HasPrefix(damaged, checksum) || len(damaged) == len(spare) && bytes.HasSuffix(damaged, content)
}

// restore puts the spare in the place of a damaged file and returns it, or else offers it and returns nil. Neither needs any room.
func (s *Store) restore(f File, damaged []byte) ([]byte, error) {
	if f != Record {
		return nil, nil
	}
	spare, err := s.read(SpareRecord)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil || !sound(spare):
		return nil, err
	case sameVersion(damaged, spare):
		// The record's name must never be vacant: that is how an operator gives it up. If the disk refuses, the next start does the same.
		_, _, _ = s.unlink(f+asideSuffix), os.Link(s.path(f), s.path(f+asideSuffix)), os.Rename(s.path(SpareRecord), s.path(f))
		return spare, nil
	}
	if os.Rename(s.path(SpareRecord), s.path(OfferedRecord)) != nil {
		s.keep(OfferedRecord, spare)
	}
	return nil, nil
}

// WithdrawOffer removes OfferedRecord.
func (s *Store) WithdrawOffer() { s.keep(OfferedRecord, nil) }

// offer ends the account of a damaged file.
func (s *Store) offer(f File) string {
	if _, err := os.Lstat(s.path(OfferedRecord)); err != nil || f != Record {
		return ""
	}
	return "; `tidepool record spare` offers a copy that may be older"
}
