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
// release. So it replaces a damaged record only if what is left of that, or else spareIsCurrent, shows them to be one version.
// Otherwise its values go to OfferedRecord, which no write of the record touches. The spare of a node that has no record is empty.

// spareIsCurrent is empty, and says that each confirmed record since it was made has gone to the spare too.
// It is named like a leftover, which every earlier release removes as it opens the folder.
const spareIsCurrent File = ".record0-spare-is-current"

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
	case s.lastKnown(Record) != nil:
		s.keep(Record, s.lastKnown(Record)) // which may have come from the spare
		return
	default:
		return
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	s.spareUnvouched = true
	s.vouchForSpare()
}

// vouchForSpare makes spareIsCurrent once the write of MendSpare is on disk. If that fails, the spare is still offered.
func (s *Store) vouchForSpare() {
	if _, behind := s.owed[SpareRecord]; behind || !s.spareUnvouched {
		return
	}
	create := func() error { return os.WriteFile(s.path(spareIsCurrent), nil, 0o600) }
	s.spareUnvouched = s.find(spareIsCurrent) != nil && (s.inHome(create) != nil || s.sync() != nil)
}

func sound(raw []byte) bool { return decode(raw, new(json.RawMessage)) == nil }

// sameVersion reports whether a damaged file still has the checksum or the content of a sound one.
// One that names no checksum, as when it is emptied or zeroed, is taken for the version of a spare that is current.
func sameVersion(damaged, spare []byte, current bool) bool {
	checksum, content, _ := bytes.Cut(spare, []byte("\n"))
	if bytes.HasPrefix(damaged, checksum) || len(damaged) == len(spare) && bytes.HasSuffix(damaged, content) {
		return true
	}
	line, _, whole := bytes.Cut(damaged, []byte("\n"))
	_, _, named := parseHeader(line)
	return current && damaged != nil && (!whole || !named)
}

// restore puts the spare in the place of a damaged or missing record and returns it, or else offers it and returns nil.
func (s *Store) restore(damaged []byte) ([]byte, error) {
	spare, err := s.read(SpareRecord)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil || !sound(spare):
		return nil, err
	}
	vouchErr := s.find(spareIsCurrent)
	if vouchErr != nil && !errors.Is(vouchErr, fs.ErrNotExist) {
		return nil, vouchErr
	}
	if sameVersion(damaged, spare, vouchErr == nil) {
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
