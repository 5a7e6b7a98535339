package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
)

// A log is a file like any other, its snapshot, followed by one line for each later version: a checksum and an edit.
// The checksum covers all that comes before too, so a line counts only in its own place.
const (
	entryFormat = "%08x %s\n"
	// maxEntryBytes of entries are followed by a new snapshot.
	maxEntryBytes = 32 << 10
	// pageBytes is the least that a synced write takes of NAND flash.
	pageBytes = 2 << 10
)

func (f File) isLog() bool { return f == State || f == History }

// replayed is what a log's bytes come to.
type replayed struct {
	// body is the newest JSON, or nil if the snapshot is damaged.
	body []byte
	// entryBytes follow the snapshot, and are followed by rest, which begins with a line that does not count.
	entryBytes int
	rest       []byte
	sum        uint32
}

func replay(raw []byte) (r replayed) {
	head, rest := cutLine(raw)
	body, rest := cutLine(rest)
	if !bytes.Equal(head, headerOf(body)) {
		return replayed{}
	}
	for r = (replayed{body: body, rest: rest, sum: crc32.ChecksumIEEE(body)}); ; {
		line, rest := cutLine(r.rest)
		_, encoded, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(" "))
		want, sum := r.entry(encoded)
		body, ok := applyEdit(r.body, encoded)
		if !ok || !bytes.Equal(line, want) {
			return r
		}
		r = replayed{body, r.entryBytes + len(line), rest, sum}
	}
}

// hasLostLines tells damage to lines that were on disk from one last line that was never finished.
func (r replayed) hasLostLines() bool {
	if len(r.rest) == 0 {
		return false
	}
	_, encoded, _ := bytes.Cut(r.rest[:len(r.rest)-1], []byte(" "))
	line, _ := r.entry(encoded)
	endIsWrong := bytes.Equal(line[:len(line)-1], r.rest[:len(r.rest)-1])
	return endIsWrong || bytes.ContainsFunc(r.rest, func(c rune) bool { return c < ' ' }) || bytes.Contains(r.rest, []byte{0xff}) // erased flash
}

func cutLine(raw []byte) (line, rest []byte) {
	end := cmp.Or(bytes.IndexByte(raw, '\n')+1, len(raw))
	return raw[:end], raw[end:]
}

func headerOf(body []byte) []byte { return fmt.Appendf(nil, header, format, crc32.ChecksumIEEE(body)) }

// entry is the line that appends an edit.
func (r replayed) entry(encoded []byte) (line []byte, sum uint32) {
	sum = crc32.Update(r.sum, crc32.IEEETable, encoded)
	return fmt.Appendf(nil, entryFormat, sum, encoded), sum
}

// flatten gives a log as the plain file of its newest version. One with a line that does not count is reported,
// even if a power cut may only have kept that from being finished, and the next write leaves it as NAME.damaged.
func (s *Store) flatten(f File, raw []byte) []byte {
	r := replay(raw)
	if !f.isLog() || r.body == nil {
		return raw
	}
	if len(r.rest) > 0 {
		_ = s.inHome(func() error { return os.Link(s.path(f), s.path(f)+asideSuffix) }) // only for whoever looks into it
		cause := errUnfinished
		if r.hasLostLines() {
			cause = errLostLines
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.damaged[f] = fmt.Errorf("the last %d bytes of %s are %w, so the node has only an earlier version", len(r.rest), s.path(f), cause)
	}
	return append(headerOf(r.body), r.body...)
}

var errUnfinished, errLostLines = errors.New("unfinished"), errors.New("damaged")

// Outdated reports whether Load gave a version of a log that later ones, now damaged, had replaced.
func (s *Store) Outdated(f File) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Is(s.damaged[f], errLostLines)
}

// Append is Save for a log, and mostly writes only what has changed.
func (s *Store) Append(f File, value any) error {
	if appended, err := s.tryAppend(f, bodyOf(value)); appended {
		return err
	}
	return s.Save(f, value)
}

// tryAppend leaves to a new snapshot whatever is out of the ordinary.
func (s *Store) tryAppend(f File, body []byte) (tried bool, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if body == nil || s.Troubled(f) || len(s.first) > 0 || s.claim() != nil || !private(s.path(f)) {
		return false, nil
	}
	raw, err := s.read(f)
	log := replay(raw)
	line, _ := log.entry(editOf(log.body, body).encode())
	sound := err == nil && log.body != nil && len(log.rest) == 0
	if !sound || log.entryBytes+len(line) > maxEntryBytes || len(raw)+len(line) > maxFileBytes {
		return false, nil
	}
	s.beginWrite(f)
	if err = s.inHome(func() error { return appendLine(s.path(f), line) }); err == nil {
		s.remember(f, append(headerOf(body), body...))
	}
	return true, s.endWrite(f, true, err)
}

func appendLine(path string, line []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write(line); err != nil {
		return err
	}
	return file.Sync()
}

// Troubled reports whether a file cannot be read, or needs a write to mend it.
func (s *Store) Troubled(f File) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.unread[f], s.damaged[f], s.unwritten[f]) != nil
}

// bodyOf is nil for a value that Save would refuse.
func bodyOf(value any) []byte {
	body, _ := marshal(value)
	return body
}

// Wear is the bytes of flash that it takes to append a value to a log that holds old: a page, the entry, and its share of the next snapshot.
func Wear(old, value any) int {
	body := bodyOf(value)
	entry := len(editOf(bodyOf(old), body).encode())
	return pageBytes + entry + int(int64(min(entry, maxEntryBytes))*int64(pageBytes+len(body))/maxEntryBytes)
}
