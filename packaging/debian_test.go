package packaging

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// What these settings do shows only under a running systemd.
func TestUnitsAvoidSettingsThatFailWithTheDisk(t *testing.T) {
	for _, unit := range []string{"tidepool.service", "tidepool-feed.service"} {
		text := run(t, "cat", script(t, "debian/"+unit))
		for setting, harm := range map[string]string{
			`DynamicUser=|StateDirectory=|\w+Paths=.*/var/lib/tidepool`: "keeps the service on a disk that has been unmounted",
			`PrivateDevices=`: "prevents a start on a full or read-only disk",
		} {
			if found := regexp.MustCompile(`(?m)^(` + setting + `)`).FindString(text); found != "" {
				t.Errorf("%s: %s %s", unit, found, harm)
			}
		}
	}
}

func TestADebianUpgradeKeepsADynamicUsersFolder(t *testing.T) {
	testenv.NeedRoot(t)
	testenv.NeedProgram(t, "useradd")
	for name, c := range map[string]struct {
		setup string
		stays bool
	}{
		"plain":       {"true", false},
		"interrupted": {"rm var/lib/tidepool", false},
		"in fstab":    {"echo LABEL=data /var/lib/private/tidepool ext4 nofail >etc/fstab", true},
		"linked":      {"mv var/lib/private/tidepool disk; ln -s ../../../disk var/lib/private/tidepool", true},
	} {
		t.Run(name, func(t *testing.T) {
			root, bin := t.TempDir(), t.TempDir()
			writeScript(t, filepath.Join(bin, "deb-systemd-helper"), "")
			run(t, "install", "-Dt", root+"/usr/share/tidepool", "debian/private-folder.conf")
			run(t, "sh", "-ec", `cd "$0"; mkdir -p etc var/lib/private/tidepool; touch etc/passwd etc/group
				ln -s private/tidepool var/lib/tidepool; echo north >var/lib/tidepool/record; `+c.setup, root)
			for range 2 {
				run(t, "env", "DPKG_ROOT="+root, "PATH="+bin+":"+os.Getenv("PATH"), "sh", script(t, "debian/postinst"), "configure")
				run(t, "grep", "-q", "north", root+"/var/lib/tidepool/record")
				run(t, "grep", "-q", "^tidepool:", root+"/etc/passwd")
				for _, path := range []string{"/var/lib/private/tidepool", "/etc/systemd/system/tidepool.service.d/private-folder.conf"} {
					if _, err := os.Stat(root + path); (err == nil) != c.stays {
						t.Errorf("%s: %v; want it to exist: %v", path, err, c.stays)
					}
				}
			}
		})
	}
}
