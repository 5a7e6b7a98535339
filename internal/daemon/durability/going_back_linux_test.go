package durability

import (
	"errors"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

// 612102d shares all that is in the file record, and takes a file of over two lines for a damaged one.
func TestOpenAFolderMeansTheSameTo612102d(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.usedDisk(t)
	folder, err := store.Open(disk.Dir)
	must(t, err)
	must(t, errors.Join(folder.Append(store.History, map[string]any{"month": []any{}}), folder.Close()))
	var shares, setsAside error
	texts := textsIn(disk.Dir)
	if strings.Contains(texts[string(store.Record)], `"loss"`) {
		shares = errors.New("it would share the withheld loss")
	}
	if strings.Count(texts[string(store.History)], "\n") > 2 {
		setsAside = errors.New("it would set the history aside")
	}
	testenv.KnownBug(t, 2300, shares)
	testenv.KnownBug(t, 2300, setsAside)
}
