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

// readSound returns a node's files, less what was set aside of those that have been written since. It fails unless each is sound, or its twin makes it good.
func readSound(dir string) (Contents, error) {
	c, err := readContents(dir, Files()...)
	switch {
	case err != nil:
		return nil, err
	case c[Restoring] != nil:
		return nil, ErrHalfRestored
	case c[Token] == nil:
		return nil, errors.New("it has no token, so it is not a node's data folder or a whole backup of one")
	}
	c.mendTwins()
	var damaged []string
	for _, f := range Files() {
		if c[f] == nil {
			if _, err := os.Lstat(filepath.Join(dir, string(f+asideSuffix))); err == nil {
				c.Lose(f)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		} else if err := f.check(c[f]); err != nil {
			damaged = append(damaged, fmt.Sprintf("%s (%v)", f, err))
		}
	}
	if damaged != nil {
		return nil, fmt.Errorf("%w: %s", errDamaged, strings.Join(damaged, ", "))
	}
	return c, nil
}

var errDamaged = errors.New("files are damaged or missing")

func (c Contents) mendTwins() {
	if sound(c[SpareRecord]) && sameVersion(c[Record], c[SpareRecord]) {
		c[Record] = c[SpareRecord]
	}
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

// Get is Load for contents.
func Get[T any](c Contents, f File) (T, Found) {
	var value, zero T
	switch {
	case decode(c[f], &value) == nil:
		return value, Intact
	case c[f] != nil, c[f+asideSuffix] != nil, f == Privacy && c[PrivacyChosen] != nil:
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
