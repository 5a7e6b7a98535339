package daemon

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func TestALocalWriteWhoseReplyIsHeldEndsWithTheNodeAndKeepsNoFolder(t *testing.T) {
	t.Parallel()
	file, err := mesh.Parse(mesh.Reference(2, time.Hour, mesh.Key{1}))
	if err != nil {
		t.Fatal(err)
	}
	d, err := Open(Config{Mesh: file, Dir: t.TempDir(), Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	running, leave := context.WithCancel(t.Context())
	d.handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		leave()
		<-r.Context().Done()
	})
	ended := make(chan error)
	go func() { ended <- d.Run(running) }()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err = tidepool.Client{Addr: "localhost", HTTP: d}.PutRecord(ctx, nil)
	if left := <-ended; left != nil || ctx.Err() != nil || !errors.Is(err, tidepool.ErrOutcomeUnknown) {
		t.Errorf("the write gave %v, and Run %v", err, left)
	}
}
