package cli

import (
	"context"
	"flag"
	"fmt"

	"tidepool.example/tidepool/internal/api"
)

func foundCommand(env Env, flags *flag.FlagSet) action {
	connect := writer(flags)
	var expected uint32
	flags.Func("expect", "say partition until over half of `N` routers have come", func(text string) (err error) {
		expected, err = api.ParseExpected(text)
		return err
	})
	return func(ctx context.Context, _ []string) error {
		client, err := connect()
		if err != nil {
			return err
		}
		if err := client.Found(ctx, int(expected)); err != nil {
			return err
		}
		fmt.Fprintln(env.Stdout, "This router has founded the mesh, and the others join it through their contacts. The first answer comes within two epochs.\n"+
			"Do not run this again, here or on any other router, even after a disk is wiped.")
		return nil
	}
}
