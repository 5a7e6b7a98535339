package daemon

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
)

func TestADaemonMakesWayBeforeItsNoncesEnd(t *testing.T) {
	file, err := mesh.Parse(mesh.Reference(2, time.Hour, mesh.Key{1}))
	if err != nil {
		t.Fatal(err)
	}
	d, err := Open(Config{Mesh: file, Dir: t.TempDir(), Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	*(*uint32)(reflect.ValueOf(d.wire.box).Elem().FieldByName("longs").Addr().UnsafePointer()) = 1 << 31 // which takes years to send
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := d.Run(ctx); !errors.Is(err, ErrStartAgain) {
		t.Errorf("Run gave %v", err)
	}
}
