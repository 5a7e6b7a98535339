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

// replacedSuffix ends the name of what was set aside of a record that has been written since.
const replacedSuffix = ".replaced"

// MendSpare makes the spare a copy of the record, or removes it if there is none.
func (s *Store) MendSpare() {
	s.writing.Lock()
	defer s.writing.Unlock()
	if raw, err := s.read(Record); err == nil && sound(raw) {
		s.renewSpare(Record, raw)
	} else if errors.Is(err, fs.ErrNotExist) {
		_ = s.unlink(SpareRecord) // else the next record's write replaces it
	}
}

func sound(raw []byte) bool { return decode(raw, new(json.RawMessage)) == nil }

// renewSpare follows a write that succeeded.
func (s *Store) renewSpare(f File, raw []byte) {
	if f != Record {
		return
	}
	s.owed[SpareRecord] = raw
	s.settle(SpareRecord)
	if raw != nil && s.findAside(f) == nil { // or a record that is removed on purpose would pass for a lost one
		_ = os.Rename(s.path(f+asideSuffix), s.path(f+replacedSuffix))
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
		_ = os.Rename(s.path(SpareRecord), s.path(Record)) // if the disk refuses, the next start does the same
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
