package rig_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/rig"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
)

// seekingPorts keeps two tests from taking the ports of a row by turns.
var seekingPorts sync.Mutex

// freePorts returns the first of so many free ports in a row.
func freePorts(t *testing.T, count int) int {
	t.Helper()
	seekingPorts.Lock()
	defer seekingPorts.Unlock()
	for first, found := 0, 0; ; {
		addr, err := fleet.FreeAddress()
		if err != nil {
			t.Fatal(err)
		}
		if port := int(netip.MustParseAddrPort(addr).Port()); port != first+found {
			first, found = port, 0
		}
		if found++; found == count {
			return first
		}
	}
}

// machines configures a rig on loopback.
func machines(t *testing.T, count int, events string) []rig.Config {
	t.Helper()
	file, err := scenario.Parse([]byte(`{"name": "test", "seed": 1, "nodes": 18, "epochs": 4, "min_answered": 0.9,
		"records": {"regions": 3, "uplink": {"dist": "lognormal", "median": 18, "sigma": 1}}, "events": [` + events + `]}`))
	if err != nil {
		t.Fatal(err)
	}
	hosts, configs, program := make([]rig.Host, count), make([]rig.Config, count), testenv.Tidepool(t)
	firstPort := freePorts(t, count*file.Nodes)
	setup := rig.Setup{Scenario: file, Epoch: 4 * time.Second, Machines: count, Start: time.Now(), Ramp: time.Second}
	for i := range configs {
		dir := t.TempDir()
		hosts[i] = rig.Host{Name: "127.0.0.1", FirstPort: firstPort + file.Nodes*i}
		configs[i] = rig.Config{
			Setup: setup, Hosts: hosts, Index: i, Program: program, Dir: dir, HistoryPath: filepath.Join(dir, "history"),
			PollsPerEpoch: 20, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
		}
	}
	return configs
}

// playWithPowerCut plays every machine. The last loses its processes at 1.25, and starts again after meanwhile.
func playWithPowerCut(t *testing.T, configs []rig.Config, meanwhile func(dir string) error) *rig.Summary {
	t.Helper()
	testenv.Punctual(t)
	last, done := configs[len(configs)-1], make(chan error)
	for _, cfg := range configs[:len(configs)-1] {
		go func() { _, err := rig.Play(t.Context(), cfg); done <- err }()
	}
	cut := last.Origin().Add(last.Epoch * 5 / 4)
	powered, cancel := context.WithDeadline(t.Context(), cut)
	defer cancel()
	if _, err := rig.Play(powered, last); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the machine that lost power: %v", err)
	}
	faults := []rig.Fault{{From: cut, Until: time.Now(), Kind: rig.PowerLoss, Groups: [][]int{{last.Index}}}}
	errDisk := meanwhile(last.Dir)
	_, err := rig.Play(t.Context(), last)
	histories := make([]*rig.History, len(configs))
	for range len(configs) - 1 {
		err = errors.Join(err, <-done)
	}
	for i := 0; i < len(configs) && err == nil; i++ {
		histories[i], err = rig.LoadHistory(configs[i].HistoryPath)
	}
	if err := errors.Join(err, errDisk); err != nil {
		t.Fatal(err)
	}
	summary, err := rig.Grade(histories, faults, 50*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	return summary
}

const doubleUplinks = `{"at": 0.2, "do": "set_record", "nodes": "0-17", "value": {"uplink_times": 2}}`

func TestMachineResumesWithItsAcknowledgedRecords(t *testing.T) {
	t.Parallel()
	s := playWithPowerCut(t, machines(t, 3, doubleUplinks), func(string) error { return nil })
	if err := s.Verdict(); err != nil {
		t.Errorf("%v\nepochs: %+v\nremarks: %v\nvitals: %+v", err, s.Epochs, s.Remarks, s.Vitals)
	}
	if s.RecordsChecked != 6 || s.Processes != 24 || s.CalmEpochs == 0 || s.SentMean == 0 || s.PrivateMiBMean == 0 {
		t.Errorf("want 6 records read back, 24 processes, and figures; got %+v", s)
	}
	whole := func(a check.Showing) bool {
		return a.Count.Value == 18 && a.Count.TrueHigh == 18 && a.Mean.Low <= a.Mean.TrueHigh
	}
	if !slices.ContainsFunc(s.Showings, whole) || !slices.ContainsFunc(s.Load, func(l rig.LoadSample) bool { return l.Sent.Median > 0 }) {
		t.Errorf("the chart would lack a count of 18, or packets: %+v, %+v", s.Showings, s.Load)
	}
}

func TestLostRecordFailsTheRun(t *testing.T) {
	t.Parallel()
	s := playWithPowerCut(t, machines(t, 3, doubleUplinks), func(dir string) error {
		records, err := filepath.Glob(filepath.Join(dir, "*", "node-5", "record"))
		if len(records) != 1 {
			return errors.Join(fmt.Errorf("found the records %q", records), err)
		}
		return os.Remove(records[0])
	})
	if len(s.Troubles) != 1 || !strings.Contains(s.Troubles[0], "lost its record") || s.Wrong == 0 {
		t.Errorf("%d wrong answers and the troubles %q", s.Wrong, s.Troubles)
	}
}

func TestMachineRefusesWhatItCannotPlay(t *testing.T) {
	for want, spoil := range map[string]func(*rig.Config){
		"does not control its network": func(c *rig.Config) {
			c.Scenario.Events = []scenario.Event{{Do: scenario.DoPartition, Sides: []float64{0.5, 0.5}}}
		},
		"the host list has places 0 to 1": func(c *rig.Config) { c.Index = 2 },
		"do not fit in the ports":         func(c *rig.Config) { c.Hosts[0].FirstPort = 65_530 },
		"choose a later start":            func(c *rig.Config) { c.Start = c.Start.Add(-time.Hour) },
	} {
		cfg := machines(t, 2, ``)[0]
		spoil(&cfg)
		if _, err := rig.Play(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestEveryIDOfAShortStepIsSeen(t *testing.T) {
	t.Parallel()
	testenv.Punctual(t)
	cfg := machines(t, 1, ``)[0]
	cfg.Engine, cfg.Epoch, cfg.Step, cfg.Scenario.Epochs = mesh.Seats, 5*time.Second, time.Second, 2
	history, err := rig.Play(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	s, err := rig.Grade([]*rig.History{history}, nil, 50*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	if err := s.Verdict(); err != nil || len(s.Epochs) != 6 {
		t.Errorf("want 6 ids answered; got %+v (%v)", s.Epochs, err)
	}
}
