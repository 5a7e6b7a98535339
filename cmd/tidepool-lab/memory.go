package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"time"
)

const (
	// heapPerNode leaves a third of the 25 kB at which 4 million nodes fill 100 GB for fragments, which the collector does not count.
	heapPerNode = 17_000
	// leastHeap is too little to be worth saving.
	leastHeap = 8 << 30
	// fewNodes can be given nine times what they hold, and then hardly collect.
	fewNodes, fewNodesGCPercent = 10_000, 800
	// Others grow by so many percent between collections. With less than the least, a run does little but collect.
	leastGCPercent, mostGCPercent = 25, 100
)

func liveHeap() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// tuneCollector spends memory on speed in small runs, and steers large ones toward heapPerNode until the context ends.
// GOGC or GOMEMLIMIT turns it off. A memory limit in its place made a run five times slower: see journal/simulating-seats.md.
func tuneCollector(ctx context.Context, nodes, runsAtOnce int) {
	switch {
	case os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "":
	case nodes <= fewNodes:
		debug.SetGCPercent(fewNodesGCPercent)
	default:
		go eachSecond(ctx, func() { debug.SetGCPercent(gcPercent(nodes*runsAtOnce, liveHeap())) })
	}
}

func gcPercent(nodes int, live int64) int {
	spare := max(int64(nodes)*heapPerNode, leastHeap) - live
	return int(min(max(100*spare/max(live, 1), leastGCPercent), mostGCPercent))
}

func eachSecond(ctx context.Context, do func()) {
	for seconds := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-seconds:
			do()
		}
	}
}

// heapNote follows the progress of a run.
func heapNote(nodes int) string {
	return fmt.Sprintf("; %.1f kB live a node", float64(liveHeap())/1000/float64(nodes))
}

// profileHeap keeps a file at the profile of the most that was live, until the context ends.
func profileHeap(ctx context.Context, path string) error {
	write := func() error {
		var profile bytes.Buffer
		return errors.Join(pprof.WriteHeapProfile(&profile), os.WriteFile(path, profile.Bytes(), 0o600))
	}
	if path == "" {
		return nil
	}
	if err := write(); err != nil {
		return err
	}
	var most int64
	go eachSecond(ctx, func() {
		if live := liveHeap(); live > most && write() == nil {
			most = live
		}
	})
	return nil
}
