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
	// heapPerNode leaves a tenth of the 25 kB at which 4 million nodes fill 100 GB for what the collector does not count.
	heapPerNode = 22_500
	// leastHeap is too little to be worth saving.
	leastHeap = 8 << 30
	// fewNodes can be given nine times what they hold, and then hardly collect.
	fewNodes, fewNodesGCPercent = 10_000, 800
	// A heap that outgrows its limit may still grow by this part between collections. With less, the run does little but collect.
	leastGrowthPart = 4
)

func liveHeap() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}

// tuneCollector spends memory on speed in small runs, and holds large ones to heapPerNode until the context ends.
// GOGC or GOMEMLIMIT turns it off.
func tuneCollector(ctx context.Context, nodes, runsAtOnce int) {
	switch {
	case os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "":
	case nodes <= fewNodes:
		debug.SetGCPercent(fewNodesGCPercent)
	default:
		go eachSecond(ctx, func() { debug.SetMemoryLimit(heapLimit(nodes*runsAtOnce, liveHeap())) })
	}
}

func heapLimit(nodes int, live int64) int64 {
	return max(int64(nodes)*heapPerNode, leastHeap, live+live/leastGrowthPart)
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
