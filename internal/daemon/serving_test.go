package daemon

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

// idle opens a daemon of the reference mesh that is not run, and gives a result for it to serve.
func idle(t testing.TB, step time.Duration) (*Daemon, protocol.Result) {
	t.Helper()
	file, err := mesh.Parse(mesh.Reference(16, time.Minute, mesh.Key{1}))
	if err != nil {
		t.Fatal(err)
	}
	file.Engine, file.Step = mesh.Seats, step
	d, err := Open(Config{Mesh: file, Dir: t.TempDir(), Listen: "127.0.0.1:0", Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.close)
	questions := file.Revision.Questions
	layout := tally.LayoutOf(questions)
	sum := layout.NewVector()
	for i := range 64 {
		record, err := questions.ParseRecord(fmt.Appendf(nil, `{"uplink_mbps": %d, "loss": 0.01, "region": "r%d"}`, 1+i, i%16), time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		sum.AddEntry(layout.Entry(record, time.Time{}))
	}
	first := file.Schedule().EndedBy(time.Now().Truncate(time.Hour))
	return d, protocol.Result{Epoch: first, Revision: file.Revision, UsualCount: 64, Totals: tally.Totals{Candidate: sum.Candidate(1)}}
}

// takes reports whether the history takes a result, and whether the keeper is nudged for it.
func (d *Daemon) takes(r *protocol.Result) (noted, nudged bool) {
	before := d.landmarks.noted
	host{d}.Serving(r)
	select {
	case <-d.keeping.asked:
		nudged = true
	default:
	}
	return d.landmarks.noted != before, nudged
}

func TestTheHistoryAndTheDiskGetAResultEveryHalfEpochWhateverTheStep(t *testing.T) {
	for steps, want := range map[time.Duration]int{2: 24, 3: 36, 5: 30, 16: 24, 64: 24} {
		d, r := idle(t, time.Minute/steps)
		taken, last := 0, r.Epoch
		for range 12 * steps {
			noted, nudged := d.takes(&r)
			if noted != nudged || time.Duration(r.Epoch-last)*2 > steps {
				t.Fatalf("%d steps: %d ids after the last, noted is %t and nudged %t", steps, r.Epoch-last, noted, nudged)
			}
			if noted {
				taken, last = taken+1, r.Epoch
			}
			r.Epoch++
		}
		if taken != want {
			t.Errorf("%d steps: %d results were taken in 12 epochs", steps, taken)
		}
	}
}

func TestANewLabelIsNotedAtOnce(t *testing.T) {
	d, r := idle(t, time.Minute/16)
	d.takes(&r)
	r.Epoch, r.Partition, r.UsualCount, r.Since = r.Epoch+1, true, 200, r.Epoch+1
	if _, nudged := d.takes(&r); !nudged || !d.history.CurrentCut().Minority {
		t.Errorf("nudged is %t, and the cut is %+v", nudged, d.history.CurrentCut())
	}
}

func TestAResultWithoutACountLeavesItsPlaceInTheHistoryToTheNext(t *testing.T) {
	d, r := idle(t, time.Minute/16)
	refused := r
	refused.Totals = tally.Totals{}
	d.takes(&refused)
	r.Epoch++
	if noted, nudged := d.takes(&r); !noted || nudged {
		t.Errorf("noted is %t and nudged %t", noted, nudged)
	}
}

func TestAResultThatNobodyAsksForAllocatesNothing(t *testing.T) {
	d, r := idle(t, time.Minute/64)
	d.takes(&r)
	if allocations := testing.AllocsPerRun(30, func() { r.Epoch++; host{d}.Serving(&r) }); allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

// BenchmarkServing times all the results of one epoch's length.
func BenchmarkServing(b *testing.B) {
	for _, steps := range []time.Duration{2, 16, 64} {
		b.Run(fmt.Sprintf("steps=%d", steps), func(b *testing.B) {
			d, r := idle(b, time.Minute/steps)
			b.ReportAllocs()
			for b.Loop() {
				for range steps {
					r.Epoch++
					host{d}.Serving(&r)
				}
			}
		})
	}
}
