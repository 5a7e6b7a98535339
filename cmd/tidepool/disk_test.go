package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestRestartNeedsNeitherJoinNorRecord(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(3)
	routers[2].change("record", "set", "uplink_mbps=60")
	again := routers[2].crash()
	again.Record = `{"uplink_mbps": 1}` // not the first record, so ignored
	again.Listen = m.address()          // nobody knows this address, so it must use its saved contacts
	routers[0].Kill()                   // its --join
	m.start(again).awaitAnswer(2, 40)

	_, stderr, _ := m.run("node", "--data", again.Dir, "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0")
	contains(t, stderr, "in use by another node")
}

func TestDamagedDiskStillStarts(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(3)
	routers[2].crash()
	for _, name := range []string{"record", "record.spare", "state", "token"} {
		must(t, os.Truncate(filepath.Join(routers[2].Node.Dir, name), 40))
	}
	r := m.start(routers[2].Node)
	r.awaitAnswer(3, 15) // counted, with its record missing
	contains(t, r.query("status"), "disk_damaged", "record.damaged")
	contains(t, r.Log(), "record.damaged")
	r.change("record", "set", "uplink_mbps=90")
	r.awaitAnswer(3, 40)
	contains(t, r.query("status"), "Problems none")
}

// copyDisk copies a running router's folder, in which a draft may be renamed at any moment.
func (r *router) copyDisk(to string) {
	t := r.m.t
	t.Helper()
	entries, err := os.ReadDir(r.Node.Dir)
	must(t, errors.Join(err, os.Mkdir(to, 0o700)))
	for _, entry := range entries {
		if content, err := os.ReadFile(filepath.Join(r.Node.Dir, entry.Name())); !errors.Is(err, os.ErrNotExist) {
			must(t, errors.Join(err, os.WriteFile(filepath.Join(to, entry.Name()), content, 0o600)))
		}
	}
}

func TestClonedDisksAreCountedOnceEach(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(2)
	for range 3 {
		clone := m.plan(999)
		routers[1].copyDisk(clone.Dir)
		m.start(clone)
	}
	routers[0].awaitAnswer(5, 18)
}
