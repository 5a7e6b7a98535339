package store

import (
	"cmp"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A router that boots without its data disk starts on the bare folder beneath, which knows nothing of the member's privacy settings.
// Only something outside that disk can tell it from a new router's folder: the machine's own tables, or a note that the node has left.

// missingDisk is a place at or above the folder that lacks a disk which belongs there, or is empty.
func (h *home) missingDisk() string {
	for _, named := range slices.Concat(declaredMounts(), notedMounts()) {
		if point, err := filepath.EvalSymlinks(named); err == nil && isWithin(h.place, point) && !isWithin(h.mountPointOf(h.place), point) {
			return point
		}
	}
	return ""
}

func (h *home) mountPointOf(path string) string {
	if h.host == (hostView{}) {
		return sourceOf(ownMounts, path).point
	}
	return sourceOf(machineMounts, path).point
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

// notesFolder has an empty file for each place at which a disk has held privacy settings.
func notesFolder() string {
	return filepath.Join(cmp.Or(os.Getenv("XDG_STATE_HOME"), os.Getenv("HOME")+"/.local/state"), "tidepool", "disks")
}

func notedMounts() (points []string) {
	notes, _ := os.ReadDir(notesFolder()) // most machines have none
	for _, note := range notes {
		if point, err := url.PathUnescape(note.Name()); err == nil {
			points = append(points, point)
		}
	}
	return points
}

// noteDisk leaves a note if the folder has a disk of its own. A machine that has no room for one must still take the settings.
func (s *Store) noteDisk() {
	h, notes := s.home.Load(), notesFolder()
	if h == nil {
		return
	}
	point := h.mountPointOf(h.place)
	if isWithin(notes, point) || slices.Contains(notedMounts(), point) || os.MkdirAll(notes, 0o700) != nil {
		return
	}
	path := filepath.Join(notes, url.PathEscape(point))
	if os.WriteFile(path, nil, 0o600) != nil {
		return
	}
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		_ = syncPath(path) // a folder that the node may not read holds nothing new
	}
}
