//go:build linux

package audit

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/testenv"
)

// stateWritesAtOnce of a page each take the 896 KiB that the state may have saved up.
// Only a runaway reaches that here. TestACrashLoopEarnsNoWrites in internal/daemon/durability tests the ration itself.
const stateWritesAtOnce = 448

// watchFlash counts the versions of a node's state file. It can miss some, but never counts too many.
func (m *mesh) watchFlash(node int) {
	info, err := os.Stat(filepath.Join(m.dataDir(node), "state"))
	if err != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stateWrites[node] == nil {
		m.stateWrites[node] = map[time.Time]bool{}
	}
	if seen := m.stateWrites[node]; info.ModTime().Unix() > 0 && !seen[info.ModTime()] {
		if seen[info.ModTime()] = true; len(seen) == stateWritesAtOnce+1 {
			m.t.Errorf("node %d has written its state over %d times", node, stateWritesAtOnce)
		}
	}
}

// forgetFlashWrites starts the count again for a new disk, without the version that the audit wrote.
func (m *mesh) forgetFlashWrites(node int) {
	if err := os.Chtimes(filepath.Join(m.dataDir(node), "state"), time.Time{}, time.Unix(0, 0)); !os.IsNotExist(err) {
		must(m.t, err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.stateWrites, node)
}

// storage cuts the power of a real file system, fills it, damages each file, and keeps a node in a crash loop.
func storage(m *mesh) {
	testenv.NeedProgram(m.t, "mkfs.ext4")
	node := len(m.running)
	shell := func(script string) {
		m.mustRun("", "sh", "-euc", `disk=$0.img dir=$0; `+script, m.dataDir(node))
	}
	const mount = `mount -o loop,commit=600 "$disk" "$dir"`
	shell(`mkdir "$dir"; mkfs.ext4 -q -m 0 "$disk" 4M; ` + mount)
	defer shell(`umount --lazy "$dir"`)
	m.start(node)
	m.at(2.2)
	for range 8 {
		m.put(node, m.drawRecord(node))
		m.kill(node)
		// A copy of the device has only what was synced, as the lost file shows.
		shell(`echo text >"$dir/unsynced"; cp "$disk" "$disk.cut"; umount "$dir"; mv "$disk.cut" "$disk"; ` + mount + `; test ! -s "$dir/unsynced"`)
		m.start(node)
		m.expect(http.StatusOK, "", node, http.MethodGet, recordPath, "", "")
		m.wait(0.2, 0.5)
	}
	shell(`for size in 64k 1k; do ! dd if=/dev/zero of="$dir/filler$size" bs=$size; sync -f "$dir"; done`)
	m.expect(http.StatusInternalServerError, "error", node, http.MethodPut, recordPath, m.token(node), toJSON(m.drawRecord(node)))
	m.expect(http.StatusOK, "disk_write", node, http.MethodGet, "/v1/status", "", "")
	m.wait(3, 3)
	shell(`rm "$dir"/filler*; sync -f "$dir"`)
	m.put(node, m.drawRecord(node))

	damageFiles(m, 2)
	m.wait(3, 3)
	for range 66 {
		m.kill(3)
		m.move(3)
		m.start(3)
		m.wait(0.05, 0.25)
	}
	m.wait(3.5, 3.5)
}

// damageFiles spoils everything but the record. The node must keep that, set the rest aside and make a new token.
func damageFiles(m *mesh, node int) {
	m.planRotation().install([]int{node})
	m.kill(node)
	img := m.imageOf(node)
	img.files["token"] = nil
	for _, name := range []string{"state", "keys"} {
		img.files[name][len(img.files[name])/2] ^= 1
	}
	m.flash(img, node)
	m.start(node)
	for _, name := range []string{"state.damaged", "keys.damaged"} {
		if _, err := os.Stat(filepath.Join(m.dataDir(node), name)); err != nil {
			m.t.Error(err)
		}
	}
	m.expect(http.StatusUnauthorized, "error", node, http.MethodPut, recordPath, "", `{}`)
	m.patch(node, "loss", 0.5)
}

// checkPrivate requires that only the owner can read a file, or a folder and its files.
func (m *mesh) checkPrivate(path string) {
	if found := m.mustRun("", "find", path, "-perm", "/077").stdout; found != "" {
		m.t.Errorf("others can use %s", strings.Fields(found))
	}
}
