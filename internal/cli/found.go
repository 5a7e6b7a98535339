package cli

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/api"
	"tidepool.example/tidepool/internal/sleep"
)

// startPatience is how long a node that was started by a script's previous line may take to listen.
const startPatience = 10 * time.Second

func foundCommand(env Env, flags *flag.FlagSet) action {
	connect := writer(flags)
	var expected uint32
	flags.Func("expect", "say partition until over half of `N` routers have come", func(text string) (err error) {
		expected, err = api.ParseExpected(text)
		return err
	})
	return func(ctx context.Context, _ []string) error {
		client, err := awaitNode(ctx, connect)
		if err != nil {
			return err
		}
		if err := client.Found(ctx, int(expected)); err != nil {
			return err
		}
		fmt.Fprintln(env.Stdout, "This router has founded the mesh, and the others join it through their contacts. The first answer comes within two epochs.\n"+
			"Do not run this again, here or on any other router, even after a disk is wiped, unless every router has lost its state.")
		return nil
	}
}

// awaitNode connects to a node that may have yet to make its token, or to listen.
func awaitNode(ctx context.Context, connect func() (*tidepool.Client, error)) (*tidepool.Client, error) {
	for deadline := time.Now().Add(startPatience); ; {
		client, err := connect()
		if err == nil {
			_, err = client.Status(ctx)
		}
		starting := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED)
		if !starting || time.Now().After(deadline) || !sleep.For(ctx, pollEvery) {
			return client, err
		}
	}
}
