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

// The tables of mounts: the machine's first process's, and the node's own. Only Linux has them, and only there are they needed.
const machineMounts, ownMounts = "/proc/1/mountinfo", "/proc/self/mountinfo"

func hostViewOf(table, place string, device uint64) (view hostView) {
	disk := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
	for m := range mountsOf(table) {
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
	first, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	given, givenErr := os.Stat(first)
	locked, err := h.Stat()
	if givenErr != nil || err != nil || !os.SameFile(given, locked) || h.host == (hostView{}) {
		return false
	}
	// The unit hands over the machine's table from before the node's mount was made.
	before := hostViewOf(filepath.Join(os.Getenv("CREDENTIALS_DIRECTORY"), "mounts"), h.place, h.device)
	if before != (hostView{}) && before != h.host {
		return true
	}
	own, machines := sourceOf(ownMounts, h.place), sourceOf(machineMounts, h.place)
	if own.device == machines.device && own.root == machines.root {
		return false
	}
	for m := range mountsOf(machineMounts) { // where the machine has no mount, it may have a link to the folder
		shownAt := filepath.Join(m.point, strings.TrimPrefix(own.root, m.root))
		if machines.point != h.place && m.device == own.device && isWithin(own.root, m.root) && shownAt != h.place {
			return false
		}
	}
	return true
}

// sourceOf is the mount in which a process finds a path, with the root of that very path.
func sourceOf(table, path string) (found mountEntry) {
	mounts := slices.DeleteFunc(slices.Collect(mountsOf(table)), func(m mountEntry) bool { return !m.leadsTo(path) })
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

func mountsOf(table string) iter.Seq[mountEntry] {
	return func(yield func(mountEntry) bool) {
		text, _ := os.ReadFile(table) // one that is not there lists none
		for line := range strings.Lines(string(text)) {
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
