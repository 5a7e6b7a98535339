package durability

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

// Each of these is followed by a crash, and by every power cut of Disk.Outcomes.
var interruptions = map[string]mishap{
	"a kill":      mishaps["a kill"],
	"an error":    mishaps["one failure"],
	"a dead disk": mishaps["a dead disk"],
	"a late error": func(since int, _ faultydisk.Call) faultydisk.Fate {
		return when(since == 0, faultydisk.FailsLate)
	},
	"a full disk": func(_ int, c faultydisk.Call) faultydisk.Fate {
		return when(c.Name == "write" || c.Name == "link", faultydisk.Full)
	},
}

// A reply is what the operator was told.
type reply string

const confirmed, refused, unknown reply = "confirmed", "refused", "unknown"

// An operation runs on a disk, and calls arm where its interruption may begin. judge looks at one disk that this may leave.
type operation struct {
	base  *faultydisk.Disk
	run   func(t *testing.T, disk *faultydisk.Disk, arm func()) reply
	judge func(t *testing.T, left faultydisk.Remains, told reply)
}

func TestEveryOperationAgainstEveryInterruptionAtEachSystemCall(t *testing.T) {
	m := newMesh(t)
	used, holdings := m.usedDisk(t)
	original, _ := m.founder(t)
	later := m.start(t, used.AfterCrash(t))
	later.replaceKey(keyB, keyC)
	must(t, cmp.Or(errOf(later.PutRecord(t.Context(), []byte(`{"uplink_mbps": 9}`))), later.withholdUplink()))
	later.kill()
	installed := m.start(t, used.AfterCrash(t))
	must(t, installed.key(tidepool.KeyInstall, keyC))
	installed.kill()
	for name, op := range map[string]operation{
		"backup":                  backingUp(t, used),
		"restore to a new disk":   m.restoring(t, used, emptyDisk(t), holdings),
		"restore onto an image":   m.restoring(t, used, imageOf(t, original), holdings),
		"restore over later data": m.restoring(t, used, later.disk, strings.NewReplacer(keyB.String(), keyC.String(), "[loss]", "[loss uplink_mbps]").Replace(holdings)),
		"first key step":          m.changing(t, spentDisk(t), func(r *router) error { return r.key(tidepool.KeyInstall, keyB) }),
		"key retire":              m.changing(t, installed.disk, func(r *router) error { return r.key(tidepool.KeyRetire, keyC) }),
		"first privacy change":    m.changing(t, spentDisk(t), (*router).withhold),
		"later privacy change":    m.changing(t, used, (*router).withholdUplink),
		"first start":             m.starting(t, emptyDisk(t)),
		"first start of an image": m.starting(t, imageOf(t, original)),
		"first start of a backup": m.starting(t, remove(t, used.AfterCrash(t), store.PrivacyChosen, store.SpareRecord, store.SpareKeys)),
	} {
		t.Run(name, op.interruptEverywhere)
	}
}

func (r *router) withholdUplink() error {
	return errOf(r.ChangePrivacy(r.t.Context(), tidepool.PrivacyChange{Withhold: []string{"uplink_mbps"}}))
}

func (op operation) interruptEverywhere(t *testing.T) {
	var mu sync.Mutex
	judged, replies := map[string]bool{}, map[reply]bool{}
	isNew := func(told reply, left faultydisk.Remains) bool {
		mu.Lock()
		defer mu.Unlock()
		key := fmt.Sprint(told, essence(left))
		seen := judged[key]
		judged[key], replies[told] = true, true
		return !seen
	}
	for name, strike := range interruptions {
		atEachCall(t, name, func(t *testing.T, at int) bool {
			disk, since := op.base.AfterCrash(t), -at-1
			told := op.run(t, disk, func() {
				disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
					since++
					return when(since >= 0, strike(since, c))
				})
			})
			disk.Decide(nil)
			for _, left := range disk.Outcomes() {
				if !isNew(told, left) {
					continue
				}
				if op.judge(t, left, told); t.Failed() {
					t.Fatalf("the operator was told %q, and the disk has %q", told, left)
				}
			}
			return since >= 0
		})
	}
	if !replies[confirmed] || !replies[unknown] {
		t.Errorf("the replies were only %v", replies)
	}
	t.Logf("judged %d outcomes", len(judged))
}

// essence leaves out what is drawn by chance: temporary files, a draft's number and a new token.
func essence(left faultydisk.Remains) (files []string) {
	for path, content := range left {
		folder, name := filepath.Split(path)
		if name == string(store.Token) {
			content = fmt.Sprint(len(content))
		}
		if !strings.HasPrefix(name, ".") {
			files = append(files, strings.TrimRight(folder, "0123456789/")+"/"+name+" "+content)
		}
	}
	slices.Sort(files)
	return files
}

func commanding(words func(dir string) []string) func(*testing.T, *faultydisk.Disk, func()) reply {
	return func(t *testing.T, disk *faultydisk.Disk, arm func()) reply {
		cmd := exec.Command(testenv.Tidepool(t), words(disk.Dir)...)
		arm()
		if disk.Start(t, cmd); cmd.Wait() != nil {
			return unknown
		}
		return confirmed
	}
}

// backingUp has the data folder on the faulty disk too.
func backingUp(t *testing.T, data *faultydisk.Disk) operation {
	want := textsIn(data.Dir)
	return operation{
		base: faultydisk.New(t, filepath.Dir(copyOf(t, data.Dir, "data"))),
		run:  commanding(func(dir string) []string { return []string{"backup", dir + "/copy", "--data", dir + "/data"} }),
		judge: func(t *testing.T, left faultydisk.Remains, told reply) {
			dir := left.Disk(t).Dir
			folders, _ := filepath.Glob(dir + "/copy*")
			if told == confirmed && !slices.Contains(folders, dir+"/copy") || !maps.Equal(textsIn(dir+"/data"), want) {
				t.Error("the backup is not there, or the data has changed")
			}
			for _, folder := range folders {
				restored := t.TempDir()
				if err := restoreFrom(t, restored, folder); (err == nil || folder == dir+"/copy") && !maps.Equal(textsIn(restored), want) {
					t.Errorf("%s gives %v (%v)", folder, textsIn(restored), err)
				}
			}
		},
	}
}

const halfRestored = "stopped by an unfinished restore"

// startOn returns a router's holdings, or halfRestored if it ends for that cause.
func (m testMesh) startOn(t *testing.T, disk *faultydisk.Disk, options ...string) string {
	t.Helper()
	r, log := m.plan(t, disk, options...), new(strings.Builder)
	r.cmd.Stderr = log
	serves, stop := r.tryToStart()
	defer stop()
	if serves {
		return r.holdings()
	}
	if strings.Contains(log.String(), "run `tidepool restore` again") {
		return halfRestored
	}
	return "ended: " + log.String()
}

// tryToStart returns once the router answers HTTP or has ended.
func (r *router) tryToStart() (serves bool, stop func()) {
	r.disk.Start(r.t, r.cmd)
	ended := make(chan struct{})
	go func() {
		_ = r.cmd.Wait() // it is killed
		close(ended)
	}()
	r.await("started or ended", func() bool {
		select {
		case <-ended:
			return true
		case <-time.After(time.Millisecond):
			serves = errOf(r.Status(r.t.Context())) == nil
			return serves
		}
	})
	return serves, sync.OnceFunc(func() {
		_ = r.cmd.Process.Kill() // it may have ended
		<-ended
	})
}

func (m testMesh) restoring(t *testing.T, saved, onto *faultydisk.Disk, after string) operation {
	backup, before := filepath.Join(t.TempDir(), "backup"), m.startOn(t, onto.AfterCrash(t))
	must(t, backUp(t, saved.Dir, backup))
	return operation{
		base: onto,
		run:  commanding(func(dir string) []string { return []string{"restore", backup, "--data", dir} }),
		judge: func(t *testing.T, left faultydisk.Remains, told reply) {
			if got := m.startOn(t, left.Disk(t)); got != after && (told == confirmed || got != before && got != halfRestored) {
				t.Errorf("the router has %s; it had %s, and is to have %s", got, before, after)
			}
			disk := left.Disk(t)
			must(t, restoreFrom(t, disk.Dir, backup))
			if got := m.startOn(t, disk); got != after {
				t.Errorf("after a repeat the router has %s, want %s", got, after)
			}
		},
	}
}

// changing also loses each file that the change has written, in turn.
func (m testMesh) changing(t *testing.T, base *faultydisk.Disk, change func(*router) error) operation {
	rehearsal := m.start(t, base.AfterCrash(t))
	defer rehearsal.kill()
	before := rehearsal.holdings()
	must(t, change(rehearsal))
	after := rehearsal.holdings()
	allowed := map[reply][]string{confirmed: {after}, refused: {before}, unknown: {before, after}}
	return operation{
		base: base,
		run: func(t *testing.T, disk *faultydisk.Disk, arm func()) reply {
			r := m.start(t, disk)
			defer r.kill()
			arm()
			switch err := change(r); {
			case err == nil:
				return confirmed
			case errors.Is(err, tidepool.ErrOutcomeUnknown):
				return unknown
			}
			return refused
		},
		judge: func(t *testing.T, left faultydisk.Remains, told reply) {
			for _, lost := range []store.File{"nothing", store.Keys, store.SpareKeys, store.PrivacyChosen} {
				if got := m.startOn(t, remove(t, left.Disk(t), lost)); !slices.Contains(allowed[told], got) {
					t.Errorf("with %s lost the router has %s, want one of %q", lost, got, allowed[told])
				}
			}
			if told == confirmed && left[string(store.Privacy)] != "" {
				m.start(t, remove(t, left.Disk(t), store.Privacy)).withholdsAll()
			}
		},
	}
}

func (r *router) withholdsAll() {
	r.t.Helper()
	if p, err := r.Privacy(r.t.Context()); !p.Lost || len(p.Shared) > 0 {
		r.t.Errorf("the settings are %+v (%v)", p, err)
	}
}

// starting requires that the next start comes to the same as an undisturbed first one.
func (m testMesh) starting(t *testing.T, base *faultydisk.Disk) operation {
	options := []string{"--record", `{"loss": 0.125}`, "--join", lonelyAddress()}
	want := m.startOn(t, base.AfterCrash(t), options...)
	return operation{
		base: base,
		run: func(t *testing.T, disk *faultydisk.Disk, arm func()) reply {
			arm()
			serves, stop := m.plan(t, disk, options...).tryToStart()
			if stop(); serves {
				return confirmed
			}
			return unknown
		},
		judge: func(t *testing.T, left faultydisk.Remains, _ reply) {
			if got := m.startOn(t, left.Disk(t), options...); got != want {
				t.Errorf("the router has %s, want %s", got, want)
			}
		},
	}
}

// The folder is as after a start, so each of its files is there.
func TestNoOneSpoiledFileLosesWhatHasACopyOrSharesAValueOrRevivesAKey(t *testing.T) {
	m := newMesh(t)
	base, holdings := m.usedDisk(t)
	entries, err := os.ReadDir(base.Dir)
	must(t, err)
	run, wait := fewAtATime(t)
	defer wait()
	for _, file := range entries {
		for how, spoil := range spoilers {
			run(file.Name()+" "+how, func(t *testing.T) {
				disk := base.AfterCrash(t)
				spoil(t, filepath.Join(disk.Dir, file.Name()))
				m.start(t, disk).kill()
				asides, _ := filepath.Glob(filepath.Join(disk.Dir, "*.damaged"))
				for _, aside := range asides {
					must(t, os.Remove(aside))
				}
				r := m.start(t, disk)
				if file.Name() == string(store.Record) && how == "removed" { // which is how an operator gives it up
					must(t, errOf(r.RestoreSpareRecord(t.Context())))
				}
				r.hasOutlived(store.File(file.Name()), holdings)
			})
		}
	}
}

func (r *router) hasOutlived(spoiled store.File, holdings string) {
	r.t.Helper()
	switch spoiled {
	case store.Privacy:
		r.withholdsAll()
		must(r.t, cmp.Or(r.share("uplink_mbps"), r.share("region"), r.share("clients"), r.withhold()))
	case store.Revisions: // whose copies are the peers'
		holdings = strings.Replace(holdings, "revision 1", "revision 0", 1)
	default:
	}
	// Of an operator's word there is no copy, and the router's only contact was its former address.
	want, _, _ := strings.Cut(holdings, "joined")
	if got := r.shown(); !strings.HasPrefix(got, want) {
		r.t.Errorf("the router has %s, want %s", got, want)
	}
}
