package store

import (
	"errors"
	"fmt"
	"io/fs"
)

// Condition is what a start must know of a folder before it reads or mends any file.
type Condition uint8

// The conditions.
const (
	Unknown Condition = iota // for an error, which shows in Faults
	Own
	// Image is a folder that is new, or whose token, record and spare were removed to make a disk image. A node
	// that has begun leaves a record or an empty spare, so one that has only lost its token is no image.
	Image
	HalfRestored
)

// ErrHalfRestored refuses the use of a folder that may hold parts of two versions.
var ErrHalfRestored = errors.New("a restore of the data folder has not finished; run `tidepool restore` again, or empty the folder to start afresh")

// Survey finds the folder's condition. It removes from an Image what the original left of its record.
func (s *Store) Survey() Condition {
	condition, err := s.survey()
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.unread, Restoring); err != nil {
		s.unread[Restoring] = fmt.Errorf("the data folder cannot be read, and is left as it is: %w", err)
		return Unknown
	}
	return condition
}

func (s *Store) survey() (Condition, error) {
	if err := s.find(Restoring); !errors.Is(err, fs.ErrNotExist) {
		return HalfRestored, err
	}
	recordErr, tokenErr := s.find(Record), s.find(Token)
	if recordErr == nil || tokenErr == nil {
		return Own, nil
	}
	spare, spareErr := s.read(SpareRecord)
	if spareErr == nil && !sound(spare) {
		return Own, nil
	}
	for _, err := range []error{recordErr, tokenErr, spareErr} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return Unknown, err
		}
	}
	_ = s.unlink(Record + asideSuffix) // else the status reports it
	if spareErr != nil && s.find(OfferedRecord) == nil {
		s.keepFirst(OfferedRecord, nil)
	}
	return Image, nil
}
