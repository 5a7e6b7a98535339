package rig

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tidepool.example/tidepool/internal/lab/badnet"
	"tidepool.example/tidepool/internal/lab/scenario"
)

// History is what one machine did and saw. On disk it is gzipped JSON.
type History struct {
	Setup   Setup `json:"setup"`
	Machine int   `json:"machine"`
	// Until is when the history was saved; Finished is set if the run was over by then.
	Until    time.Duration `json:"until_ns"`
	Finished bool          `json:"finished"`
	// Resumed lists when the machine took the run up again after losing its processes.
	Resumed []time.Duration `json:"resumed_ns,omitempty"`
	// Nodes holds the machine's nodes by local number.
	Nodes   []nodeLog `json:"nodes"`
	Answers shelf     `json:"answers"`
	Usage   usage     `json:"usage"`
	Load    load      `json:"load,omitzero"`
	// Strain is that of the lab's own network.
	Strain  badnet.Strain `json:"network,omitzero"`
	Remarks Remarks       `json:"remarks,omitempty"`
	Vitals  Vitals        `json:"vitals,omitempty"`
	// RecordsChecked counts restarts after which the acknowledged record was read back.
	RecordsChecked int `json:"records_checked"`
	// Troubles holds the first few things that went wrong outside the scenario. Any one fails the run.
	Troubles []string `json:"troubles,omitempty"`

	fileBytes int
}

// Remarks counts, for each epoch, the nodes whose own status told of each kind of mishap.
type Remarks map[int64]map[string]int

func (r *Remarks) add(epoch int64, remark string, nodes int) {
	if *r == nil {
		*r = Remarks{}
	}
	if (*r)[epoch] == nil {
		(*r)[epoch] = map[string]int{}
	}
	(*r)[epoch][remark] += nodes
}

// nodeLog is one node's part of a History.
type nodeLog struct {
	// Played is how many steps of the node's script are done.
	Played    int       `json:"played"`
	Events    []event   `json:"events,omitempty"`
	Sightings sightings `json:"sightings,omitempty"`
	// Starved lists the times within which its machine kept it from running.
	Starved []scenario.Span `json:"starved,omitempty"`
}

// event is something that really happened to a node.
type event struct {
	Do scenario.Action `json:"do,omitempty"`
	At millis          `json:"at"`
	// Step is the step of the node's script that holds the record now true of it.
	Step int `json:"step,omitempty"`
	// Disk and Joining belong to a Start. Joining is how long the process ran before
	// it was seen to have reached a peer, or 0 if it was not.
	Disk    scenario.Disk `json:"disk,omitempty"`
	Joining millis        `json:"joining,omitempty"`
}

// millis is a time in whole milliseconds: finer digits would only fill the history.
type millis int64

func millisOf(d time.Duration) millis    { return millis(d.Milliseconds()) }
func (m millis) duration() time.Duration { return time.Duration(m) * time.Millisecond }

// maxHistoryBytes bounds a history once unzipped. A day's run of 400 nodes stays under it.
const maxHistoryBytes = 256 << 20

func compress(text []byte) []byte {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = w.Write(text) // a bytes.Buffer does not fail
	_ = w.Close()
	return zipped.Bytes()
}

// LoadHistory reads a history file.
func LoadHistory(path string) (*History, error) {
	zipped, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	h, err := parseHistory(zipped)
	if err != nil {
		return nil, fmt.Errorf("%s is not a rig history: %w", path, err)
	}
	return h, nil
}

func parseHistory(zipped []byte) (*History, error) {
	r, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(r, maxHistoryBytes))
	if err != nil {
		return nil, err
	}
	return decodeHistory(text, len(zipped))
}

func decodeHistory(text []byte, fileBytes int) (*History, error) {
	h := &History{fileBytes: fileBytes}
	if err := json.Unmarshal(text, h); err != nil {
		return nil, err
	}
	if h.Machine < 0 || h.Machine >= h.Setup.Machines {
		return nil, fmt.Errorf("it is from machine %d of %d", h.Machine, h.Setup.Machines)
	}
	for _, node := range h.Nodes {
		for _, s := range node.Sightings {
			if s.Answer < 0 || s.Answer >= len(h.Answers.Answers) {
				return nil, errors.New("a sighting names no answer")
			}
		}
	}
	return h, nil
}

// fits reports whether the history's nodes are those of the scripts, as it must be before it is used with them.
func (h *History) fits(scripts map[int][]scenario.Step, nodes int) error {
	misfit := fmt.Errorf("the history of machine %d does not fit its scenario; was it written by another version?", h.Machine)
	if len(h.Nodes) != h.Setup.countOn(h.Machine, nodes) {
		return misfit
	}
	for local, log := range h.Nodes {
		steps := len(scripts[h.Setup.nodeAt(h.Machine, local)])
		if log.Played < 0 || log.Played > steps {
			return misfit
		}
		for _, e := range log.Events {
			if e.Step < 0 || e.Step >= steps {
				return misfit
			}
		}
	}
	return nil
}
