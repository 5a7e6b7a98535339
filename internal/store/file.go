package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
)

const (
	// format is the version of the folder's layout. Each file names it in its first line.
	format = 1
	header = "tidepool format %d crc32 %08x\n"
	// maxFileBytes keeps a damaged file from exhausting a router's memory.
	maxFileBytes = 1 << 20
	asideSuffix  = ".damaged"
)

// Found is what Load found.
type Found uint8

// The outcomes of Load.
const (
	Intact  Found = iota
	Absent        // never written
	Damaged       // unreadable now, or set aside at an earlier start and not written since
)

// Load reads a file's JSON. Unless it is Intact, the value is T's zero.
func Load[T any](s *Store, f File) (T, Found) {
	var value T
	raw, err := readFile(s.path(f))
	if err == nil {
		err = decode(raw, &value)
	}
	if err == nil {
		return value, Intact
	}
	var zero T
	aside := s.path(f) + asideSuffix
	if errors.Is(err, fs.ErrNotExist) {
		if _, statErr := os.Lstat(aside); statErr != nil {
			return zero, Absent
		}
		s.noteDamage(f, fmt.Errorf("%s was damaged at an earlier start and set aside as %s", s.path(f), aside))
		return zero, Damaged
	}
	s.setAside(f, err)
	return zero, Damaged
}

// Save replaces a file with value's JSON. After nil it survives a power cut;
// after a power cut in the middle the file is wholly old or wholly new. So it is after
// an error: if only the last sync failed, the new file is in place though it may not last.
func (s *Store) Save(f File, value any) error {
	raw, err := encode(value)
	if err != nil {
		return fmt.Errorf("encoding %s: %w", s.path(f), err)
	}
	return s.write(f, raw)
}

func encode(value any) ([]byte, error) {
	body, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	body = append(body, '\n')
	raw := append(fmt.Appendf(nil, header, format, crc32.ChecksumIEEE(body)), body...)
	if len(raw) > maxFileBytes {
		return nil, fmt.Errorf("it is over %d bytes", maxFileBytes)
	}
	return raw, nil
}

func decode(raw []byte, value any) error {
	line, body, _ := bytes.Cut(raw, []byte("\n"))
	rest, named := strings.CutPrefix(string(line), "tidepool format ") // fmt.Sscanf would take 30 KB on MIPS
	versionText, sumText, _ := strings.Cut(rest, " crc32 ")
	version, versionErr := strconv.Atoi(versionText)
	sum, sumErr := strconv.ParseUint(sumText, 16, 32)
	switch {
	case !named || versionErr != nil || sumErr != nil:
		return errors.New("it has no header")
	case version != format:
		return fmt.Errorf("it is in format %d and this program reads format %d", version, format)
	case uint32(sum) != crc32.ChecksumIEEE(body):
		return errors.New("its checksum is wrong")
	}
	return json.Unmarshal(body, value)
}

// readFile reads up to maxFileBytes; a longer file then fails its checksum.
func readFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(io.LimitReader(file, maxFileBytes))
}

// setAside renames a file that could not be loaded, unless the cause says nothing of its content and may pass.
func (s *Store) setAside(f File, cause error) {
	if isAny(cause, syscall.EACCES, syscall.EIO, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM) {
		s.noteDamage(f, fmt.Errorf("%s could not be read (%w) and stays until it is next written", s.path(f), cause))
		return
	}
	aside := s.path(f) + asideSuffix
	outcome := "was set aside as " + aside
	if err := os.Rename(s.path(f), aside); err != nil {
		outcome = "could not be set aside: " + err.Error()
	}
	s.noteDamage(f, fmt.Errorf("%s is unreadable (%w) and %s", s.path(f), cause, outcome))
}

func (s *Store) noteDamage(f File, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults[f] = Fault{File: f, Damaged: true, Err: err}
}

func (s *Store) write(f File, raw []byte) error {
	err := s.replace(f, raw)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writes++
	if err != nil {
		err = fmt.Errorf("cannot write %s: %w", s.path(f), err)
		s.faults[f] = Fault{File: f, Err: err}
		return err
	}
	delete(s.faults, f)
	return nil
}

func (s *Store) replace(f File, raw []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if err := s.claim(); err != nil {
		return err
	}
	if slices.ContainsFunc(s.Faults(), func(fault Fault) bool { return fault.File == f && fault.Damaged }) {
		_ = os.Rename(s.path(f), s.path(f)+asideSuffix) // if setAside left it; what was never read is not overwritten
	}
	// This file is private. renameio.WriteFile would copy the old one's mode, however open.
	pending, err := renameio.NewPendingFile(s.path(f), renameio.WithTempDir(s.dir), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = pending.Cleanup() }() // else a leftover, for the next start
	if _, err := pending.Write(raw); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	// renameio syncs the data but not the folder, without which a power cut can undo the rename.
	return s.sync()
}
