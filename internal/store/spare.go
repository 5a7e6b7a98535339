package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
)

// Nobody else has a router's record, so the folder holds it twice. The spare may be behind after a time under an earlier
// release. So it replaces a damaged record only if what is left of that shows them to be one version. Otherwise its values
// go to OfferedRecord, which no write of the record touches. The spare of a node that has no record is empty.

// MendSpare makes the spare a copy of the record, or empty if there is none. Load must have dealt with the record.
// A damaged offer is set aside.
func (s *Store) MendSpare() {
	if raw, err := s.read(OfferedRecord); err == nil && !sound(raw) {
		s.load(OfferedRecord, OfferedRecord.check)
	}
	switch raw, err := s.read(Record); {
	case err == nil && sound(raw):
		s.keep(SpareRecord, raw)
	case errors.Is(err, fs.ErrNotExist):
		s.keep(SpareRecord, []byte{})
	}
}

func sound(raw []byte) bool { return decode(raw, new(json.RawMessage)) == nil }

// sameVersion reports whether a damaged file still has the checksum or the content of a sound one.
func sameVersion(damaged, spare []byte) bool {
	checksum, content, _ := bytes.Cut(spare, []byte("\n"))
	return bytes.HasPrefix(damaged, checksum) || len(damaged) == len(spare) && bytes.HasSuffix(damaged, content)
}

// restore puts the spare in the place of a damaged or missing record and returns it, or else offers it and returns nil.
func (s *Store) restore(damaged []byte) ([]byte, error) {
	spare, err := s.read(SpareRecord)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil || !sound(spare):
		return nil, err
	case sameVersion(damaged, spare):
		// This needs no room, and the record's name is never vacant. If the disk refuses, the next start does the same.
		_, _ = s.linkAside(Record), os.Rename(s.path(SpareRecord), s.path(Record))
		return spare, nil
	}
	return nil, s.offer(spare)
}

// offer adds a spare's values to any that are still on offer.
func (s *Store) offer(spare []byte) error {
	var values, later map[string]json.RawMessage
	waiting, err := s.latest(OfferedRecord)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if decode(waiting, &values) == nil && values != nil && decode(spare, &later) == nil {
		maps.Copy(values, later)
		if spare, err = encode(values); err != nil {
			return err
		}
	}
	if !bytes.Equal(spare, waiting) {
		s.keepFirst(OfferedRecord, spare)
	}
	return nil
}

// WithdrawOffer removes OfferedRecord.
func (s *Store) WithdrawOffer() { s.keep(OfferedRecord, nil) }

// offerNote ends the account of a file that is lost.
func (s *Store) offerNote(f File) string {
	if f != Record {
		return ""
	}
	if raw, _ := s.latest(OfferedRecord); !sound(raw) {
		return ""
	}
	return "; `tidepool record spare` offers a copy that may be older"
}
