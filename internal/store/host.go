package store

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A service manager may give the node a mount of its own at the data folder. Its path then leads to the disk
// that it started on, whatever the machine has there by now, and the next start would not find what it wrote.

var errLeftBehind = errors.New("the data folder's disk was unmounted or replaced since the node started; mount the right one and restart the node")

// hostView is what the machine's first process has mounted of a folder. It is zero where that process is hidden.
type hostView struct {
	// above lists the mounts that lead to the folder.
	above string
	// hasDisk is for a folder that the machine reaches by a link.
	hasDisk bool
}

func hostViewOf(place string, device uint64) (view hostView) {
	disk := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
	for m := range mountsOf("1") {
		view.hasDisk = view.hasDisk || m.device == disk
		if m.leadsTo(place) {
			view.above += fmt.Sprintln(m.device, m.root, m.point)
		}
	}
	return view
}

// mountedTooEarly reports whether systemd gave the node a folder that the machine had ceased to have at that place by the node's start.
// No other mount of the node's own need match the machine's: a container's does not.
func (h *home) mountedTooEarly() bool {
	given, givenErr := os.Stat(os.Getenv("STATE_DIRECTORY"))
	locked, err := h.Stat()
	if givenErr != nil || err != nil || !os.SameFile(given, locked) || h.host == (hostView{}) {
		return false
	}
	own, machines := sourceOf("self", h.place), sourceOf("1", h.place)
	if own.device == machines.device && own.root == machines.root {
		return false
	}
	for m := range mountsOf("1") { // where the machine has no mount, it may have a link to the folder
		shownAt := filepath.Join(m.point, strings.TrimPrefix(own.root, m.root))
		if machines.point != h.place && m.device == own.device && isWithin(own.root, m.root) && shownAt != h.place {
			return false
		}
	}
	return true
}

// missingDisk is a place at or above the folder that lacks a disk which the machine is set up to mount there, or is empty.
// The folder is then the bare one beneath, which knows nothing of the router's own.
func (h *home) missingDisk() string {
	process := "1"
	if h.host == (hostView{}) {
		process = "self"
	}
	for _, named := range declaredMounts() {
		if point, err := filepath.EvalSymlinks(named); err == nil && isWithin(h.place, point) && !isWithin(sourceOf(process, h.place).point, point) {
			return point
		}
	}
	return ""
}

// declaredMounts lists the places at which the machine is set up to have disks. A file that is not there names none.
func declaredMounts() (points []string) {
	table, _ := os.ReadFile("/etc/fstab")
	for line := range strings.Lines(string(table)) {
		if columns := strings.Fields(line); len(columns) >= 2 && columns[0][0] != '#' {
			points = append(points, unescaped(columns[1]))
		}
	}
	enabled, _ := filepath.Glob("/etc/systemd/system/*/*.mount")
	for _, path := range enabled {
		unit, _ := os.ReadFile(path)
		for line := range strings.Lines(string(unit)) {
			if key, point, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "Where" {
				points = append(points, strings.TrimSpace(point))
			}
		}
	}
	return points
}

// sourceOf is the mount in which a process finds a path, with the root of that very path.
func sourceOf(process, path string) (found mountEntry) {
	mounts := slices.DeleteFunc(slices.Collect(mountsOf(process)), func(m mountEntry) bool { return !m.leadsTo(path) })
	isOnFound := func(m mountEntry) bool {
		if found.id == "" {
			return !slices.ContainsFunc(mounts, func(below mountEntry) bool { return below.id == m.parent && below != m })
		}
		return m.parent == found.id && m != found
	}
	slices.SortStableFunc(mounts, func(a, b mountEntry) int { return len(a.point) - len(b.point) }) // of two on one mount, the outer covers the other
	for i := slices.IndexFunc(mounts, isOnFound); i >= 0; i = slices.IndexFunc(mounts, isOnFound) {
		found = mounts[i]
	}
	found.root = filepath.Join(found.root, strings.TrimPrefix(path, found.point))
	return found
}

// mountEntry says that the folder root of a device shows at point.
type mountEntry struct{ id, parent, device, root, point string }

func (m mountEntry) leadsTo(path string) bool { return isWithin(path, m.point) }

func isWithin(path, folder string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
}

// unescaped reads a path in a table of mounts.
func unescaped(column string) string {
	path, _ := strconv.Unquote(`"` + strings.ReplaceAll(column, `"`, `\"`) + `"`)
	return path
}

func mountsOf(process string) iter.Seq[mountEntry] {
	return func(yield func(mountEntry) bool) {
		table, _ := os.ReadFile("/proc/" + process + "/mountinfo") // only Linux has it, and only there is it needed
		for line := range strings.Lines(string(table)) {
			columns := strings.SplitN(line, " ", 6)
			if len(columns) < 6 {
				continue
			}
			if !yield(mountEntry{columns[0], columns[1], columns[2], unescaped(columns[3]), unescaped(columns[4])}) {
				return
			}
		}
	}
}
