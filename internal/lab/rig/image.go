package rig

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tidepool.example/tidepool/internal/sleep"
	"tidepool.example/tidepool/internal/store"
)

func (m *machine) imagePath(index int) string { return m.path("image-%d", index) }

// saveImage copies the node's disk. A node replaces its files by renaming, so a hard link is a snapshot.
func (k *keeper) saveImage(index int) error {
	image := k.imagePath(index)
	draft := image + ".draft"
	if err := errors.Join(os.RemoveAll(image), os.RemoveAll(draft), os.Mkdir(draft, 0o700)); err != nil {
		return err
	}
	for _, file := range store.Files() {
		err := os.Link(filepath.Join(k.dir, string(file)), filepath.Join(draft, string(file)))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.Rename(draft, image)
}

// restoreImage waits for the image, which another node's keeper may be saving at this moment.
func (k *keeper) restoreImage(ctx context.Context, index int) error {
	for ctx.Err() == nil {
		if _, err := os.Stat(k.imagePath(index)); !errors.Is(err, fs.ErrNotExist) {
			return os.CopyFS(k.dir, os.DirFS(k.imagePath(index)))
		}
		sleep.For(ctx, k.tick())
	}
	return ctx.Err()
}
