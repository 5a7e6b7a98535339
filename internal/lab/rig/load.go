package rig

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"tidepool.example/tidepool/internal/sleep"
)

// loadSamples is how often a run samples each machine, which bounds their part of a history.
const loadSamples = 800

// loadStep is the length of one sample. The first begins at Start.
func (s Setup) loadStep() time.Duration { return max(s.End().Sub(s.Start)/loadSamples, s.Epoch/48) }

// load is what a machine's kernel counted in each step: for the cores that the rig may use, and for all UDP sockets.
type load struct {
	// Busy is in percent, or missed.
	Busy    []int `json:"busy"`
	Sent    []int `json:"sent"`
	Dropped []int `json:"dropped"`
}

// missed marks a step in which the machine was off or paused.
const missed = -1

// counters only grow.
type counters struct{ busy, idle, sent, dropped float64 }

func readCounters() (c counters, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return c, err
	}
	self, err := fs.Self()
	if err != nil {
		return c, err
	}
	stat, errStat := fs.Stat()
	status, errStatus := self.NewStatus()
	snmp, errSnmp := self.Snmp()
	if err := errors.Join(errStat, errStatus, errSnmp); err != nil {
		return c, err
	}
	for _, core := range status.CpusAllowedList {
		t := stat.CPU[int64(core)]
		c.busy += t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
		c.idle += t.Idle + t.Iowait
	}
	if udp := snmp.Udp; udp.OutDatagrams != nil && udp.RcvbufErrors != nil {
		c.sent, c.dropped = *udp.OutDatagrams, *udp.RcvbufErrors
	}
	return c, nil
}

// note gives a step what was counted over the last so many.
func (l *load) note(step int, before, now counters, steps float64) {
	for len(l.Busy) <= step {
		l.Busy, l.Sent, l.Dropped = append(l.Busy, missed), append(l.Sent, 0), append(l.Dropped, 0)
	}
	if busy, idle := now.busy-before.busy, now.idle-before.idle; busy+idle > 0 {
		l.Busy[step] = int(math.Round(100 * busy / (busy + idle)))
	}
	l.Sent[step], l.Dropped[step] = int(math.Round((now.sent-before.sent)/max(steps, 1))), int(now.dropped-before.dropped)
}

// keepLoad samples the machine until ctx ends.
func (m *machine) keepLoad(ctx context.Context) error {
	step, at := m.loadStep(), time.Now()
	before, err := readCounters()
	for err == nil {
		if sleep.For(ctx, step-(time.Since(m.Start)%step+step)%step); ctx.Err() != nil {
			return ctx.Err()
		}
		var now counters
		now, err = readCounters()
		read := time.Now() // a full machine can keep the history's lock for a minute
		if err == nil && read.Sub(m.Start) >= step {
			m.edit(func(h *History) {
				h.Load.note(int(read.Sub(m.Start)/step)-1, before, now, float64(read.Sub(at))/float64(step))
			})
		}
		before, at = now, read
	}
	return fmt.Errorf("reading the machine's load: %w", err)
}

// LoadSample sums up one step over the machines that ran in it.
type LoadSample struct {
	// At is the step's end, in epoch lengths.
	At float64
	// Busy is in percent of a machine's cores, and Sent in packets a second.
	Busy, Sent Spread
	// Overflowing counts the machines on which a socket dropped packets.
	Overflowing int
}

// Spread is a figure of the median machine and of the highest.
type Spread struct{ Median, Most float64 }

func spreadOf(values []float64) Spread {
	slices.Sort(values)
	return Spread{values[len(values)/2], values[len(values)-1]}
}

func (p *play) loadOf(histories []*History) (samples []LoadSample) {
	step := p.loadStep()
	for i := range int(p.End().Sub(p.Start) / step) {
		var busy, sent []float64
		sample := LoadSample{At: p.lengths(p.Start.Sub(p.origin) + time.Duration(i+1)*step)}
		for _, h := range histories {
			if l := h.Load; i < min(len(l.Busy), len(l.Sent), len(l.Dropped)) && l.Busy[i] != missed {
				busy, sent = append(busy, float64(l.Busy[i])), append(sent, float64(l.Sent[i])/step.Seconds())
				sample.Overflowing += min(l.Dropped[i], 1)
			}
		}
		if len(busy) > 0 {
			sample.Busy, sample.Sent = spreadOf(busy), spreadOf(sent)
			samples = append(samples, sample)
		}
	}
	return samples
}
