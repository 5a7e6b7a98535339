package durability

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

// spoilers are the ways in which one file goes bad.
var spoilers = map[string]func(t *testing.T, path string){
	"removed": func(t *testing.T, path string) { must(t, os.Remove(path)) },
	"emptied": func(t *testing.T, path string) { must(t, os.Truncate(path, 0)) },
	"cut":     func(t *testing.T, path string) { must(t, os.Truncate(path, 40)) },
	"zeroed":  func(t *testing.T, path string) { must(t, os.WriteFile(path, make([]byte, 200), 0o600)) },
	"flipped": func(t *testing.T, path string) {
		if info, _ := os.Stat(path); info.Size() > 0 {
			flip(t, path, 5)
		}
	},
}

func copyOf(t *testing.T, dir, name string) string {
	t.Helper()
	to := filepath.Join(t.TempDir(), name)
	must(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}

func TestASpoiledBackupIsRestoredWholeOrChangesNothing(t *testing.T) {
	testenv.Long(t)
	saved, backup := folderOf(t, "old"), filepath.Join(t.TempDir(), "backup")
	must(t, backUp(t, saved, backup))
	entries, err := os.ReadDir(backup)
	must(t, err)
	run, wait := fewAtATime(t)
	defer wait()
	for _, file := range entries {
		for how, spoil := range spoilers {
			run(file.Name()+" "+how, func(t *testing.T) {
				dir, spoiled := folderOf(t, "new"), copyOf(t, backup, "backup")
				spoil(t, filepath.Join(spoiled, file.Name()))
				want := textsIn(dir)
				code, text := command(t, "restore", spoiled, "--data", dir)
				if code == 0 {
					want = textsIn(saved)
				}
				if !maps.Equal(textsIn(dir), want) || code != 0 && !strings.Contains(strings.ReplaceAll(text, spoiled, ""), file.Name()) {
					t.Errorf("with %s %s the restore gave %d: %s and left %v", file.Name(), how, code, text, textsIn(dir))
				}
			})
		}
	}
}

func TestADamagedFolderIsNotBackedUpAsIfItWereSound(t *testing.T) {
	testenv.Long(t)
	for name := range textsIn(folderOf(t, "old")) {
		dir, backup := folderOf(t, "old"), filepath.Join(t.TempDir(), "backup")
		must(t, os.Truncate(filepath.Join(dir, name), 40))
		hasTwin := strings.HasPrefix(name, "keys") || name == "record" || name == "record.spare" || name == "privacy.chosen"
		if err := backUp(t, dir, backup); (err == nil) != hasTwin || hasTwin && !maps.Equal(textsIn(backup), textsIn(folderOf(t, "old"))) {
			t.Errorf("with %s damaged the backup gave %v, and has %v", name, err, textsIn(backup))
		}
	}
}

func TestWhatAKilledBackupLeavesIsRefusedUnlessItIsWhole(t *testing.T) {
	testenv.Long(t)
	saved := folderOf(t, "old")
	atEachCall(t, "a kill", func(t *testing.T, at int) bool {
		disk := emptyDisk(t)
		reached, _ := struck(t, disk, at, faultydisk.Kills, "backup", filepath.Join(disk.Dir, "copy"), "--data", saved)
		drafts, _ := filepath.Glob(filepath.Join(disk.Dir, "copy.*"))
		for _, draft := range drafts {
			dir := folderOf(t, "new")
			want := textsIn(dir)
			if restoreFrom(t, dir, copyOf(t, draft, "renamed")) == nil {
				want = textsIn(saved)
			}
			if !maps.Equal(textsIn(dir), want) {
				t.Fatalf("what a kill at call %d left was restored as %v", at, textsIn(dir))
			}
		}
		return reached
	})
}

// A backup of b1624841 has no manifest, and its first file is the token.
func TestAnEarlierReleasesKilledBackupTakesAwayNothingThatIsIrreplaceable(t *testing.T) {
	m := newMesh(t)
	disk, confirmed := m.usedDisk(t)
	draft := remove(t, disk.AfterCrash(t), store.Files()[1:]...).Dir
	for _, number := range []string{"2971215073", "1700000000", "2036311903", "39088169"} {
		if restoreFrom(t, disk.Dir, copyOf(t, draft, "monday."+number)) == nil {
			t.Errorf("draft %s was restored", number)
		}
	}
	for _, number := range []any{1, 20270109, time.Now().Unix()} {
		must(t, restoreFrom(t, disk.Dir, copyOf(t, draft, fmt.Sprint("monday.", number))))
	}
	if want, _, _ := strings.Cut(confirmed, "revision"); !strings.HasPrefix(m.holdingsOf(t, disk), want) {
		t.Errorf("the router has %s, want %s", m.holdingsOf(t, disk), want)
	}
}

func TestARestoreFoundsNoMeshAgain(t *testing.T) {
	m := newMesh(t)
	disk, _ := m.founder(t)
	backup := filepath.Join(t.TempDir(), "backup")
	must(t, cmp.Or(backUp(t, disk.Dir, backup), restoreFrom(t, disk.Dir, backup)))
	if m.start(t, disk).joined() {
		t.Error("it has founded a second mesh")
	}
}

func TestARestoreWithholdsWhatTheBackupOrTheFolderDoes(t *testing.T) {
	m := newMesh(t)
	original, _ := m.founder(t)
	r := m.start(t, emptyDisk(t))
	must(t, errOf(r.ChangePrivacy(t.Context(), tidepool.PrivacyChange{Withhold: []string{"region"}})))
	earlier := copyOf(t, r.disk.Dir, "earlier")
	must(t, errOf(r.ChangePrivacy(t.Context(), tidepool.PrivacyChange{Withhold: []string{"uplink_mbps"}, Name: new("Oak Row")})))
	backup, started := r.savedCopy(), imageOf(t, original)
	m.start(t, started).kill()
	newToken := remove(t, faultydisk.New(t, earlier), store.Token)
	m.start(t, newToken).kill()
	for disk, want := range map[*faultydisk.Disk]string{
		imageOf(t, original):       "[loss region uplink_mbps]Oak Row",
		started:                    "[loss region uplink_mbps]Oak Row",
		faultydisk.New(t, earlier): "[region uplink_mbps]",
		newToken:                   "[region uplink_mbps]",
	} {
		must(t, restoreFrom(t, disk.Dir, backup))
		if p, err := m.start(t, disk).Privacy(t.Context()); fmt.Sprint(p.Withheld)+p.Name != want {
			t.Errorf("the settings are %+v (%v), want %s", p, err, want)
		}
	}
}

func TestARestoreThatStopsHalfWayStopsTheNodeUntilItIsRepeated(t *testing.T) {
	m := newMesh(t)
	saved, confirmed := m.usedDisk(t)
	for _, fate := range []faultydisk.Fate{faultydisk.Kills, faultydisk.Full} {
		disk, restore := emptyDisk(t), exec.Command(testenv.Tidepool(t), "restore", saved.Dir, "--data")
		restore.Args = append(restore.Args, disk.Dir)
		disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
			return when(c.Name == "write" && strings.HasPrefix(c.File, ".history"), fate)
		})
		if disk.Start(t, restore); restore.Wait() == nil {
			t.Fatal("the restore finished")
		}
		for _, words := range [][]string{m.plan(t, disk).cmd.Args[1:], {"backup", filepath.Join(t.TempDir(), "copy"), "--data", disk.Dir}} {
			if code, text := command(t, words...); code != 1 || !strings.Contains(text, "run `tidepool restore` again") {
				t.Fatalf("%s gave %d: %s", words[0], code, text)
			}
		}
		disk.Decide(nil)
		if must(t, restoreFrom(t, disk.Dir, saved.Dir)); m.holdingsOf(t, disk) != confirmed {
			t.Errorf("the repeat gave %s", m.holdingsOf(t, disk))
		}
	}
}

func TestTheAdviceOnADamagedBackupRestoresTheRestAndTakesNoLossForAChoice(t *testing.T) {
	m := newMesh(t)
	saved, holdings := m.usedDisk(t)
	listed := filepath.Join(t.TempDir(), "backup")
	must(t, backUp(t, saved.Dir, listed))
	for _, backup := range []string{listed, remove(t, saved, store.PrivacyChosen).Dir} {
		for _, files := range [][]string{{"token"}, {"privacy"}, {"keys", "keys.spare"}, {"history"}} {
			damaged, disk := copyOf(t, backup, "damaged"), emptyDisk(t)
			for _, f := range files {
				spoilers["cut"](t, filepath.Join(damaged, f))
			}
			if _, text := command(t, "restore", damaged, "--data", disk.Dir); !strings.Contains(text, strings.Join(files, ", ")+". ") || !strings.Contains(text, "NAME.damaged") {
				t.Fatalf("with %v damaged: %s", files, text)
			}
			for _, f := range files {
				must(t, cmp.Or(os.Remove(filepath.Join(damaged, f)), os.WriteFile(filepath.Join(damaged, f+".damaged"), nil, 0o600)))
			}
			if must(t, restoreFrom(t, disk.Dir, damaged)); files[0] == "keys" {
				m.refusesToStart(t, disk)
			} else {
				m.start(t, disk).hasOutlived(store.File(files[0]), holdings)
			}
		}
	}
}

func TestARestartLetsAFolderWithAnyOneDamagedFileBeBackedUp(t *testing.T) {
	m := newMesh(t)
	base, _ := m.usedDisk(t)
	must(t, os.WriteFile(filepath.Join(base.Dir, string(store.OfferedRecord)), nil, 0o600))
	for name := range textsIn(base.Dir) {
		r := m.start(t, damage(t, base.AfterCrash(t), store.File(name)))
		r.savedCopy()
		r.kill()
	}
}

func TestAKilledBackupIsKnownByItsUnfinishedFileUnderAnyName(t *testing.T) {
	testenv.Long(t)
	for leftover, whole := range map[string]bool{".privacy8812": false, ".state8812": true} {
		backup := remove(t, faultydisk.New(t, folderOf(t, "old")), store.Privacy, store.PrivacyChosen).Dir
		must(t, os.WriteFile(filepath.Join(backup, leftover), nil, 0o600))
		if err := restoreFrom(t, t.TempDir(), copyOf(t, backup, "monday")); (err == nil) != whole {
			t.Errorf("with %s the restore gave %v", leftover, err)
		}
	}
}

func TestARestoreDoesNotEndTheLossOfLaterPrivacySettings(t *testing.T) {
	m := newMesh(t)
	r := m.start(t, emptyDisk(t))
	must(t, r.withhold())
	backup := r.savedCopy()
	must(t, r.withholdUplink())
	r.kill()
	for how, spoil := range spoilers {
		for _, seen := range []bool{false, true} {
			t.Run(fmt.Sprint(how, " ", seen), func(t *testing.T) {
				disk := r.disk.AfterCrash(t)
				if spoil(t, filepath.Join(disk.Dir, string(store.Privacy))); seen {
					m.start(t, disk).kill()
				}
				must(t, cmp.Or(restoreFrom(t, disk.Dir, backup), restoreFrom(t, disk.Dir, backup)))
				m.start(t, disk).withholdsAll()
			})
		}
	}
}

func TestAKeyThatGaveWayToTheMeshFilesCanBeRetiredAndNoRestoreBringsItBack(t *testing.T) {
	m := newMesh(t)
	r := m.start(t, emptyDisk(t))
	must(t, r.key(tidepool.KeyInstall, keyB))
	backup := r.savedCopy()
	r.kill()
	settle := func(key mesh.Key) {
		m.putKeys(t, key)
		m.settle(t, r.disk, "file")
	}
	settle(keyB)
	settle(keyA) // as after a slip
	settle(keyB)
	must(t, restoreFrom(t, r.disk.Dir, backup))
	r = m.start(t, r.disk)
	r.hasKeys(keyB)
	must(t, cmp.Or(r.key(tidepool.KeyRetire, keyA), r.key(tidepool.KeyRetire, keyA)))
	if r.key(tidepool.KeyRetire, keyC) == nil {
		t.Error("a key that it never held was retired")
	}
}

// The next two backups stand for histories that leave the same files as ones in which nothing was withheld.

func TestOpenARenamedDraftOfAnEarlierReleaseSharesNothingWithheld(t *testing.T) {
	m := newMesh(t)
	saved, _ := m.usedDisk(t)
	disk := emptyDisk(t)
	must(t, restoreFrom(t, disk.Dir, remove(t, saved, store.Privacy, store.PrivacyChosen).Dir)) // killed before its last file
	testenv.KnownBug(t, 2128, m.start(t, disk).sharing("loss"))
}

func TestOpenARestoreOntoANewDiskSharesNothingWithheldSince(t *testing.T) {
	m, disk := newMesh(t), emptyDisk(t)
	r := m.start(t, emptyDisk(t), "--record", `{"loss": 0.5}`)
	backup := r.savedCopy()
	must(t, cmp.Or(r.withhold(), restoreFrom(t, disk.Dir, backup)))
	testenv.KnownBug(t, 2344, m.start(t, disk).sharing("loss"))
}

// sharing is an error if the router shares a field.
func (r *router) sharing(field string) error {
	p, err := r.Privacy(r.t.Context())
	if must(r.t, err); p.Lost || slices.Contains(p.Withheld, field) {
		return nil
	}
	return fmt.Errorf("the router shares %s, which its member withheld", field)
}
