//go:build linux

package audit

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidepool.example/tidepool/internal/fleet"
)

// compact is a little of everything: the outlier's death, each kind of disk, and a cut during which
// the questions and the key change.
func compact(m *mesh) {
	m.at(0.2)
	old := m.imageOf(4)
	m.put(4, m.drawRecord(4))
	badWrites(m, 2)
	m.at(2.55)
	m.patch(3, "loss", 0.25)
	m.kill(outlier, 3, 4, 6, 7)
	m.flash(old, 4)
	m.flash(image{}, 6)
	m.flash(m.imageOf(8), 7)
	m.start(outlier, 3, 4, 6, 7)
	m.at(4.55)
	m.cutOff(sequence(8, 12))
	m.revise(0, withoutOutlier(m), 7)
	keys := m.planRotation()
	keys.install(m.live())
	keys.use(m.live())
	keys.retire(m.live())
	m.at(7.6)
	m.expect(http.StatusOK, `"partition"`, 9, http.MethodGet, "/v1/status", "", "")
	m.expect(http.StatusOK, `tidepool_answer_partition{mesh="audit"} 1`, 9, http.MethodGet, "/metrics", "", "")
	m.heal()
	m.at(11.4)
}

// movedRouter takes a router from a mesh of eight to a mesh of four, with its data folder. Nobody in the new mesh was ever missing.
func movedRouter(m *mesh) {
	mover, file := len(m.running), m.writeFile("former-mesh.toml", m.newHead("former")+m.revisions[0].toml())
	held := m.drawRecord(mover)
	leaver := m.spawn(mover, file, held, nil)
	for node := mover + 1; node < mover+8; node++ {
		m.spawn(node, file, m.drawRecord(node), []string{m.net.Address(mover)})
	}
	m.at(4.2)
	x, err := m.call(m.t.Context(), &run{node: mover}, http.MethodGet, statsPath+"?epoch="+fmt.Sprint(m.epochID(3.5)), "", "")
	must(m.t, err)
	if a, err := parseAnswer(x.body); err != nil || a.Scope.Kind != "whole" || !a.figures["/count"].holds(8) {
		m.t.Errorf("in its former mesh the router said %.300s (%v)", x.body, err)
	}
	leaver.Leave()
	must(m.t, leaver.Wait())
	m.disks[mover] = disk{record: held, remembers: m.now()}
	m.startWith(m.contactsAmong(m.live()), mover)
	m.at(11.4)
}

// withoutOutlier asks for other bins and a new field, and no longer allows the outlier's value.
func withoutOutlier(m *mesh) *questions {
	return m.revisions[0].withNumber("uplink_mbps", numberField{0, 100_000, []float64{2, 20, 200}}).withNumber("clients", numberField{0, 500, nil})
}

// badWrites must change nothing, which the load's reads of the record and the answers then show.
func badWrites(m *mesh, node int) {
	token := m.token(node)
	for body, cause := range map[string]string{
		`{"uplink_mbps": 3, "loss": 1.5}`: "loss",
		`{"uplink_mbps": 1e999}`:          "uplink_mbps",
		`{"uplink_mbps": "fast"}`:         "uplink_mbps",
		`{"region": "atlantis"}`:          "region",
		`{"height": 1}`:                   "height",
		`{"loss": NaN}`:                   "error",
	} {
		m.expect(http.StatusBadRequest, cause, node, http.MethodPut, recordPath, token, body)
	}
	m.expect(http.StatusUnauthorized, "error", node, http.MethodPut, recordPath, "", `{}`)
	m.expect(http.StatusUnauthorized, "error", node, http.MethodPut, recordPath, m.token(0), `{}`)
	m.expect(http.StatusRequestEntityTooLarge, "error", node, http.MethodPut, recordPath, token, strings.Repeat(" ", 64<<10)+`{}`)
	m.expect(http.StatusBadRequest, "error", node, http.MethodPost, "/v1/revision", token, "not signed")
	m.expect(http.StatusNotFound, "error", node, http.MethodGet, statsPath+"?epoch=1", "", "")
}

// outlierDeaths kills the one node that dominates the mean at each telling moment around an end.
func outlierDeaths(m *mesh) {
	end := 3.0
	for _, offset := range []float64{-0.25, 0.1, -0.045, -0.01, 0.005, 0.04, 0.07, 0.1, 0.15} {
		m.at(end + offset)
		m.kill(outlier)
		m.at(end + 0.7)
		m.start(outlier)
		end += 2.5
	}
	for _, offset := range []float64{-0.05, 0, 0.05} {
		m.at(end + offset)
		m.patch(outlier, "uplink_mbps", 1e6*m.rng.Float64())
		end++
	}
	m.at(end)
	m.leave(outlier)
	m.at(end + 3.1)
}

// partitions cuts the mesh in each shape, and restarts a side while it is cut off.
func partitions(m *mesh) {
	start := 3.0
	for _, c := range []struct {
		offset float64
		begin  func()
	}{
		{0.3, func() { m.cutOff(sequence(16, 30)) }},
		{0.05, func() { m.cutOff(sequence(1, 8), sequence(20, 29)) }},
		{-0.02, func() { m.mute(sequence(1, 6)) }},
		{0.2, func() { m.deafen(sequence(10, 13)) }},
		{0.3, func() { m.cutOff([]int{outlier}); m.kill(outlier); m.start(outlier) }},
		{0.2, func() {
			m.cutOff(sequence(22, 30))
			m.at(m.now() + 0.9)
			m.kill(sequence(22, 30)...)
			m.start(sequence(22, 30)...)
		}},
	} {
		m.at(start + c.offset)
		c.begin()
		m.at(start + 3.7)
		m.heal()
		start += 7
	}
	m.at(start + 0.1)
}

// changesWhileCut gives each side its own revision, and replaces the key on the majority alone.
func changesWhileCut(m *mesh) {
	majority, minority := sequence(0, 17), sequence(17, 24)
	m.at(3.3)
	m.cutOff(minority)
	m.at(4.1)
	m.revise(20, m.revisions[0].withNumber("noise_dbm", numberField{-93.9, 0, nil}), 6.5)
	m.revise(3, withoutOutlier(m), 7.5)
	keys := m.planRotation()
	keys.install(majority)
	m.at(5.1)
	keys.use(majority)
	m.at(6.1)
	keys.retire(majority)
	m.at(9.2)
	m.patch(2, "clients", 12.0)
	m.kill(5, 18)
	m.start(5, 18)
	m.at(11.3)
	m.letPacketsFlow(m.lastCut()) // the keys still divide the sides
	m.at(14.2)
	m.expect(http.StatusOK, `"partition"`, 20, http.MethodGet, "/v1/status", "", "")
	m.healBy(func() { keys.install(minority); keys.use(minority) })
	keys.retire(minority)
	withOldKey := m.startStranger(30, m.head)
	m.at(18.2)
	m.kill(0, 19)
	m.start(0, 19) // their mesh file still has the retired key and the first questions
	m.revise(19, m.revisions[0].questions, 21.5)
	m.at(24.1)
	withOldKey()
}

// disksAndClocks restarts nodes from bad disks and with bad clocks, next to two other meshes.
func disksAndClocks(m *mesh) {
	key, _ := m.newKey()
	otherKey := m.startStranger(40, regexp.MustCompile(`(?m)^key.*`).ReplaceAllLiteralString(m.head, `key = "`+key+`"`))
	otherName := m.startStranger(41, strings.Replace(m.head, `"audit"`, `"other"`, 1))
	m.at(3.2)
	m.kill(sequence(10, 16)...)
	m.flash(m.imageOf(outlier), sequence(10, 16)...)
	m.start(sequence(10, 16)...)
	m.at(6.2)
	m.kill(2, 3, 4)
	damaged := m.imageOf(2)
	damaged.files["record"], damaged.record = damaged.files["record"][:20], record{}
	m.flash(damaged, 2)
	m.setClock(3, -87600*time.Hour)
	m.setClock(4, 2*time.Second)
	m.start(2, 3, 4)
	m.expect(http.StatusOK, "disk_damaged", 2, http.MethodGet, "/v1/status", "", "")
	m.at(9.2)
	m.put(2, m.drawRecord(2))
	m.setClock(4, -time.Hour)
	m.at(11.2)
	everyone := m.live()
	m.kill(everyone...)
	m.start(everyone...)
	m.at(15.2)
	m.kill(sequence(12, 24)...)
	m.at(20.2)
	m.acceptLosses(6)
	m.at(23.2)
	m.start(sequence(24, 40)...)
	m.at(26.2)
	m.pause(28.7, 0, outlier)
	m.at(32.1)
	otherKey()
	otherName()
}

// heavyLoss may cost answers, but never a bound, and they must come back.
func heavyLoss(m *mesh) {
	start := 2.2
	for _, share := range []float64{0.05, 0.15, 0.3, 0.45, 0.6} {
		m.at(start)
		m.lose(share)
		m.at(start + 1.85)
		m.kill(outlier)
		m.start(outlier)
		start += 4
	}
	m.at(start)
	m.lose(0)
	m.at(start + 4)
}

// grow takes a mesh from one node to three and back.
func grow(m *mesh) {
	m.at(3.2)
	m.start(1)
	m.at(6.2)
	m.start(2)
	m.at(9.2)
	m.cutOff([]int{2})
	m.at(12.7)
	m.heal()
	m.at(16.1)
	m.kill(0)
	m.at(19.2)
	m.leave(1)
	m.at(22.6)
}

// extremes gives every node a zero, then the same value, then nearly the same, and then an empty record.
func extremes(m *mesh) {
	for i, uplink := range []func() any{
		func() any { return 0.0 },
		func() any { return 940.1 },
		func() any { return 938 + 4*m.rng.Float64() },
		func() any { return 1e7 - m.rng.Float64()/1000 },
		func() any { return nil },
	} {
		m.at(2.1 + float64(i))
		for _, node := range m.live() {
			m.put(node, record{}.with("uplink_mbps", uplink()))
		}
	}
	m.at(8.6)
}

// wide revises the questions to over 2,000 numbers, and fills enough of them to need many datagrams.
func wide(m *mesh) {
	edges := make([]float64, 60)
	for i := range edges {
		edges[i] = float64(1 + i*i)
	}
	q, fields := m.revisions[0].withNumber("uplink_mbps", numberField{0, 1e7, edges}), names("f", 250)
	for _, name := range fields {
		q = q.withNumber(name, numberField{0, 1, nil})
	}
	m.at(1.2)
	m.revise(0, q, 4)
	m.at(4.2)
	for _, node := range m.live() {
		r := maps.Clone(m.disks[node].record)
		for _, name := range fields {
			r[name] = m.rng.Float64()
		}
		m.put(node, r)
	}
	m.at(8.04)
	m.kill(outlier)
	m.at(9.2)
	m.stop("interrupt", func(p *fleet.Process) { must(m.t, syscall.Kill(p.Pid(), syscall.SIGINT)) }, true, []int{2})
	m.start(outlier, 2)
	m.at(13.1)
}

// crashes kills ever more nodes at once at each moment of a pass, and then keeps one in a crash loop.
func crashes(m *mesh) {
	for i, offset := range []float64{-0.03, -0.015, 0, 0.015, 0.04, 0.06, 0.08, 0.11, 0.14, 0.2} {
		nodes := slices.Compact(slices.Sorted(slices.Values(append(m.rng.Perm(len(m.running))[:2+i], outlier))))
		m.at(3 + 3*float64(i) + offset)
		m.kill(nodes...)
		m.at(m.now() + 0.6)
		m.start(nodes...)
	}
	for i := range 12 {
		m.at(33 + 0.41*float64(i))
		m.patch(outlier, "uplink_mbps", 1e6*m.rng.Float64())
		m.kill(outlier)
		m.start(outlier)
	}
	m.at(41.1)
}

// random draws faults, their victims and their lengths, and times most of them near an epoch's end.
func random(m *mesh) {
	restart := func(nodes []int, until float64) { m.at(until); m.start(nodes...) }
	faults := []func(nodes []int, until float64){
		func(nodes []int, until float64) { m.kill(nodes...); restart(nodes, until) },
		func(nodes []int, until float64) { m.leave(nodes...); restart(nodes, until) },
		func(nodes []int, until float64) { m.kill(nodes...); m.flash(image{}, nodes...); restart(nodes, until) },
		func(nodes []int, until float64) { m.pause(until, nodes...) },
		func(nodes []int, until float64) { m.cutOff(nodes); m.at(until); m.heal() },
		func(nodes []int, until float64) { m.mute(nodes); m.at(until); m.heal() },
		func(nodes []int, until float64) { m.deafen(nodes); m.at(until); m.heal() },
	}
	for end := 3.0; end < 44; end = math.Ceil(m.now()) + 1.5 + float64(m.rng.IntN(2)) {
		nodes := slices.DeleteFunc(m.rng.Perm(len(m.running)), func(node int) bool { return node == 0 })
		nodes = nodes[:1+m.rng.IntN(1+m.rng.IntN(len(nodes)/2))]
		m.at(end - 0.06 + 0.3*m.rng.Float64()*m.rng.Float64())
		m.put(nodes[0], m.drawRecord(nodes[0]))
		faults[m.rng.IntN(len(faults))](nodes, m.now()+[]float64{0.05, 0.22, 0.3, 0.6, 1.3}[m.rng.IntN(5)])
	}
	m.at(m.now() + 3.5)
}
