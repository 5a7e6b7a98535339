package packaging

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// newRouter lays out a machine with nothing on it, and ends in root's home folder. $1 has the backup.
const newRouter = `
ip link set lo up
for folder in /etc /var/lib /run /mnt; do mount -t tmpfs none $folder; done
mkdir /mnt/usb /mnt/home /etc/tidepool
cp -r "$1" /mnt/usb/tidepool-monday
printf 'root:x:0:0:::\ntidepool:x:4242:4242:::\n' >/etc/passwd
packaging=$PWD
cd /mnt/home
! tidepool restore /mnt/usb/tidepool-monday 2>/dev/null || exit 9 # there is no folder to guess
`

// afterTheRestore starts the node on the service's folder. Then a stray folder must not pass for that.
const afterTheRestore = `
cp "$packaging/testdata/mesh.toml" /etc/tidepool/
tidepool node --mesh /etc/tidepool/mesh.toml --data $data --listen 127.0.0.1:7440 2>/dev/null &
for _ in $(seq 400); do tidepool privacy --json 2>/dev/null && break; sleep 0.05; done
tidepool record --json
tidepool backup /mnt/usb/tuesday
cp -r /mnt/usb/tidepool-monday tidepool-data
! tidepool backup /mnt/usb/wednesday
`

func TestADeadRouterIsReplacedByTheGuidesWords(t *testing.T) {
	testenv.NeedRoot(t)
	testenv.NeedProgram(t, "ip")
	guide := run(t, "cat", filepath.Join(testenv.Root(t), "docs", "operations.md"))
	restore := regexp.MustCompile(`(?m)^ +tidepool restore .*`).FindString(guide)
	dead, bin := startNode(t, testenv.Tidepool(t), `{"uplink_mbps": 42, "region": "north"}`), t.TempDir()
	backup := filepath.Join(t.TempDir(), "monday")
	run(t, testenv.Tidepool(t), "privacy", "withhold", "uplink_mbps", "--data", dead.Dir, "--http", dead.HTTP)
	run(t, testenv.Tidepool(t), "backup", backup, "--data", dead.Dir)
	check(t, os.Symlink(testenv.Tidepool(t), filepath.Join(bin, "tidepool")))
	for _, standIn := range []string{"deb-systemd-helper", "logger"} {
		writeScript(t, filepath.Join(bin, standIn), "")
	}
	for system, install := range map[string]string{
		"Debian":  `sh "$packaging/debian/preinst" install; sh "$packaging/debian/postinst" configure; data=/var/lib/tidepool`,
		"OpenWrt": `. "$packaging/openwrt/init"; start_service; data=$DATA_DIR`,
	} {
		t.Run(system, func(t *testing.T) {
			cmd := exec.CommandContext(t.Context(), testenv.NeedProgram(t, "unshare"), "--net", "--pid", "--mount-proc", "--kill-child",
				"sh", "-ec", newRouter+install+"\n"+restore+afterTheRestore, "sh", backup)
			cmd.Dir, cmd.Env = script(t, ""), append(cmd.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "XDG_STATE_HOME="+t.TempDir())
			out, err := cmd.CombinedOutput()
			for _, want := range []string{`"withheld":["uplink_mbps"]`, `{"region":"north","uplink_mbps":42}`, "say with --data which"} {
				if err != nil || !strings.Contains(string(out), want) {
					t.Fatalf("%v: %s\nwant %s", err, out, want)
				}
			}
		})
	}
}
