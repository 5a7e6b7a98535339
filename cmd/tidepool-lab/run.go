package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"tidepool.example/tidepool/internal/lab/badnet"
	"tidepool.example/tidepool/internal/lab/rig"
	"tidepool.example/tidepool/internal/lab/scenario"
)

const (
	// launchTime is the ramp that run allows for each node.
	launchTime = 10 * time.Millisecond
	// signalSlack is how long a signal may take between being sent and being noted, on a busy machine.
	signalSlack = 20 * time.Millisecond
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
	if !badnet.Isolated() {
		return runIsolated(append([]string{"run"}, args...), stdout, stderr)
	}
	device, err := badnet.OpenDevice()
	if err != nil {
		return err
	}
	defer device.Close()
	if cfg.Dir, err = os.MkdirTemp("", "tidepool-run-"); err != nil {
		return err
	}
	defer os.RemoveAll(cfg.Dir)
	cfg.Setup = rig.Setup{Machines: 1, Start: time.Now(), Ramp: launchTime * time.Duration(plan.File.Nodes)}
	cfg.Follow(plan)
	cfg.Hosts = []rig.Host{{Name: badnet.PeerHost, FirstPort: rig.DefaultPort}}
	history, err := playOver(device, plan, cfg)
	if err != nil {
		return err
	}
	return grade(stdout, []*rig.History{history}, nil, signalSlack, form)
}

// playOver plays a machine whose packets all pass through the device.
func playOver(device badnet.Device, plan *scenario.Plan, cfg *rig.Config) (*rig.History, error) {
	forwarder, served := badnet.NewForwarder(plan, cfg.Origin(), rig.DefaultPort), make(chan error)
	ctx, stop := context.WithCancel(context.Background())
	go func() { served <- forwarder.Serve(ctx, device) }()
	cfg.Network = forwarder
	history, err := playMachine(cfg)
	stop()
	overflow, errOverflow := device.Overflow()
	// A network that stands still for the length of a blur is a fault that the checker has not been told of.
	if lag := forwarder.Lag(); overflow > 0 || lag > cfg.Epoch/30 {
		cfg.Log.Warn("this machine could not keep up, so the network was worse than the scenario says",
			"packets_dropped", overflow, "worst_lag", lag.Round(time.Millisecond))
	}
	return history, errors.Join(err, errOverflow, <-served)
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
