package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidepool.example/tidepool"
)

// Restore makes a stopped node's files those of a backup, once that has proved whole and sound. Before any is written, revise
// may change them in the light of the folder's own token, keys and privacy settings. It must give the same result if it is repeated on its own.
// After an error the folder is as it was, or HalfRestored.
func Restore(dir, backup string, revise func(restored, own Contents) error) error {
	restored, listed, err := readBackup(backup)
	if errors.Is(err, errDamaged) {
		return fmt.Errorf("%s: %w. Nothing was changed. Use another backup. To restore the rest of this one, "+
			"put an empty file NAME%s in the place of each, which says that it is lost", backup, err, asideSuffix)
	} else if err != nil {
		return fmt.Errorf("%s: %w", backup, err)
	}
	s, err := openStopped(dir)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := s.claim(); err != nil {
		return err
	}
	// A node that starts on an empty folder would share what the backup withholds.
	couldStart := errors.Is(s.find(Restoring), fs.ErrNotExist) && s.find(Token) == nil
	if err = s.commit(version{Restoring, []byte{}}); err == nil {
		err = s.furnish(restored, listed, revise)
	}
	if err == nil || couldStart && !errors.Is(err, tidepool.ErrOutcomeUnknown) {
		err = errors.Join(err, s.commit(version{Restoring, nil}))
	}
	if err != nil && s.find(Restoring) == nil {
		return fmt.Errorf("%w. The node will not start until a restore has finished", err)
	}
	return err
}

func (s *Store) furnish(restored Contents, listed bool, revise func(restored, own Contents) error) error {
	needed := []File{Keys, SpareKeys, Privacy, PrivacyChosen}
	// A record is given up only for a backup that proves that there was none.
	_, saved := Get[any](restored, Record)
	keepsRecord := saved == Damaged || saved == Absent && (!listed || restored[OfferedRecord] != nil || sound(restored[SpareRecord]))
	if keepsRecord {
		needed = append(needed, Record, SpareRecord, spareIsCurrent)
	}
	own, err := readContents(s.dir, needed...)
	if err != nil {
		return fmt.Errorf("%w; mend that file, or remove it to go on without it", err)
	}
	own[Token], _ = s.read(Token) // without it, the folder is taken for another router's
	if restored[SpareRecord] == nil {
		restored[SpareRecord] = []byte{} // or with its token lost it would pass for an image
	}
	if s.find(Privacy+asideSuffix) == nil {
		own.Lose(Privacy)
	}
	if own.mendTwins(); sound(own[Record]) {
		restored.put(Record, own[Record])
	} else if sound(own[SpareRecord]) {
		restored[SpareRecord] = own[SpareRecord]
	}
	if err := revise(restored, own); err != nil {
		return err
	}
	if restored[Keys] == nil && (restored.lost(Keys) || restored.lost(SpareKeys)) {
		restored[Keys] = []byte{} // a node knows its keys for lost by a damaged file in their place
	}
	versions := restored.versions()
	for _, f := range withAsides() {
		// Values that wait on offer may be in no backup.
		stays := restored[f] != nil || f == Restoring || f == OfferedRecord && own[Token] != nil
		if !stays && !errors.Is(s.find(f), fs.ErrNotExist) {
			versions = slices.Insert(versions, len(versions)-1, version{f, nil})
		}
	}
	return s.commit(versions...)
}

// readBackup also reports whether the backup has a manifest, which those of earlier releases and plain copies lack.
func readBackup(backup string) (c Contents, listed bool, err error) {
	if c, err = readAll(backup); err != nil {
		return nil, false, err
	}
	list, err := readContents(backup, manifest)
	if err != nil {
		return nil, false, err
	}
	want, found := Get[map[File]uint32](list, manifest)
	if found == Damaged {
		return nil, false, fmt.Errorf("%w: %s", errDamaged, manifest)
	}
	if found == Absent {
		return c, false, cmp.Or(refuseDraft(backup, c), c.verify(nil))
	}
	for f := range want {
		if strings.HasSuffix(string(f), asideSuffix) {
			c[f] = []byte{}
		}
	}
	return c, true, c.verify(want)
}

// refuseDraft knows what is left of an earlier release's backup that was killed by the random number after its name, or by a file that it was writing.
func refuseDraft(backup string, c Contents) error {
	backup, err := filepath.Abs(backup)
	if err != nil {
		return err
	}
	folder, statErr := os.Stat(backup)
	entries, err := os.ReadDir(backup)
	if err = cmp.Or(statErr, err); err != nil {
		return err
	}
	if i := slices.IndexFunc(entries, func(e fs.DirEntry) bool { return isFirstDraft(e.Name(), c) }); i >= 0 {
		return fmt.Errorf("it has no manifest, and the unfinished file %s of a backup that was killed; if you know that it is whole, remove that file", entries[i].Name())
	}
	number, err := strconv.ParseUint(strings.TrimPrefix(filepath.Ext(backup), "."), 10, 32)
	if err == nil && (!chosen(int64(number), folder.ModTime()) || slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return isLeftover(e.Name()) })) {
		return errors.New("it has no manifest, and the name of a backup that was killed; if you know that it is whole, give it another name")
	}
	return nil
}

// isFirstDraft reports whether a name is the leftover of a file that was never there. A plain copy of a node's folder may have any other.
func isFirstDraft(name string, c Contents) bool {
	return isLeftover(name) && c[File(strings.TrimRight(name[1:], "0123456789"))] == nil
}

// chosen reports whether a number is a serial one, a date such as 20270109, or the Unix time of the backup. One random number in 2,000 is.
func chosen(number int64, made time.Time) bool {
	return number < 1e6 || number/1e6 == 20 || made.Sub(time.Unix(number, 0)).Abs() < 24*time.Hour
}
