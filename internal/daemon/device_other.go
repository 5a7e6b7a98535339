//go:build !linux

package daemon

import (
	"errors"
	"log/slog"
	"net"
)

func listenOnDevice(string, string, *slog.Logger) (net.Listener, error) {
	return nil, errors.New("binding to an interface works only on Linux")
}
