package durability

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/saving"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
	"tidepool.example/tidepool/internal/testenv/faultydisk"
)

const (
	epoch    = 4 * time.Second
	patience = 30 * epoch
)

var keyA, keyB, keyC, keyD = mesh.Key{1}, mesh.Key{2}, mesh.Key{3}, mesh.Key{4}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func errOf[T any](_ T, err error) error { return err }

var portsUsed, lonelyPortsUsed atomic.Int32

// onOwnHost is on a loopback host that is this process's own. These tests use too many ports to share a host with others.
func onOwnHost(port int32) string {
	pid := os.Getpid()
	return fmt.Sprintf("127.%d.%d.%d:%d", 128+pid>>16, pid>>8&255, pid&255, port)
}

// address is a free one. It comes round again within a test, which may start over 6,000 routers.
func address() string { return onOwnHost(10000 + portsUsed.Add(1)%6000) }

// lonelyAddress is one that no later router gets, so it stays a contact that does not answer.
func lonelyAddress() string { return onOwnHost(9000 + lonelyPortsUsed.Add(1)%1000) }

// testMesh is a mesh file, which starts with keyA, and its signer.
type testMesh struct {
	path   string
	signer mesh.SigningKey
}

func newMesh(t *testing.T) testMesh {
	t.Helper()
	testenv.Long(t)
	m := testMesh{filepath.Join(t.TempDir(), "mesh.toml"), mesh.NewSigningKey()}
	m.putKeys(t, keyA)
	return m
}

func (m testMesh) putKeys(t *testing.T, key mesh.Key, accept ...mesh.Key) {
	t.Helper()
	text := fmt.Appendf(nil, "signers = [%q]\naccept_keys = [", mesh.FormatSigner(m.signer.Signer()))
	for _, k := range accept {
		text = fmt.Appendf(text, "%q,", k.Base64())
	}
	must(t, os.WriteFile(m.path, fmt.Appendf(text, "]\n%s", mesh.Reference(2, epoch, key)), 0o600))
}

// revision adds a field to the mesh file's questions, from the first epoch on.
func (m testMesh) revision(t *testing.T, number uint32, maximum int) []byte {
	t.Helper()
	file, err := mesh.Load(m.path)
	must(t, err)
	questions, err := mesh.ParseQuestions(fmt.Appendf(mesh.Reference(2, epoch, keyA), "[fields.clients]\ntype = 'number'\nmax = %d\n", maximum))
	must(t, err)
	revision, err := file.Sign(m.signer, number, 1, questions)
	must(t, err)
	return revision.Document
}

func emptyDisk(t *testing.T) *faultydisk.Disk {
	t.Helper()
	return faultydisk.New(t, t.TempDir())
}

// spentDisk has only a token, and a state whose budget allows no write for hours.
func spentDisk(t *testing.T) *faultydisk.Disk {
	t.Helper()
	return diskThatOwes(t, 30*time.Hour)
}

// diskThatOwes is the same, but for what its budget for counts owes.
func diskThatOwes(t *testing.T, owed time.Duration) *faultydisk.Disk {
	t.Helper()
	dir := t.TempDir()
	folder, err := store.Open(dir)
	must(t, err)
	defer folder.Close()
	folder.LoadToken() // without one it would pass for an image, whose budgets start afresh
	spent := store.Budget{Owed: 30 * time.Hour, Mark: time.Now()}
	must(t, folder.Save(store.State, saving.State{Budget: store.Budget{Owed: owed, Mark: spent.Mark}, ContactBudget: spent}))
	return faultydisk.New(t, dir)
}

type router struct {
	tidepool.Client
	t    *testing.T
	disk *faultydisk.Disk
	cmd  *exec.Cmd
}

// plan returns a router that has yet to start, on an address of its own.
func (m testMesh) plan(t *testing.T, disk *faultydisk.Disk, options ...string) *router {
	t.Helper()
	return m.planAt(t, address(), disk, options...)
}

func (m testMesh) planAt(t *testing.T, addr string, disk *faultydisk.Disk, options ...string) *router {
	t.Helper()
	args := append([]string{"node", "--mesh", m.path, "--data", disk.Dir, "--listen", addr, "--http", addr}, options...)
	client := tidepool.Client{Addr: addr, HTTP: &http.Client{Transport: &http.Transport{}, Timeout: 3 * store.Patience}}
	cmd := exec.Command(testenv.Tidepool(t), args...)
	cmd.Env = append(cmd.Environ(), "XDG_STATE_HOME="+filepath.Dir(m.path))
	return &router{Client: client, t: t, disk: disk, cmd: cmd}
}

func (m testMesh) start(t *testing.T, disk *faultydisk.Disk, options ...string) *router {
	t.Helper()
	return m.plan(t, disk, options...).start()
}

// start returns once the router answers HTTP.
func (r *router) start() *router {
	r.t.Helper()
	r.disk.Start(r.t, r.cmd)
	r.await("started", func() bool { return errOf(r.Status(r.t.Context())) == nil })
	r.Token, _ = store.ReadToken(r.disk.Dir) // a full disk has none
	return r
}

func (r *router) kill() {
	_, _ = r.cmd.Process.Kill(), r.cmd.Wait() // it may have been killed before
}

// stop requires that a signal ends the router in good order.
func (r *router) stop(signal syscall.Signal) {
	r.t.Helper()
	must(r.t, r.cmd.Process.Signal(signal))
	defer time.AfterFunc(30*time.Second, func() { _ = r.cmd.Process.Kill() }).Stop()
	must(r.t, r.cmd.Wait())
}

func (r *router) await(what string, reached func() bool) {
	r.t.Helper()
	for wait, deadline := time.Millisecond, time.Now().Add(patience); !reached(); wait = min(wait*3/2, 50*time.Millisecond) {
		if time.Sleep(wait); time.Now().After(deadline) {
			status, err := r.Status(r.t.Context())
			r.t.Fatalf("the router never %s: %+v, %v", what, status, err)
		}
	}
}

func (r *router) awaitAnswer(count int, kind string) (answer *tidepool.Answer) {
	r.t.Helper()
	r.await(fmt.Sprint("served ", count, " as ", kind), func() bool {
		var err error
		answer, err = r.Stats(r.t.Context())
		return err == nil && answer.Count.Low == float64(count) && answer.Scope.Kind == kind
	})
	return answer
}

// reports says whether the status has a problem of that kind with that file.
func (r *router) reports(kind string, file store.File) bool {
	status, err := r.Status(r.t.Context())
	return err == nil && slices.ContainsFunc(status.Problems, func(p tidepool.Problem) bool {
		return p.Kind == kind && strings.Contains(p.Detail, filepath.Join(r.disk.Dir, string(file)))
	})
}

func (r *router) key(step tidepool.KeyStep, key mesh.Key) error {
	return errOf(r.ChangeKey(r.t.Context(), step, key.Base64()))
}

func (r *router) replaceKey(old, with mesh.Key) {
	r.t.Helper()
	must(r.t, cmp.Or(r.key(tidepool.KeyInstall, with), r.key(tidepool.KeyUse, with), r.key(tidepool.KeyRetire, old)))
}

// shown is what an operator can change and then ask the router for.
func (r *router) shown() string {
	r.t.Helper()
	record, recordErr := r.Record(r.t.Context())
	status, statusErr := r.Status(r.t.Context())
	privacy, privacyErr := r.Privacy(r.t.Context())
	must(r.t, cmp.Or(recordErr, statusErr, privacyErr))
	return fmt.Sprintf("record %v less %v as %q, keys %v, revision %d, joined %v;",
		record, privacy.Withheld, privacy.Name, status.Keys, status.Revision.Newest, status.Joined)
}

// holdings adds the one change that no request shows.
func (r *router) holdings() string {
	r.t.Helper()
	return fmt.Sprint(r.shown(), " losses accepted: ", errOf(os.Stat(filepath.Join(r.disk.Dir, string(store.Word)))) == nil)
}

// holdingsOf is what a router has that starts on a disk.
func (m testMesh) holdingsOf(t *testing.T, disk *faultydisk.Disk) string {
	t.Helper()
	r := m.start(t, disk)
	defer r.kill()
	return r.holdings()
}
