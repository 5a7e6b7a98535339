package label_test

import (
	"encoding/json"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/label"
)

// These are as releases wrote them, at an epoch of 48 s, up to the id 74999996.
const (
	wholeDisk = `{"Memory":{"epoch":74999993,"count":10,"before":10,"most":{"routers":10,"epoch":74999992},"weight":3402,"founding":5,"settled":74999990},
		"Origin":{"tag":77,"born":74999990,"among":10,"founding":5,"checked":true}}`
	shortDisk = `{"Memory":{"epoch":74999996,"count":9,"before":9,"most":{"routers":10,"epoch":74999992},
		"books":{"sizes":[{"routers":10,"epoch":74999992,"from":74999992,"to":74999992,"lost":true},{"routers":9,"epoch":74999995,"from":74999995,"to":74999995}]},
		"weight":3378,"founding":5,"settled":74999990,"went":74999993,"usual":10,"since":74999993},
		"Origin":{"tag":77,"born":74999990,"among":9,"founding":5,"checked":true}}`
	majorityDisk = `{"Memory":{"epoch":74999996,"count":14,"before":14,"most":{"routers":20,"epoch":74999992},
		"weight":4354,"founding":5,"settled":74999990,"went":74999993,"usual":20,"since":74999993,"falls":[{"routers":20,"epoch":74999994}],"base":74999991},
		"Origin":{"tag":77,"born":74999990,"among":14,"founding":5,"checked":true}}`
	minorityDiskWithoutOrigin = `{"Memory":{"epoch":74999996,"count":3,"before":10,"most":{"routers":10,"epoch":74999992},"weight":3294,"usual":10,"since":74999993,
		"falls":[{"routers":10,"epoch":74999994},{"routers":0,"epoch":0}],"minority_of":10}}`
	sinceOnDisks = 74999993 * epoch / 2
)

func booted(t *testing.T, disk string, routers int) *mesh {
	m := newMesh(t, routers, uint64(routers))
	for _, r := range m.routers {
		r.disk = []byte(disk)
	}
	m.start(0, routers)
	m.run(epoch)
	return m
}

func TestDisksOfEarlierReleasesKeepTheirLabels(t *testing.T) {
	for name, c := range map[string]struct {
		disk    string
		routers int
		usual   uint32
		lasts   int
	}{
		"shortfall": {shortDisk, 9, 10, hour - 6*epoch},
		"majority":  {majorityDisk, 14, 20, 24*hour - 5*epoch},
	} {
		t.Run(name, func(t *testing.T) {
			m := booted(t, c.disk, c.routers)
			if m.expect(0, c.usual, c.lasts); m.last[0].Since != sinceOnDisks {
				t.Errorf("since is %d, want %d", m.last[0].Since, sinceOnDisks)
			}
			m.run(2 * epoch)
			m.expect(0, whole, epoch)
		})
	}
}

func TestAWholeDiskOfAnEarlierReleaseKnowsItsSize(t *testing.T) {
	booted(t, wholeDisk, 10).expect(0, whole, epoch)
	booted(t, wholeDisk, 9).expect(0, 10, epoch)
}

func TestAMinorityOfAnEarlierReleaseWaitsForItsOwn(t *testing.T) {
	m := booted(t, minorityDiskWithoutOrigin, 3)
	m.add(7, 0)
	m.expect(0, 10, 3*epoch)
	m.routers = append(m.routers, booted(t, minorityDiskWithoutOrigin, 2).routers...)
	m.join(10, 12, 0)
	m.run(epoch + 1)
	m.expect(0, whole, epoch)
}

func TestADiskKeepsItsLabelAtAnotherStep(t *testing.T) {
	m := settled(t, 10)
	m.crash(0, 1)
	m.run(2)
	m.crash(1, 2)
	var disk label.Saved
	m.must(json.Unmarshal(m.routers[1].disk, &disk))

	r := label.New(label.Schedule{Epoch: schedule.Epoch, Step: 2 * time.Second}, disk, 1, 1)
	c := label.Census{Epoch: 3 * (m.id() + 2*epoch), Sure: 9}
	got, err := r.Hear(0, c, r.Decide(new(label.News), c), label.Counted)
	if want := (label.Label{Partition: true, UsualCount: 10, Since: 3 * m.last[0].Since}); err != nil || got != want {
		t.Errorf("got %+v and %v, want %+v", got, err, want)
	}
}
