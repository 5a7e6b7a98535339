package daemon

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// recluse is the host of a router that reaches nobody.
type recluse struct {
	booted time.Time
	now    protocol.Instant
	first  *protocol.Result
}

func (*recluse) Send(netip.AddrPort, protocol.NodeID, []byte) {}
func (r *recluse) Wall() (time.Time, bool)                    { return r.booted.Add(r.now), true }
func (r *recluse) Serving(result *protocol.Result)            { r.first = cmp.Or(r.first, result) }

// firstAnswerAlone plays what a node has read from its folder, from a moment on.
func firstAnswerAlone(t *testing.T, d *Daemon, booted time.Time) *protocol.Result {
	t.Helper()
	file, host := d.cfg.Mesh, &recluse{booted: booted}
	node := engine.New(protocol.Config{
		ID: 1, Epoch: file.Epoch, Step: file.Schedule().Step, Revisions: d.node.Revisions(), Verify: file.Verify,
		Record: d.Record(), Saved: d.saver.OnDisk().Saved, Folder: d.folderID(),
	}, host, 0)
	for host.first == nil {
		if host.now = node.NextTick(); host.now > 10*file.Epoch {
			t.Fatal("it never answered")
		}
		node.Tick(host.now)
	}
	return host.first
}

// holdings is all that a node has from its folder, but for the label.
func holdings(t *testing.T, d *Daemon) string {
	t.Helper()
	var revisions []string
	for _, r := range d.node.Revisions() {
		revisions = append(revisions, string(r.Document))
	}
	var contacts []string
	for _, c := range d.node.Saved().Contacts {
		contacts = append(contacts, c.Addr.String())
	}
	slices.Sort(contacts)
	active, _ := d.Revisions()
	text, err := json.Marshal([]any{
		d.token.Load(), d.keys, d.ages.Saved, d.privacy, revisions, active.Number, d.cfg.Join, contacts, d.keptWord, d.historySaver.OnDisk, len(d.store.Faults()),
	})
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// The other tests of these folders say what each holds. Their ids were half epochs.
func TestAFolderOfEachReleaseMeansTheSameUnderAnyStep(t *testing.T) {
	for _, folder := range []string{
		"afe30fa/data", "7d73c8b/data", "81f6c7e/data", "3d43e06/data", "612102d/data", "612102d/after-accept-losses", "b1624841/data", "c128aa3c/data",
	} {
		for _, steps := range []time.Duration{2, 5, 16} {
			t.Run(fmt.Sprint(folder, " in ", int(steps), " steps"), func(t *testing.T) {
				was, file := openCopy(t, folder), meshOf(t, folder)
				file.Engine, file.Step = mesh.Seats, file.Epoch/steps
				is := openCopyUnder(t, file, folder)
				if got, want := holdings(t, is), holdings(t, was); got != want {
					t.Errorf("it holds\n%s\nand not\n%s", got, want)
				}

				schedule, memory := file.Schedule(), was.saver.OnDisk().Memory
				active, _ := was.Revisions()
				booted := schedule.TimeOf(max(memory.Epoch, active.FromEpoch)).Add(time.Minute)
				answer := firstAnswerAlone(t, is, booted)
				earliest, latest := booted, schedule.End(answer.Epoch)
				if memory.Usual != 0 {
					earliest, latest = schedule.TimeOf(memory.Since).Add(-file.Step), schedule.TimeOf(memory.Since).Add(file.Step)
				}
				since := schedule.End(answer.Since)
				if !answer.Partition || answer.UsualCount != max(memory.Usual, memory.Count) || since.Before(earliest) || since.After(latest) {
					t.Errorf("alone it says partition: %v, of %d since %v. Its disk has %+v", answer.Partition, answer.UsualCount, since, memory)
				}
				if answer.Revision.Number != active.Number {
					t.Errorf("it answers under revision %d, not %d", answer.Revision.Number, active.Number)
				}
			})
		}
	}
}
