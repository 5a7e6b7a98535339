package durability

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/cli"
	"tidepool.example/tidepool/internal/testenv"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

// A mishap decides the fate of a call that comes so many calls after the one at which it strikes.
type mishap func(since int, c faultydisk.Call) faultydisk.Fate

func when(strikes bool, fate faultydisk.Fate) faultydisk.Fate {
	if strikes {
		return fate
	}
	return faultydisk.Works
}

func deadAfterARename() func(faultydisk.Call) faultydisk.Fate {
	dead := false
	return func(c faultydisk.Call) faultydisk.Fate {
		fate := when(dead, faultydisk.Fails)
		dead = dead || c.Name == "rename"
		return fate
	}
}

var mishaps = map[string]mishap{
	"one failure": func(since int, _ faultydisk.Call) faultydisk.Fate { return when(since == 0, faultydisk.Fails) },
	"a kill":      func(int, faultydisk.Call) faultydisk.Fate { return faultydisk.Kills },
	"a dead disk": func(int, faultydisk.Call) faultydisk.Fate { return faultydisk.Fails },
}

// trial is one write on one disk, and the holdings that it leads from and to.
type trial struct {
	mesh          testMesh
	base          *faultydisk.Disk
	write         func(*router) error
	before, after string
}

// Each disk's budget is spent from the start.
func TestEveryWriteAgainstAMishapAtEachSystemCall(t *testing.T) {
	m, used := newMesh(t), spentDisk(t)
	first, second := m.revision(t, 1, 10), m.revision(t, 2, 20)
	r := m.start(t, used, "--record", `{"uplink_mbps": 7, "loss": 0.5}`)
	for _, err := range []error{r.key(tidepool.KeyInstall, keyB), errOf(r.SubmitRevision(t.Context(), first)), r.withhold()} {
		must(t, err)
	}
	r.kill()
	offering := used.AfterCrash(t)
	emptyRecord(t, openedByARelease(t, offering))
	m.start(t, offering).kill()
	joining := spentDisk(t)
	m.start(t, joining, "--join", lonelyAddress()).kill()
	put := func(r *router) error { return errOf(r.PutRecord(t.Context(), []byte(`{"loss": 0}`))) }
	for name, tr := range map[string]trial{
		"first record":   {base: spentDisk(t), write: put},
		"put":            {base: used, write: put},
		"patch":          {base: used, write: func(r *router) error { return errOf(r.PatchRecord(t.Context(), []byte(`{"loss": 0}`))) }},
		"restore spare":  {base: offering.AfterCrash(t), write: func(r *router) error { return errOf(r.RestoreSpareRecord(t.Context())) }},
		"withhold":       {base: spentDisk(t), write: (*router).withhold},
		"share":          {base: used, write: func(r *router) error { return r.share("loss") }},
		"key install":    {base: spentDisk(t), write: func(r *router) error { return r.key(tidepool.KeyInstall, keyC) }},
		"key use":        {base: used, write: func(r *router) error { return r.key(tidepool.KeyUse, keyB) }},
		"key retire":     {base: used, write: func(r *router) error { return r.key(tidepool.KeyRetire, keyB) }},
		"first revision": {base: spentDisk(t), write: func(r *router) error { return errOf(r.SubmitRevision(t.Context(), first)) }},
		"next revision":  {base: used, write: func(r *router) error { return errOf(r.SubmitRevision(t.Context(), second)) }},
		"found":          {base: joining, write: func(r *router) error { return r.Found(t.Context(), 0) }},
		"accept-losses":  {base: used, write: func(r *router) error { return r.ForceAcceptLosses(t.Context()) }},
	} {
		tr.mesh = m
		t.Run(name, tr.runEveryMishap)
	}
}

func (tr *trial) runEveryMishap(t *testing.T) {
	run, wait := fewAtATime(t)
	defer wait()
	for at, call := range tr.rehearse(t) {
		for name, mishap := range mishaps {
			run(fmt.Sprint(name, " at call ", at, " ", call.Name), func(t *testing.T) { tr.run(t, at, mishap) })
		}
	}
}

// rehearse makes the write on a sound disk, and returns its calls.
func (tr *trial) rehearse(t *testing.T) (calls []faultydisk.Call) {
	disk := tr.base.AfterPowerCut(t)
	r := tr.mesh.start(t, disk)
	tr.before = r.holdings()
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
		calls = append(calls, c)
		return faultydisk.Works
	})
	must(t, tr.write(r))
	disk.Decide(nil)
	cut := disk.AfterPowerCut(t)
	tr.after = r.holdings()
	r.kill()
	if lasting := tr.mesh.holdingsOf(t, cut); tr.after == tr.before || lasting != tr.after {
		t.Fatalf("before: %s\nconfirmed: %s\nafter a power cut: %s", tr.before, tr.after, lasting)
	}
	return calls
}

func (tr *trial) run(t *testing.T, at int, strike mishap) {
	disk, since := tr.base.AfterPowerCut(t), -at-1
	r := tr.mesh.start(t, disk)
	failures, killed := 0, false
	disk.Decide(func(c faultydisk.Call) (fate faultydisk.Fate) {
		if since++; since >= 0 {
			fate = strike(since, c)
		}
		if killed = killed || fate == faultydisk.Kills; fate == faultydisk.Fails {
			failures++
		}
		return fate
	})
	err := tr.write(r)
	disk.Decide(nil)
	expect := func(when, got string, allowed ...string) {
		t.Helper()
		if !slices.Contains(allowed, got) {
			t.Errorf("the write gave %v, and %s the router has %s; want one of %q", err, when, got, allowed)
		}
	}
	told := tr.after
	if err != nil {
		told = tr.before
	}
	allowed := []string{told}
	if errors.Is(err, tidepool.ErrOutcomeUnknown) {
		if allowed = []string{tr.before, tr.after}; !killed && failures < 2 {
			t.Errorf("one failure left the outcome open: %v", err)
		}
	}
	expect("after a power cut", tr.mesh.holdingsOf(t, disk.AfterPowerCut(t)), allowed...)
	if !killed {
		expect("at once", r.shown(), strings.SplitAfter(told, ";")[0])
		expect("after a crash", tr.mesh.holdingsOf(t, disk.AfterCrash(t)), allowed...)
		r.stop(syscall.SIGTERM)
		expect("after the disk has recovered", tr.mesh.holdingsOf(t, disk.AfterPowerCut(t)), told)
		return
	}
	r.kill()
	r = tr.mesh.start(t, disk)
	expect("after a restart", r.holdings(), allowed...)
	onlyOnce := []string{api.ErrNoSpare.Error(), api.ErrInMesh.Error()}
	if err = tr.write(r); err != nil && !slices.Contains(onlyOnce, err.Error()) {
		t.Errorf("a second try gave %v", err)
	}
	expect("after a second try", r.holdings(), tr.after)
	r.kill()
	expect("after a second try and a power cut", tr.mesh.holdingsOf(t, disk.AfterPowerCut(t)), tr.after)
}

func TestARefusedWriteIsTakenBackThoughNoSyncWorks(t *testing.T) {
	m, disk := newMesh(t), emptyDisk(t)
	r := m.start(t, disk)
	must(t, errOf(r.PutRecord(t.Context(), []byte(`{"loss": 0.5}`))))
	before, failing := r.holdings(), false
	disk.Decide(func(c faultydisk.Call) faultydisk.Fate {
		failing = failing || c.Name == "rename"
		return when(failing && c.Name == "sync", faultydisk.Fails)
	})
	err := errOf(r.PutRecord(t.Context(), []byte(`{"loss": 0}`)))
	r.kill()
	disk.Decide(nil)
	if got := m.holdingsOf(t, disk); err == nil || got != before {
		t.Errorf("the write gave %v, and left %s", err, got)
	}
}

func TestOpenAWriteThatFailsAsTheDiskDiesIsGoneAfterARestart(t *testing.T) {
	m, disk := newMesh(t), emptyDisk(t)
	r := m.start(t, disk)
	must(t, errOf(r.PutRecord(t.Context(), []byte(`{"loss": 0.5}`))))
	before := r.holdings()
	disk.Decide(deadAfterARename())
	if err := errOf(r.PutRecord(t.Context(), []byte(`{"loss": 0}`))); !errors.Is(err, tidepool.ErrOutcomeUnknown) {
		t.Fatalf("the write gave %v", err)
	}
	r.kill()
	disk.Decide(nil)
	var failure error
	if got := m.holdingsOf(t, disk); got != before {
		failure = fmt.Errorf("it left %s", got)
	}
	testenv.KnownBug(t, 61, failure)
}

func TestASecondRevisionOfOneNumberIsRefused(t *testing.T) {
	m := newMesh(t)
	for _, maxima := range [][2]int{{10, 20}, {20, 10}} { // one has the greater digest
		r, first := m.start(t, emptyDisk(t)), m.revision(t, 1, maxima[0])
		must(t, errOf(r.SubmitRevision(t.Context(), first)))
		refusal := errOf(r.SubmitRevision(t.Context(), m.revision(t, 1, maxima[1])))
		if held, err := r.Revision(t.Context()); refusal == nil || held.Document != string(first) {
			t.Errorf("the second gave %v, and the router holds %s (%v)", refusal, held.Document, err)
		}
	}
}

func TestAnUndoIsWrittenThoughItChangesNothingInMemory(t *testing.T) {
	m, disk := newMesh(t), emptyDisk(t)
	r := m.start(t, disk)
	must(t, r.key(tidepool.KeyInstall, keyB))
	disk.Decide(deadAfterARename())
	if r.key(tidepool.KeyUse, keyB) == nil {
		t.Fatal("the step was confirmed")
	}
	disk.Decide(nil)
	must(t, r.key(tidepool.KeyUse, keyA))
	r.kill()
	m.start(t, disk).hasKeys(keyA, keyB)
}

func TestAWriteThatADyingDiskLeavesOpenHasAStatusOfItsOwn(t *testing.T) {
	disk := spentDisk(t)
	r := newMesh(t).start(t, disk)
	disk.Decide(deadAfterARename())
	err := errOf(r.PutRecord(t.Context(), []byte(`{"loss": 0}`)))
	if failure, _ := errors.AsType[*tidepool.Error](err); failure == nil || failure.Code != http.StatusGatewayTimeout || !errors.Is(err, tidepool.ErrOutcomeUnknown) {
		t.Errorf("the client gave %v", err)
	}
	for want, fate := range map[int]func(faultydisk.Call) faultydisk.Fate{
		cli.ExitUnknown: deadAfterARename(),
		cli.ExitFailure: func(faultydisk.Call) faultydisk.Fate { return faultydisk.Fails },
	} {
		r := newMesh(t).start(t, spentDisk(t))
		r.disk.Decide(fate)
		if code, text := r.command("record", "set", "loss=0"); code != want {
			t.Errorf("the command gave %d, want %d: %s", code, want, text)
		}
	}
}
