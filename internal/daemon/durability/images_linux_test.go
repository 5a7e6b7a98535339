package durability

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

// founder has a name, withholds a field and has just founded its mesh. It has no record.
func (m testMesh) founder(t *testing.T) (disk *faultydisk.Disk, holdings string) {
	t.Helper()
	r := m.start(t, spentDisk(t), "--join", lonelyAddress())
	defer r.kill()
	must(t, cmp.Or(r.withhold(), r.Found(t.Context(), 0)))
	return r.disk, r.holdings()
}

// imageOf follows the guide.
func imageOf(t *testing.T, disk *faultydisk.Disk) *faultydisk.Disk {
	t.Helper()
	return remove(t, disk.AfterCrash(t), store.Token, store.Record, store.SpareRecord).AfterCrash(t)
}

func (r *router) isAClone() {
	r.t.Helper()
	if p, err := r.Privacy(r.t.Context()); p.Name != "" || fmt.Sprint(p.Withheld) != "[loss]" || r.joined() {
		r.t.Errorf("the copy has %s (%v)", r.shown(), err)
	}
}

func TestAnImageKeepsWhatIsWithheldButNotTheNameOrTheFounding(t *testing.T) {
	m := newMesh(t)
	original, _ := m.founder(t)
	for name, firstStart := range map[string]func(*testing.T, *faultydisk.Disk){
		"works": func(t *testing.T, disk *faultydisk.Disk) { m.start(t, disk).kill() },
		"fails": func(t *testing.T, disk *faultydisk.Disk) {
			for _, mistake := range [][]string{{"--listen", "192.0.2.1:7440"}, {"--record", "{"}} {
				if code, text := command(t, m.plan(t, disk, mistake...).cmd.Args[1:]...); code != 1 {
					t.Fatal(text)
				}
			}
		},
		"finds the disk full": func(t *testing.T, disk *faultydisk.Disk) {
			disk.Decide(func(c faultydisk.Call) faultydisk.Fate { return when(c.Name == "write", faultydisk.Full) })
			r := m.start(t, disk)
			r.isAClone()
			disk.Decide(nil)
			r.stop(syscall.SIGTERM)
		},
	} {
		t.Run("its first start "+name, func(t *testing.T) {
			disk := imageOf(t, original)
			firstStart(t, disk)
			m.start(t, disk).isAClone()
		})
	}
}

func TestAnImageOffersNoneOfTheOriginalsValues(t *testing.T) {
	m := newMesh(t)
	original, _ := m.usedDisk(t)
	must(t, os.Truncate(filepath.Join(original.Dir, string(store.Record)), 0))
	m.start(t, original).kill()
	m.start(t, imageOf(t, original)).offers("map[]")
}

func TestARouterWithNoRecordIsNoImageForLosingItsToken(t *testing.T) {
	m := newMesh(t)
	base, confirmed := m.founder(t)
	onAFullDisk := damage(t, base.AfterCrash(t), store.Token)
	onAFullDisk.Decide(func(c faultydisk.Call) faultydisk.Fate { return when(c.Name == "write", faultydisk.Full) })
	m.start(t, onAFullDisk).kill()
	for how, disk := range map[string]*faultydisk.Disk{"removed": remove(t, base, store.Token), "damaged": onAFullDisk.AfterCrash(t)} {
		if got := m.holdingsOf(t, disk); got != confirmed {
			t.Errorf("with its token %s it has %s, want %s", how, got, confirmed)
		}
	}
}

func TestNeitherAnImageNorAnUnfinishedWriteBringsBackAnotherMeshsJoin(t *testing.T) {
	m, disk, bench := newMesh(t), emptyDisk(t), lonelyAddress()
	m.start(t, disk).awaitSaved(1)
	disk = disk.AfterCrash(t)
	folder, err := store.Open(disk.Dir)
	must(t, err)
	must(t, cmp.Or(folder.Save(store.Join, map[string]any{"mesh": "bench", "value": []string{bench}}), folder.Close()))
	image, state := imageOf(t, disk), filepath.Join(disk.Dir, string(store.State))
	must(t, os.WriteFile(state, []byte(textsIn(disk.Dir)[string(store.State)]+"0123"), 0o600))
	for _, disk := range []*faultydisk.Disk{image, disk} {
		if r := m.start(t, disk); !r.joined() {
			t.Errorf("it waits for the bench: %s", textsIn(disk.Dir)[string(store.Join)])
		}
	}
}
