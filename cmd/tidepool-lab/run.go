package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"tidepool.example/tidepool/internal/lab/badnet"
	"tidepool.example/tidepool/internal/lab/rig"
	"tidepool.example/tidepool/internal/lab/scenario"
)

const (
	// launchTime is the ramp that run allows for each node of a core, on up to launchCores.
	launchTime, launchCores = 60 * time.Millisecond, 6
	// signalSlack is how long a signal may take between being sent and being noted, on a busy machine.
	signalSlack = 20 * time.Millisecond
	// forwarderVariable is set for the process that plays the network of a run.
	forwarderVariable = "TIDEPOOL_LAB_FORWARDER"
)

// runReal is a rig of one machine that owns its network.
func runReal(args []string, stdout, stderr io.Writer) error {
	flags := newFlags("run FILE", stderr)
	source := addScenarioFlags(flags, 10*time.Second)
	cfg := addMachineFlags(flags, stderr)
	flags.StringVar(&cfg.HistoryPath, "history", "", "keep the history in this new `file`, for check")
	form := addSummaryFlags(flags)
	_, plan, err := source.parse(args)
	if err != nil {
		return err
	}
	switch {
	case !badnet.Isolated():
		return runIsolated(append([]string{"run"}, args...), stdout, stderr)
	case os.Getenv(forwarderVariable) != "":
		signal.Ignore(os.Interrupt) // it ends with the run
		return badnet.ServeRemote(plan)
	}
	if cfg.Dir, err = os.MkdirTemp("", "tidepool-run-"); err != nil {
		return err
	}
	defer os.RemoveAll(cfg.Dir)
	ramp := launchTime * time.Duration(plan.File.Nodes) / time.Duration(min(runtime.NumCPU(), launchCores))
	cfg.Setup = rig.Setup{Machines: 1, Start: time.Now(), Ramp: ramp}
	cfg.Follow(plan)
	cfg.Hosts = []rig.Host{{Name: badnet.PeerHost, FirstPort: rig.DefaultPort}}
	history, err := playOverBadnet(args, plan, cfg, stderr)
	if err != nil {
		return err
	}
	return grade(stdout, []*rig.History{history}, nil, signalSlack, form)
}

// playOverBadnet plays a machine whose packets all pass through a forwarder, for which it runs this command again.
func playOverBadnet(args []string, plan *scenario.Plan, cfg *rig.Config, stderr io.Writer) (*rig.History, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(context.Background(), self, append([]string{"run"}, args...)...)
	cmd.Env, cmd.Stderr = append(cmd.Environ(), forwarderVariable+"=1"), stderr
	network, err := badnet.StartRemote(cmd, plan, badnet.Terms{Origin: cfg.Origin(), FirstPort: rig.DefaultPort})
	if err != nil {
		return nil, err
	}
	cfg.Network = network
	history, err := playMachine(cfg)
	return history, errors.Join(err, network.Close())
}

// runIsolated runs this program again in a fresh network namespace.
func runIsolated(args []string, stdout, stderr io.Writer) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	ctx, stop := untilInterrupt()
	defer stop()
	cmd := exec.CommandContext(ctx, self, args...)
	cmd.Stdout, cmd.Stderr = stdout, stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := badnet.Isolate(cmd); err != nil {
		return err
	}
	runtime.LockOSThread() // the child dies with this thread
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("making a network namespace, which takes root or user namespaces: %w", err)
	}
	if err := cmd.Wait(); err != nil {
		return fmt.Errorf("the run failed (%w)", err)
	}
	return nil
}
