package packaging

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// The tools report 20 Mbit/s and a loss of 5%. An empty value is a field that is made missing.
func TestFeederWritesInTheUnitOfTheField(t *testing.T) {
	testenv.NeedProgram(t, "timeout")
	busybox := testenv.NeedProgram(t, "busybox")
	for _, applets := range [][]string{nil, {"sh", "awk"}} {
		for _, c := range []struct{ tool, field, unit, want string }{
			{"iperf3", "uplink_mbps", "", "20"},
			{"iperf3", "uplink_mbps", "Mbit/s", "20"},
			{"iperf3", "Uplink_Mbps", "MBit/s", "20"},
			{"iperf3", "uplink_mbps", "megabits per second", "20"},
			{"iperf3", "uplink_mbps", "kbps", "20000"},
			{"iperf3", "uplink_mbps", "bit/s", "20000000"},
			{"iperf3", "uplink_mbps", "Gb/s", "0.02"},
			{"iperf3", "uplink_mbps", "MB/s", "2.5"},
			{"iperf3", "uplink_mbps", "KiB/s", ""},
			{"iperf3", "downlink", "", ""},
			{"ping", "loss", "", "0.05"},
			{"ping", "loss", "%", "5"},
			{"ping", "loss", "per mille", "50"},
			{"ping", "loss", "packets", ""},
		} {
			bin := t.TempDir()
			for _, applet := range applets {
				check(t, os.Symlink(busybox, filepath.Join(bin, applet)))
			}
			set := filepath.Join(bin, "set")
			writeScript(t, filepath.Join(bin, "tidepool"), fmt.Sprintf(`if [ "$2" = fields ]; then echo '%s  number  %s'; else echo "$3" >>%q; fi`, c.field, c.unit, set))
			writeScript(t, filepath.Join(bin, "iperf3"), "echo '[  5] 0.00-10.04 sec 22.1 MBytes 20000 Kbits/sec   receiver'")
			writeScript(t, filepath.Join(bin, "ping"), "echo '200 packets transmitted, 190 received'")
			out, err := exec.CommandContext(t.Context(), "env", "PATH="+bin+":"+os.Getenv("PATH"), "sh", script(t, "tidepool-feed"), "--"+c.tool, "127.0.0.1").CombinedOutput()
			if _, got, _ := strings.Cut(run(t, "cat", set), "="); got != c.want+"\n" || (err != nil) != (c.want == "") {
				t.Errorf("%+v with %v: it set %q, and ended with %v:\n%s", c, applets, got, err, out)
			}
		}
	}
}
