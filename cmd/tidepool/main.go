// Command tidepool is the router's program: it runs a node, and queries and operates one.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"tidepool.example/tidepool/internal/cli"
)

// version is set by release builds, with -ldflags "-X main.version=V".
var version string

func main() {
	polite := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as under nohup
		polite = append(polite, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), polite...)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(cli.Run(ctx, cli.Env{Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, Version: version}, os.Args[1:]))
}
