package daemon

import (
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
)

// inheritedPrivacy is the privacy file. OfImage lasts until the member's first change.
type inheritedPrivacy struct {
	mesh.Privacy
	OfImage bool `json:"of_image,omitempty"`
}

// shedOriginal keeps a router that was flashed from an image from passing for the one that the image was taken from.
// The folder is an image until it has a token, a record or a spare, so all of this reaches the disk before those.
func (d *Daemon) shedOriginal(f *folder) {
	if f.word.Mesh != "" {
		f.word = storedWord{}
		d.store.KeepFirst(store.Word, f.word)
	}
	if f.privacy.Name != "" || len(f.privacy.Withheld) > 0 {
		f.privacy.Name = ""
		d.store.KeepFirst(store.Privacy, inheritedPrivacy{f.privacy, true})
	}
	if f.join.Founding != nil {
		f.join.Founding = nil
		d.store.KeepFirst(store.Join, f.join)
	}
	if f.stateFound == store.Intact {
		if f.join.Mesh == d.cfg.Mesh.Identity() && !f.join.behind(f.state) {
			f.state.Join = f.join.Value // with no tag, a copy that lags would pass for an earlier release's later word
		}
		f.state = f.state.Cloned()
		d.store.KeepFirst(store.State, f.state)
	}
}
