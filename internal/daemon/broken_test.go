package daemon

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func TestAPanicUnderTheLockEndsOnlyThatDaemon(t *testing.T) {
	file, err := mesh.Parse(mesh.Reference(2, time.Hour, mesh.Key{1}))
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{Mesh: file, Dir: t.TempDir(), Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)}
	for name, fault := range map[string]func(*Daemon){
		"in the loop": func(d *Daemon) {
			now := d.enter()
			defer d.mu.Unlock()
			d.node = nil
			d.wake(now, now)
		},
		"in a request, which has its own recovery": func(d *Daemon) {
			defer func() { _ = recover() }()
			defer d.exit(d.enter())
			panic("a broken assertion")
		},
		"in a task that leaves the lock taken": func(d *Daemon) {
			d.mu.contain(func() {
				d.enter()
				panic("a broken assertion")
			})
		},
	} {
		d, err := Open(cfg) // which also shows that the last one has freed the folder
		if err != nil {
			t.Fatal(err)
		}
		ended := make(chan error)
		go func() { ended <- d.Run(t.Context()) }()
		fault(d)
		select {
		case err = <-ended:
		case <-time.After(30 * time.Second):
		}
		if _, later := (tidepool.Client{Addr: "localhost", HTTP: d}).Status(t.Context()); !errors.Is(err, ErrBroken) || !errors.Is(later, ErrStopped) {
			t.Fatalf("%s: Run gave %v, and a call then %v", name, err, later)
		}
	}
}
