package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"tidepool.example/tidepool/internal/lab/rig"
	"tidepool.example/tidepool/internal/plaintext"
)

func runRig(args []string, stdout, stderr io.Writer) error {
	flags := newFlags("rig FILE --hosts FILE --index N --start TIME --dir DIR", stderr)
	source := addScenarioFlags(flags, time.Minute)
	cfg := addMachineFlags(flags, 30, stderr)
	hosts := flags.String("hosts", "", "a `file` with one HOST or HOST:FIRSTPORT a line, the same on every machine")
	flags.IntVar(&cfg.Index, "index", -1, "this machine's place in the host list, from 0")
	flags.Func("start", "when the first node is launched, in Unix `seconds`; the same on every machine", func(text string) (err error) {
		cfg.Start, err = rig.ParseTime(text)
		return err
	})
	flags.DurationVar(&cfg.Ramp, "ramp", time.Minute, "time over which the nodes are launched")
	flags.StringVar(&cfg.Dir, "dir", "", "`folder` for the nodes' disks")
	flags.StringVar(&cfg.HistoryPath, "history", "history.json.gz", "the history `file`; a run resumes from it")
	timesOnly := flags.Bool("times", false, "print the Unix times at which grading begins and the run ends, and run nothing")
	operands, err := parseFlags(flags, args, 1, 1)
	if err != nil {
		return err
	}
	plan, err := source.plan(operands[0])
	if err != nil {
		return err
	}
	if cfg.Start.IsZero() || !*timesOnly && (*hosts == "" || cfg.Index < 0 || cfg.Dir == "") {
		flags.Usage()
		return errUsage
	}
	cfg.Scenario, cfg.Epoch = plan.File, plan.Epoch
	fmt.Fprintf(stdout, "graded from %d, ends at %d\n", cfg.Origin().Unix(), cfg.End().Unix())
	if *timesOnly {
		return nil
	}
	if cfg.Hosts, err = plaintext.Load(*hosts, rig.MaxListBytes, rig.ParseHosts); err != nil {
		return err
	}
	cfg.Machines = len(cfg.Hosts)
	history, err := playMachine(cfg)
	if err == nil && len(history.Troubles) > 0 {
		err = errors.New(history.Troubles[0])
	}
	return err
}

// addMachineFlags declares the options that run and rig share.
func addMachineFlags(flags *flag.FlagSet, polls int, stderr io.Writer) *rig.Config {
	cfg := &rig.Config{Log: slog.New(slog.NewTextHandler(stderr, nil))}
	flags.StringVar(&cfg.Program, "tidepool", "", "`path` of the router's program (default the one beside this program)")
	flags.IntVar(&cfg.PollsPerEpoch, "polls", polls, "how many times an epoch each node is asked for its answer")
	return cfg
}

// playMachine plays until the end or an interrupt.
func playMachine(cfg *rig.Config) (_ *rig.History, err error) {
	if cfg.Program == "" {
		self, err := os.Executable()
		if err != nil {
			return nil, err
		}
		cfg.Program = filepath.Join(filepath.Dir(self), "tidepool")
	}
	if cfg.Program, err = exec.LookPath(cfg.Program); err != nil {
		return nil, fmt.Errorf("build ./cmd/tidepool beside this program, or name it with --tidepool: %w", err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	history, err := rig.Play(ctx, *cfg)
	if ctx.Err() != nil {
		err = errors.New("interrupted before the end of the run")
	}
	return history, err
}
