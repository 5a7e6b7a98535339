package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"tidepool.example/tidepool/internal/lab/rig"
	"tidepool.example/tidepool/internal/plaintext"
)

func runRig(args []string, stdout, stderr io.Writer) error {
	flags := newFlags("rig FILE --hosts FILE --index N --start TIME --dir DIR", stderr)
	source := addScenarioFlags(flags, time.Minute)
	cfg := addMachineFlags(flags, stderr)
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
	_, plan, err := source.parse(args)
	if err != nil {
		return err
	}
	if cfg.Start.IsZero() || !*timesOnly && (*hosts == "" || cfg.Index < 0 || cfg.Dir == "") {
		flags.Usage()
		return errUsage
	}
	cfg.Follow(plan)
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
