package packaging

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// avoids only reads a unit: what its settings do shows under a running systemd alone.
func avoids(t *testing.T, unit, settings string) error {
	text := run(t, "cat", script(t, "debian/"+unit))
	if found := regexp.MustCompile(`(?m)^(` + settings + `).*`).FindString(text); found != "" {
		return fmt.Errorf("%s has %s", unit, found)
	}
	return nil
}

func TestUnitsNeedNoWritableDiskToStart(t *testing.T) {
	for _, unit := range []string{"tidepool.service", "tidepool-feed.service"} {
		check(t, avoids(t, unit, `PrivateDevices=`))
	}
}

func TestTheNodesUnitHasNoMountThatOutlivesItsDisk(t *testing.T) {
	check(t, avoids(t, "tidepool.service", `DynamicUser=|StateDirectory=|\w+Paths=.*/var/lib/tidepool`))
}

func TestANodeWithADynamicUserCanSeeTheMachinesMounts(t *testing.T) {
	run(t, "grep", "-qx", "ProtectProc=default", script(t, "debian/dynamic-user.conf"))
	run(t, "grep", "-qx", "LoadCredential=mounts:/proc/1/mountinfo", script(t, "debian/dynamic-user.conf"))
}

// The watcher itself is tested in internal/daemon/durability.
func TestANodeWithADynamicUserStartsTheWatcherThatThePackageInstalls(t *testing.T) {
	const watcher = "/usr/share/tidepool/follow-disk"
	run(t, "grep", "-qF", "src: debian/follow-disk, dst: "+watcher+" ", script(t, "debian/nfpm.yaml"))
	// Only root, among the machine's mounts, sees the new disk.
	run(t, "grep", "-qE", `^ExecStartPost=-\+.*nsenter --mount=/proc/1/ns/mnt sh `+watcher+` /var/lib/private/tidepool \$MAINPID &`,
		script(t, "debian/dynamic-user.conf"))
}

func TestOnlyAnEarlierInstallKeepsItsDynamicUser(t *testing.T) {
	testenv.NeedRoot(t)
	testenv.NeedProgram(t, "useradd")
	const private, link = "mkdir -p var/lib/private/tidepool; echo north >var/lib/private/tidepool/record;", "ln -s private/tidepool var/lib/tidepool"
	for name, c := range map[string]struct {
		setup   string
		dynamic bool
	}{
		"new":                   {"true", false},
		"with a static user":    {"mkdir var/lib/tidepool; echo north >var/lib/tidepool/record", false},
		"with a dynamic user":   {private + link, true},
		"whose link is missing": {private, true},
		"whose disk is absent":  {link, true},
	} {
		t.Run(name, func(t *testing.T) {
			root, bin := t.TempDir(), t.TempDir()
			writeScript(t, filepath.Join(bin, "deb-systemd-helper"), "")
			run(t, "sh", "-ec", `cd "$0"; mkdir -p etc var/lib; touch etc/passwd etc/group; `+c.setup, root)
			data := run(t, "find", root+"/var")
			if name == "new" {
				data += root + "/var/lib/tidepool\n"
			}
			for _, step := range [][2]string{{"preinst", "install"}, {"postinst", "configure"}, {"preinst", "upgrade"}, {"postinst", "configure"}} {
				run(t, "env", "DPKG_ROOT="+root, "PATH="+bin+":"+os.Getenv("PATH"), "sh", script(t, "debian/"+step[0]), step[1])
			}
			for _, unit := range []string{"tidepool", "tidepool-feed"} {
				if _, err := os.Lstat(root + "/etc/systemd/system/" + unit + ".service.d/dynamic-user.conf"); (err == nil) != c.dynamic {
					t.Errorf("%s: %v; want a dynamic user: %v", unit, err, c.dynamic)
				}
			}
			if err := exec.CommandContext(t.Context(), "grep", "-q", "^tidepool:", root+"/etc/passwd").Run(); (err == nil) == c.dynamic {
				t.Errorf("looking for a static user: %v; want one: %v", err, !c.dynamic)
			}
			if after := run(t, "find", root+"/var"); after != data {
				t.Errorf("the data has moved from\n%s\nto\n%s", data, after)
			}
		})
	}
}

// A folder that is missing stands for a read-only one, since root may write to any other.
func TestTheNodeRestartsOnlyOnceAReadOnlyDiskIsWritable(t *testing.T) {
	watch := regexp.MustCompile(`(?m)^ExecStartPost=.* -c '(.*)'$`).FindStringSubmatch(run(t, "cat", script(t, "debian/tidepool.service")))
	if watch == nil {
		t.Fatal("the unit does not watch its disk")
	}
	folder := filepath.Join(t.TempDir(), "data")
	mocks := `MAINPID=7; kill() { echo "kill $1"; }; sleep() { echo sleep; [ -z "$slept" ] || mkdir "$0"; slept=1; }; `
	for _, want := range []string{"sleep sleep kill 7", ""} {
		out := run(t, "sh", "-c", mocks+strings.ReplaceAll(watch[1], "/proc/1/root/var/lib/tidepool", `"$0"`)+" wait", folder)
		if got := strings.Join(strings.Fields(out), " "); got != want {
			t.Errorf("it did %q, want %q", got, want)
		}
	}
}
