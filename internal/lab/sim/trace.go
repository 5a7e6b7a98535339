package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
)

// Trace asks for a line for each packet, fault and answer. A traced run uses one core.
type Trace struct {
	Out io.Writer
	// Nodes lists the nodes to follow; nil follows all. Faults are shown for every node.
	Nodes []int
	// From and To limit the trace, in epoch lengths.
	From, To float64
	// NoPackets leaves out the lines for packets, which are most of the output and of the time.
	NoPackets bool
}

func (w *world) traceLine(now time.Duration, format string, args ...any) {
	if at := w.lengths(now); w.trace != nil && at >= w.trace.From && at <= w.trace.To {
		fmt.Fprintf(w.trace.Out, "%9.5f  %s\n", at, fmt.Sprintf(format, args...))
	}
}

func (h *Host) traced() bool {
	t := h.shard.trace
	return t != nil && (t.Nodes == nil || slices.Contains(t.Nodes, int(h.index)))
}

func (h *Host) tracesPackets() bool { return h.traced() && !h.shard.trace.NoPackets }

func (h *Host) tracef(format string, args ...any) {
	if h.traced() {
		h.shard.traceLine(h.shard.now, "node %d %s", h.index, fmt.Sprintf(format, args...))
	}
}

func (w *world) traceStep(step scenario.Step) {
	if w.trace != nil {
		w.traceLine(step.At, "* %s", w.plan.Describe(step))
	}
}
