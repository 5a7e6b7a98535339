//go:build linux

package audit

import (
	"net/http"
	"os"
	"path/filepath"
)

// upgrade takes a mesh that the older program has run, revised and rekeyed to the audited one, on the same
// data folders. Each wave upgrades the routers up to a share of them. Old and new must count each other.
func upgrade(waves ...float64) func(*mesh) {
	return func(m *mesh) {
		m.at(1.2)
		for _, node := range m.minority(12, 12) {
			m.put(node, m.drawRecord(node))
		}
		m.revise(0, withoutOutlier(m), 4)
		keys := m.planRotation()
		keys.install(m.live())
		keys.use(m.live())
		keys.retire(m.live())
		order, done := m.rng.Perm(len(m.running)), 0
		m.at(max(5.2, m.now()+1))
		m.program = *given
		for _, share := range append(waves, 1) {
			next := int(share * float64(len(order)))
			m.upgrade(order[done:next])
			done = next
			m.wait(3.6, 3.9)
		}
		everyone := m.live()
		m.kill(everyone...)
		m.start(everyone...)
		m.wait(3.6, 3.6)
	}
}

// upgrade restarts a wave with the audited program. Each router must keep its token and set no file aside.
func (m *mesh) upgrade(wave []int) {
	tokens := map[int]string{}
	for _, node := range wave {
		tokens[node] = m.token(node)
	}
	m.kill(wave[:len(wave)/3]...)
	m.leave(wave[len(wave)/3:]...)
	m.start(wave...)
	for _, node := range wave {
		m.expect(http.StatusOK, "", node, http.MethodGet, recordPath, "", "")
		files, err := os.ReadDir(m.dataDir(node))
		must(m.t, err)
		for _, file := range files {
			if filepath.Ext(file.Name()) == ".damaged" {
				m.t.Errorf("node %d set aside %s", node, file.Name())
			}
		}
		if m.token(node) != tokens[node] {
			m.t.Errorf("node %d has another token", node)
		}
	}
}
