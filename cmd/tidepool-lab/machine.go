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

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/lab/rig"
)

// addMachineFlags declares the options that run and rig share.
func addMachineFlags(flags *flag.FlagSet, stderr io.Writer) *rig.Config {
	cfg := &rig.Config{Log: slog.New(slog.NewTextHandler(stderr, nil))}
	flags.StringVar(&cfg.Program, "tidepool", "", "`path` of the router's program (default the one beside this program)")
	flags.IntVar(&cfg.PollsPerEpoch, "polls", 30, "how many times an epoch 32 of the nodes, in turn, are asked for their answer, besides once for each id")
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
	if err := fleet.GetAhead(); err != nil {
		return nil, err
	}
	ctx, stop := untilInterrupt()
	defer stop()
	history, err := rig.Play(ctx, *cfg)
	if ctx.Err() != nil {
		err = errors.New("interrupted before the end of the run")
	}
	return history, err
}

func untilInterrupt() (context.Context, context.CancelFunc) {
	return signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
}
