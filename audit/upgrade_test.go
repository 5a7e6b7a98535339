//go:build linux

package audit

import (
	"net/http"
	"os"
	"path/filepath"
)

// upgradeTo takes a mesh that an older program has run, revised and rekeyed to another program, a few
// routers at a time and on the same data folders. Some are upgraded inside a cut.
func upgradeTo(program string) func(*mesh) {
	return func(m *mesh) {
		m.lose(0.019)
		m.at(1.2)
		for _, node := range m.live() {
			m.put(node, m.drawRecord(node))
		}
		m.revise(0, withoutOutlier(m), 4)
		keys := m.planRotation()
		keys.install(m.live())
		keys.use(m.live())
		keys.retire(m.live())
		order := m.rng.Perm(len(m.running))
		m.program = program
		m.at(4)
		for _, nodes := range [][]int{order[:1], order[1:3], order[3:5], order[5:8]} {
			m.upgrade(nodes)
			m.wait(2.6, 3.1)
		}
		m.cutOff(m.minority(6, 6))
		m.wait(2.6, 3.1)
		m.upgrade(order[8:12])
		m.wait(2.6, 3.1)
		m.heal()
		m.wait(3.3, 3.8)
		for _, node := range order[12:] {
			m.upgrade([]int{node})
			m.wait(0.3, 0.8)
		}
		m.wait(3, 3)
		everyone := m.live()
		m.kill(everyone...)
		m.start(everyone...)
		m.wait(3.5, 3.5)
	}
}

// upgrade restarts nodes with the mesh's present program. Each must keep its token and set no file aside.
func (m *mesh) upgrade(nodes []int) {
	for _, node := range nodes {
		token := m.token(node)
		[]func(...int){m.leave, m.leave, m.kill}[m.rng.IntN(3)](node)
		m.start(node)
		m.expect(http.StatusOK, "", node, http.MethodGet, recordPath, "", "")
		files, err := os.ReadDir(m.dataDir(node))
		must(m.t, err)
		for _, file := range files {
			if filepath.Ext(file.Name()) == ".damaged" {
				m.t.Errorf("node %d set aside %s", node, file.Name())
			}
		}
		if m.token(node) != token {
			m.t.Errorf("node %d has another token", node)
		}
	}
}
