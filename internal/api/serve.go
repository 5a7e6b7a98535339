package api

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"
)

// Limits on one listener.
const (
	// maxConnections keeps buffers and stacks, some 25 KiB a connection, under 2 MiB.
	maxConnections = 64
	// maxHeaderBytes is what net/http is told. It allows a buffer more, or two on a reused connection.
	maxHeaderBytes = 8 << 10
	readTimeout    = 5 * time.Second
	// writeTimeout includes the wait for slow flash.
	writeTimeout = 15 * time.Second
	idleTimeout  = time.Minute
	// ShutdownGrace lets a record that is being written be acknowledged.
	ShutdownGrace = time.Second
)

// Serve answers requests on l, within the limits above, until ctx ends. It closes l.
func Serve(ctx context.Context, l net.Listener, handler http.Handler, names HostNames, log *slog.Logger) error {
	gate := newGate(maxConnections)
	server := &http.Server{
		Handler:        gate.watch(framed(limitHeaders(names.guard(handler)))),
		ConnContext:    gate.remember,
		ConnState:      gate.track,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		ErrorLog:       slog.NewLogLogger(log.Handler(), slog.LevelWarn),

		DisableGeneralOptionsHandler: true, // which the framing would not see
	}
	dateArrivals(l)
	served := make(chan error, 1)
	go func() { served <- server.Serve(&meteredListener{l, gate}) }()
	select {
	case err := <-served:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	gate.open()
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), ShutdownGrace)
	defer cancel()
	if server.Shutdown(grace) != nil {
		_ = server.Close() // its only error is the listener's, which Shutdown has closed
	}
	if err := <-served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
