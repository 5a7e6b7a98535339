package store

import (
	"errors"
	"fmt"
	"iter"
	"os"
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
			view.above += fmt.Sprint(m)
		}
	}
	return view
}

// mountEntry says that the folder root of a device shows at point.
type mountEntry struct{ device, root, point string }

func (m mountEntry) leadsTo(path string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(m.point, "/")+"/")
}

func mountsOf(process string) iter.Seq[mountEntry] {
	return func(yield func(mountEntry) bool) {
		table, _ := os.ReadFile("/proc/" + process + "/mountinfo") // only Linux has it, and only there is it needed
		for line := range strings.Lines(string(table)) {
			columns := strings.SplitN(line, " ", 6)
			if len(columns) < 6 {
				continue
			}
			point, _ := strconv.Unquote(`"` + strings.ReplaceAll(columns[4], `"`, `\"`) + `"`)
			if !yield(mountEntry{columns[2], columns[3], point}) {
				return
			}
		}
	}
}
