package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Contents are a node's files, as a folder or a backup has them.
type Contents map[File][]byte

// withAsides lists every name that a node reads. One that was set aside shows that its file is lost, and not just absent.
func withAsides() (all []File) {
	for _, f := range Files() {
		all = append(all, f, f+asideSuffix)
	}
	return all
}

// readContents fails rather than take a file that it cannot read for absent.
func readContents(dir string, files ...File) (Contents, error) {
	c := Contents{}
	for _, f := range files {
		switch raw, err := readFile(filepath.Join(dir, string(f))); {
		case err == nil:
			c[f] = raw
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return c, nil
}

// readAll returns a node's files, each made good by its twin if need be, and notes those that are lost.
func readAll(dir string) (Contents, error) {
	c, err := readContents(dir, append(Files(), spareIsCurrent)...)
	if err != nil {
		return nil, err
	}
	c.mendTwins()
	for _, f := range Files() {
		if _, err := os.Lstat(filepath.Join(dir, string(f+asideSuffix))); err == nil && c[f] == nil {
			c.Lose(f)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	switch {
	case c[Restoring] != nil:
		return nil, ErrHalfRestored
	case c[Token] == nil && !c.lost(Token):
		return nil, errors.New("it has no token, so it is not a node's data folder or a whole backup of one")
	}
	return c, nil
}

var errDamaged = errors.New("files are damaged or missing")

// verify names the files that are not sound, or differ from a manifest's checksums and are not noted as lost.
func (c Contents) verify(want map[File]uint32) error {
	var wrong []string
	for _, f := range Files() {
		sum, listed := want[f]
		if c[f] != nil && (f.check(c[f]) != nil || listed && crc32.ChecksumIEEE(c[f]) != sum) || c[f] == nil && listed && !c.lost(f) {
			wrong = append(wrong, string(f))
		}
	}
	if wrong != nil {
		return fmt.Errorf("%w: %s", errDamaged, strings.Join(wrong, ", "))
	}
	return nil
}

func (c Contents) mendTwins() {
	if sound(c[SpareRecord]) && sameVersion(c[Record], c[SpareRecord], c[spareIsCurrent] != nil) {
		c[Record] = c[SpareRecord]
	}
	delete(c, spareIsCurrent) // it speaks only for its own folder
	if sound(c[SpareKeys]) && !sound(c[Keys]) {
		c[Keys] = c[SpareKeys]
	}
	for _, f := range []File{Record, Keys, Privacy} {
		if sound(c[f]) {
			c.put(f, c[f])
		}
	}
}

func (c Contents) put(f File, raw []byte) {
	for _, v := range withTwin(f, raw) {
		c[v.file] = v.raw
		delete(c, v.file+asideSuffix)
	}
}

// Put replaces a file and its twin with value's JSON.
func (c Contents) Put(f File, value any) error {
	raw, err := encode(value)
	if err == nil {
		c.put(f, raw)
	}
	return err
}

// Lose notes that a file which the contents lack was once there.
func (c Contents) Lose(f File) { c[f+asideSuffix] = []byte{} }

func (c Contents) lost(f File) bool { return c[f+asideSuffix] != nil }

// Get is Load for contents.
func Get[T any](c Contents, f File) (T, Found) {
	var value, zero T
	switch {
	case decode(c[f], &value) == nil:
		return value, Intact
	case c[f] != nil, c.lost(f), f == Privacy && c[PrivacyChosen] != nil:
		return zero, Damaged
	}
	return zero, Absent
}

// manifest is the file by which a backup proves that it is whole. It has the checksums of the others.
const manifest File = "manifest"

func (c Contents) checksums() map[File]uint32 {
	sums := map[File]uint32{}
	for f, raw := range c {
		sums[f] = crc32.ChecksumIEEE(raw)
	}
	return sums
}

// versions puts the token last, by which every release tells a backup.
func (c Contents) versions() (versions []version) {
	for _, f := range withAsides() {
		if f != Token && c[f] != nil {
			versions = append(versions, version{f, c[f]})
		}
	}
	return append(versions, version{Token, c[Token]})
}
