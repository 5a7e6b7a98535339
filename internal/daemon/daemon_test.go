package daemon

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

// run starts a node in this process; tests of whole meshes are in cmd/tidepool.
func run(t testing.TB, cfg Config) *Daemon {
	t.Helper()
	testenv.Punctual(t)
	var err error
	text := append(mesh.Reference(2, 2*time.Second, mesh.Key{1}), "[fields.fresh]\ntype = 'number'\nmax_age = '3s'\n"...)
	if cfg.Mesh, err = mesh.Parse(text); err != nil {
		t.Fatal(err)
	}
	cfg.Dir, cfg.Listen, cfg.HTTP, cfg.Log = t.TempDir(), cmp.Or(cfg.Listen, "127.0.0.1:0"), "127.0.0.1:0", slog.New(slog.DiscardHandler)
	d, err := Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- d.Run(ctx) }()
	t.Cleanup(func() {
		stop()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return d
}

func await(t *testing.T, d *Daemon, what string, reached func(tidepool.Status) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !reached(d.Status()); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never %s: %+v", what, d.Status())
		}
	}
}

func hasProblem(kind string) func(tidepool.Status) bool {
	return func(s tidepool.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p tidepool.Problem) bool { return p.Kind == kind })
	}
}

func TestContactNameThatAppearsLateAndThenMoves(t *testing.T) {
	var dns nameServer
	hub := run(t, Config{})
	joiner := run(t, Config{Join: []string{fmt.Sprintf("hub.test:%d", hub.wire.socket.local.Port())}, Resolver: &dns})
	await(t, joiner, "named the failed lookup", hasProblem("unresolved_contact"))
	await(t, joiner, "said not joined", hasProblem("no_peers"))

	dns.set("127.0.0.2") // nothing listens there
	await(t, joiner, "tried the address", func(s tidepool.Status) bool { return s.Traffic.SentPackets > 0 })
	dns.set("127.0.0.1")
	await(t, joiner, "joined", func(s tidepool.Status) bool { return s.Joined && len(s.Links) == 1 })
}

func TestNodeWithAnUnresolvedContactDoesNotFoundAMesh(t *testing.T) {
	var dns nameServer
	d := run(t, Config{Join: []string{"hub.test:7440"}, Resolver: &dns})
	await(t, d, "ran for two epochs", func(s tidepool.Status) bool { return s.UptimeSeconds > 2*s.EpochSeconds })
	if result, _ := d.Latest(); result != nil {
		t.Error("a node that never reached its contact counts itself as the mesh")
	}
	if s := d.Status(); hasProblem("cannot_send")(s) || s.Traffic.SendErrors > 0 {
		t.Errorf("it blames the system for the missing address: %+v", s)
	}
}

func TestCountersOfSendErrorsStallsAndWritesMove(t *testing.T) {
	d := run(t, Config{Join: []string{"[::1]:7440"}}) // not the socket's family
	await(t, d, "counted a refused send", func(s tidepool.Status) bool { return s.Traffic.SendErrors > 0 })
	await(t, d, "counted writing the token, an empty spare and --join", func(s tidepool.Status) bool { return s.FlashWrites == 3 })

	before := d.Status().Stalls
	d.mu.Lock()
	time.Sleep(3 * d.cfg.Mesh.Epoch / 64)
	d.mu.Unlock()
	if d.Status().Stalls == before {
		t.Error("a stall was not counted")
	}
}

func TestFirstRecordAgesOnceTheTimeIsKnown(t *testing.T) {
	d := run(t, Config{FirstRecord: `{"fresh": 1}`})
	await(t, d, "let the value lapse", hasProblem("value_missing"))
	if stored, _ := store.Load[mesh.StoredRecord](d.store, store.Record); mesh.Record(stored).SetAt("fresh").IsZero() {
		t.Error("a restart would make the value young again")
	}
}

func TestRouterWithNoWayToReachAnyoneSaysSo(t *testing.T) {
	var dns nameServer
	dns.set("127.0.0.1")
	addr, err := fleet.FreeAddress()
	if err != nil {
		t.Fatal(err)
	}
	for why, cfg := range map[string]Config{
		"has no contacts":                {},
		"hub.test resolves to 127.0.0.1": {Listen: addr, Join: []string{strings.Replace(addr, "127.0.0.1", "hub.test", 1)}, Resolver: &dns},
	} {
		d := run(t, cfg)
		if cfg.Join != nil {
			found(t, d)
		}
		await(t, d, "said that it "+why, func(s tidepool.Status) bool {
			return hasProblem("no_contacts")(s) && strings.Contains(fmt.Sprint(s.Problems), why)
		})
		run(t, Config{Join: []string{d.wire.socket.local.String()}})
		await(t, d, "stopped saying so", func(s tidepool.Status) bool { return !hasProblem("no_contacts")(s) })
	}
}

func freeAddresses(t *testing.T, count int) []string {
	t.Helper()
	addresses := make([]string, count)
	for i := range addresses {
		addr, err := fleet.FreeAddress()
		if err != nil {
			t.Fatal(err)
		}
		addresses[i] = addr
	}
	return addresses
}

// In each slot a lone router sets mesh time by its clock, which it may read milliseconds late. So this one's slots are long, and it has no loop.
func TestTheDiskHoldsEachConfirmedRecordWithItsDates(t *testing.T) {
	file, err := mesh.Parse(append(mesh.Reference(2, time.Hour, mesh.Key{1}), "[fields.fresh]\ntype = 'number'\nmax_age = '90m'\n"...))
	if err != nil {
		t.Fatal(err)
	}
	d, err := Open(Config{Mesh: file, Dir: t.TempDir(), Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	for _, c := range []struct {
		object  string
		written bool
	}{
		{`{}`, true}, // or a restart would bring in --record
		{`{"loss": 0.5}`, true},
		{`{"loss": 0.5}`, false}, // it keeps its date
		{`{"loss": 0.25}`, true},
		{`{"fresh": 1}`, true},
		{`{"fresh": 1}`, true},
		{`{"region": null}`, false},
		{`{"loss": null}`, true},
	} {
		object := c.object
		time.Sleep(2 * time.Millisecond) // dates are in milliseconds
		path := filepath.Join(d.cfg.Dir, string(store.Record))
		before, _ := os.Stat(path)
		confirmed, err := d.PatchRecord([]byte(object))
		if err != nil {
			t.Fatal(err)
		}
		if after, _ := os.Stat(path); after == nil || os.SameFile(before, after) == c.written {
			t.Errorf("%s is to be written: %v", object, c.written)
		}
		stored, _ := store.Load[mesh.StoredRecord](d.store, store.Record)
		onDisk, inUse := mesh.Record(stored), d.Record()
		if !maps.Equal(maps.Collect(onDisk.All()), maps.Collect(confirmed.All())) {
			t.Errorf("%s: confirmed %+v, and the disk has %+v", object, confirmed, stored)
		}
		for name := range confirmed.All() {
			if onDisk.SetAt(name).Sub(inUse.SetAt(name)).Abs() > time.Millisecond {
				t.Errorf("%s: %s was set at %v, and the disk says %v", object, name, inUse.SetAt(name), onDisk.SetAt(name))
			}
		}
	}
}

func TestReadOnlyListenerRefusesTheToken(t *testing.T) {
	d := run(t, Config{ReadOnlyHTTP: "127.0.0.1:0"})
	client := tidepool.Client{Addr: d.readOnly.Addr().String(), Token: *d.token.Load()}
	if _, err := client.Status(t.Context()); err != nil {
		t.Error(err)
	}
	if _, err := client.PutRecord(t.Context(), []byte(`{"loss": 0}`)); err == nil || d.Record().Len() > 0 {
		t.Errorf("a write gave %v", err)
	}
}

func BenchmarkRecordUpdate(b *testing.B) {
	d := run(b, Config{})
	client := tidepool.Client{Addr: d.http.Addr().String(), Token: *d.token.Load()}
	for b.Loop() {
		if _, err := client.PatchRecord(b.Context(), []byte(`{"loss": 0.01}`)); err != nil {
			b.Fatal(err)
		}
	}
}
