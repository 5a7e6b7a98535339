package rig

import (
	"time"

	"github.com/prometheus/procfs"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// A machine that keeps a process off the CPU pauses it, though no scenario says so. The node's own word that it
// stood still is not enough, since it may have blocked itself: the kernel must also have kept it waiting for as long as the shortest stall that a node counts.
const starvedPart = 64

// cpuWait is how long a process's threads had waited for a CPU by some moment.
type cpuWait struct{ at, total time.Duration }

func readCPUWait(pid int) (total time.Duration, err error) {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return 0, err
	}
	for _, thread := range threads {
		stat, err := thread.Schedstat()
		if err != nil {
			return 0, err
		}
		total += time.Duration(stat.WaitingNanoseconds)
	}
	return total, nil
}

// noteStarving logs the time since the last call, if the process was starved in it.
func (k *keeper) noteStarving(stalled bool) {
	total, err := readCPUWait(k.process.Pid())
	if err != nil {
		return
	}
	before := k.waited
	if k.waited = (cpuWait{k.now(), total}); stalled && total-before.total >= k.Epoch/starvedPart {
		k.edit(func(*History) { k.log.Starved = append(k.log.Starved, scenario.Span{From: before.at, To: k.waited.at}) })
	}
}
