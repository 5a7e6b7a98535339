package daemon

import (
	"bytes"
	"cmp"
	"slices"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// Restore gives a stopped node the data of a backup. It brings back no founding, no key that the folder has retired, and no value that the folder withholds.
func Restore(dir, backup string) error {
	return store.Restore(dir, backup, func(restored, own store.Contents) error {
		return cmp.Or(dropFounding(restored), keepRetired(restored, own), keepWithheld(restored, own))
	})
}

func dropFounding(restored store.Contents) error {
	join, _ := store.Get[keptJoin](restored, store.Join)
	if join.Founding == nil {
		return nil
	}
	join.Founding = nil
	return restored.Put(store.Join, join)
}

// keepRetired leaves the folder its own ring, if that shows the backup's to be from before a replacement.
func keepRetired(restored, own store.Contents) error {
	saved, found := store.Get[earlierRing](restored, store.Keys)
	current, ownFound := store.Get[earlierRing](own, store.Keys)
	retired := func(key mesh.Key) bool {
		return slices.Contains(slices.Concat(current.Retired, current.Dropped), key.String())
	}
	switch {
	case len(current.Keys) == 0:
		if ownFound == store.Damaged && found == store.Absent {
			restored.Lose(store.Keys)
		}
		return nil
	case found != store.Intact || slices.ContainsFunc(saved.Keys, retired):
		return restored.Put(store.Keys, current)
	}
	saved.Retired = append(saved.Retired, slices.DeleteFunc(current.Retired, saved.Knows)...)
	saved.Dropped = slices.Compact(slices.Sorted(slices.Values(slices.Concat(saved.Dropped, current.Dropped))))
	return restored.Put(store.Keys, saved)
}

// keepWithheld withholds what either the folder or the backup does. Either may be the later: the folder may be from an image, or from an earlier backup.
func keepWithheld(restored, own store.Contents) error {
	saved, savedFound := store.Get[mesh.Privacy](restored, store.Privacy)
	current, found := store.Get[inheritedPrivacy](own, store.Privacy)
	sameRouter := bytes.Equal(own[store.Token], restored[store.Token])
	if found == store.Damaged { // it withholds everything
		delete(restored, store.Privacy)
		restored.Lose(store.Privacy)
	}
	if found != store.Intact || savedFound == store.Damaged && !sameRouter {
		return nil
	}
	saved.Withheld = slices.Compact(slices.Sorted(slices.Values(slices.Concat(saved.Withheld, current.Withheld))))
	if own[store.Token] != nil && !current.OfImage {
		saved.Name = current.Name
	}
	return restored.Put(store.Privacy, saved)
}
