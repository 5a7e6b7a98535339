package cli

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"tidepool.example/tidepool/internal/demo"
	"tidepool.example/tidepool/internal/mesh"
)

func demoCommand(env Env, flags *flag.FlagSet) action {
	var o demo.Options
	flags.StringVar(&o.Records, "records", "", "a CSV `FILE` with a row for each node (default generated records)")
	flags.StringVar(&o.Mesh, "mesh", "", "a mesh `FILE` that gives the types of the columns")
	listFlag(flags, &o.Numbers, "number", "columns that hold amounts, as `NAME,...`")
	listFlag(flags, &o.Categories, "category", "columns that hold labels, such as versions or postcodes, as `NAME,...`")
	flags.BoolVar(&o.EveryRow, "every-row", false, "take each row for a router, even one that looks like a total or a note")
	flags.IntVar(&o.Nodes, "nodes", 0, fmt.Sprintf("the number `N` of nodes (default %d, or the file's rows); fewer draw their rows at random", demo.DefaultNodes))
	flags.Float64Var(&o.Churn, "churn", 0, "the `SHARE` of nodes that crash and are replaced in each epoch, such as 0.05")
	flags.DurationVar(&o.Epoch, "epoch", 0, "the `LENGTH` of an epoch (default one that suits the size)")
	flags.Func("engine", "`seats` runs the preview of the next engine, which has known wrong answers", func(name string) (err error) {
		o.Engine, err = mesh.ParseEngine(name)
		return err
	})
	flags.DurationVar(&o.Step, "step", 0, "with that, the `TIME` between two epochs' ends (default as in a mesh file)")
	flags.IntVar(&o.Answers, "answers", 0, "stop after `N` answers (default run until interrupted)")
	return func(ctx context.Context, _ []string) (err error) {
		if !hasDemo {
			return errors.New("this build is for small routers and lacks the demo; run it on a computer")
		}
		if o.Program, err = os.Executable(); err != nil {
			return err
		}
		o.Commands = env.Stdin
		signal.Ignore(syscall.SIGTTIN) // or reading the terminal would stop a demo that runs in the background
		return demo.Run(ctx, o, env.Stdout)
	}
}
