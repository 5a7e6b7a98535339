package main

// These tests run the built program as real processes on loopback. This file is their fixture.

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/testenv"
)

const (
	epoch    = 4 * time.Second
	patience = 15 * epoch
)

var meshesMade atomic.Int32

// ownEpoch is a little under epoch. Epochs of one length end together, and every mesh would need the cores at the same moments.
func ownEpoch() time.Duration {
	return epoch - time.Duration(1+meshesMade.Add(1)%32)*2*time.Millisecond
}

type testMesh struct {
	t     testing.TB
	dir   string
	file  string
	epoch time.Duration
	fleet *fleet.Fleet
}

type router struct {
	*fleet.Process
	tidepool.Client
	m *testMesh
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newMesh runs `tidepool init` in a new folder.
func newMesh(t testing.TB) *testMesh {
	t.Helper()
	testenv.Punctual(t)
	dir := t.TempDir()
	m := &testMesh{t: t, dir: dir, file: filepath.Join(dir, "mesh.toml"), epoch: ownEpoch(), fleet: fleet.New(testenv.Tidepool(t))}
	t.Cleanup(m.fleet.Close)
	m.ok("init", "--epoch", m.epoch.String())
	return m
}

func (m *testMesh) run(args ...string) (stdout, stderr string, code int) {
	m.t.Helper()
	var out, errs strings.Builder
	cmd := exec.Command(testenv.Tidepool(m.t), args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = m.dir, &out, &errs
	if err := cmd.Run(); !errors.As(err, new(*exec.ExitError)) {
		must(m.t, err)
	}
	return out.String(), errs.String(), cmd.ProcessState.ExitCode()
}

func (m *testMesh) ok(args ...string) string {
	m.t.Helper()
	stdout, stderr, code := m.run(args...)
	if code != 0 {
		m.t.Fatalf("tidepool %v: exit %d: %s", args, code, stderr)
	}
	return stdout
}

func (m *testMesh) write(name, text string) string {
	m.t.Helper()
	must(m.t, os.WriteFile(filepath.Join(m.dir, name), []byte(text), 0o600))
	return filepath.Join(m.dir, name)
}

// edited writes a copy of the mesh file with one piece of text replaced.
func (m *testMesh) edited(name, old, replacement string) string {
	m.t.Helper()
	text, err := os.ReadFile(m.file)
	must(m.t, err)
	contains(m.t, string(text), old)
	return m.write(name, strings.Replace(string(text), old, replacement, 1))
}

func (m *testMesh) address() string {
	m.t.Helper()
	addr, err := fleet.FreeAddress()
	must(m.t, err)
	return addr
}

// plan is the command line of a new router in region north.
func (m *testMesh) plan(uplink int, join ...*router) fleet.Node {
	addr := m.address()
	n := fleet.Node{
		Mesh: m.file, Dir: filepath.Join(m.dir, addr), Listen: addr, HTTP: addr,
		Record: fmt.Sprintf(`{"uplink_mbps": %d, "region": "north"}`, uplink),
	}
	for _, r := range join {
		n.Join = append(n.Join, r.Node.Listen)
	}
	return n
}

// start returns once the router answers HTTP.
func (m *testMesh) start(n fleet.Node) *router {
	m.t.Helper()
	p, err := m.fleet.Start(n)
	must(m.t, err)
	r := &router{Process: p, Client: tidepool.Client{Addr: n.HTTP}, m: m}
	m.t.Cleanup(func() {
		if m.t.Failed() {
			status, _, _ := m.run("status", "--http", r.Addr)
			m.t.Logf("router %s:\n%s%s", r.Addr, r.Log(), status)
		}
	})
	r.awaitStatus("started", func(tidepool.Status) bool { return true })
	return r
}

// grow starts routers with uplinks of 10, 20 and so on, and waits until each counts them all.
func (m *testMesh) grow(count int) []*router {
	m.t.Helper()
	routers := []*router{m.start(m.plan(10))}
	for i := 2; i <= count; i++ {
		routers = append(routers, m.start(m.plan(10*i, routers[0])))
	}
	for _, r := range routers {
		r.awaitAnswer(count, 5*float64(count+1))
	}
	return routers
}

func (r *router) await(what string, reached func() (seen any, ok bool)) {
	r.m.t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(25 * time.Millisecond) {
		seen, ok := reached()
		if ok {
			return
		}
		if time.Now().After(deadline) {
			r.m.t.Fatalf("%s never %s; last seen: %+v", r.Addr, what, seen)
		}
	}
}

func (r *router) awaitStatus(what string, reached func(tidepool.Status) bool) {
	r.m.t.Helper()
	r.await(what, func() (any, bool) {
		status, err := r.Status(r.m.t.Context())
		return []any{status, err}, err == nil && reached(status)
	})
}

func (r *router) awaitProblem(kind string) {
	r.m.t.Helper()
	r.awaitStatus("reported "+kind, func(s tidepool.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p tidepool.Problem) bool { return p.Kind == kind })
	})
}

func (r *router) awaitStats(what string, reached func(*tidepool.Answer) bool) (answer *tidepool.Answer) {
	r.m.t.Helper()
	r.await(what, func() (_ any, ok bool) {
		var err error
		if answer, err = r.Stats(r.m.t.Context()); err != nil {
			return err, false
		}
		return []any{answer.Heading, answer.Count}, reached(answer)
	})
	return answer
}

func (r *router) awaitAnswer(count int, meanUplink float64) *tidepool.Answer {
	r.m.t.Helper()
	return r.awaitStats(fmt.Sprintf("served count %d and mean %g", count, meanUplink), func(a *tidepool.Answer) bool {
		mean := a.Fields["uplink_mbps"].Mean
		return exactly(a, count) && mean != nil && mean.Served && mean.Low <= meanUplink && meanUplink <= mean.High
	})
}

func exactly(a *tidepool.Answer, count int) bool {
	return a.Count.Low == float64(count) && a.Count.High == float64(count)
}

// servedEveryEpoch waits for three more epochs, then checks that none since the given answer lacks the count.
func (r *router) servedEveryEpoch(since *tidepool.Answer, count int) {
	r.m.t.Helper()
	now := r.awaitStats("answered", func(*tidepool.Answer) bool { return true })
	last := r.awaitStats("moved on", func(a *tidepool.Answer) bool { return a.Epoch.ID >= now.Epoch.ID+3 })
	for id := since.Epoch.ID; id <= last.Epoch.ID; id++ {
		if a, err := r.StatsFor(r.m.t.Context(), id); err != nil {
			r.m.t.Errorf("%s, epoch %d: %v", r.Addr, id, err)
		} else if !exactly(a, count) {
			r.m.t.Errorf("%s, epoch %d: count %+v, want %d", r.Addr, id, a.Count, count)
		}
	}
}

// query runs a command against the router; change also hands it the data folder.
func (r *router) query(args ...string) string {
	r.m.t.Helper()
	return r.m.ok(append(args, "--http", r.Addr)...)
}

func (r *router) change(args ...string) string {
	r.m.t.Helper()
	return r.query(append(args, "--data", r.Node.Dir)...)
}

func (r *router) refuses(cause string, args ...string) {
	r.m.t.Helper()
	_, stderr, code := r.m.run(append(args, "--http", r.Addr, "--data", r.Node.Dir)...)
	if code != 1 || !strings.Contains(stderr, cause) {
		r.m.t.Errorf("tidepool %v: exit %d, %q; want 1 and %q", args, code, stderr, cause)
	}
}

// crash kills the router and returns the command line of its next start, which has no --join or --record.
func (r *router) crash() fleet.Node {
	r.Kill()
	<-r.Done()
	n := r.Node
	n.Join, n.Record = nil, ""
	return n
}

func contains(t testing.TB, text string, wanted ...string) {
	t.Helper()
	for _, want := range wanted {
		if !strings.Contains(strings.Join(strings.Fields(text), " "), want) {
			t.Errorf("%q is not in:\n%s", want, text)
		}
	}
}
