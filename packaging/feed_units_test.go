package packaging

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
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
			writeScript(t, filepath.Join(bin, "tidepool"), fmt.Sprintf(`if [ "$2" = fields ]; then echo '%s  number  %s'; elif [ "$2" = set ]; then echo "$3" >>%q; fi`, c.field, c.unit, set))
			writeScript(t, filepath.Join(bin, "iperf3"), "echo '[  5] 0.00-10.04 sec 22.1 MBytes 20000 Kbits/sec   receiver'")
			writeScript(t, filepath.Join(bin, "ping"), "echo '200 packets transmitted, 190 received'")
			out, err := exec.CommandContext(t.Context(), "env", "PATH="+bin+":"+os.Getenv("PATH"), "sh", script(t, "tidepool-feed"), "--"+c.tool, "127.0.0.1").CombinedOutput()
			if _, got, _ := strings.Cut(run(t, "cat", set), "="); got != c.want+"\n" || (err != nil) != (c.want == "") {
				t.Errorf("%+v with %v: it set %q, and ended with %v:\n%s", c, applets, got, err, out)
			}
		}
	}
}

func TestFeederLeavesNoMeasurementInTheUnitOfAWaitingRevision(t *testing.T) {
	testenv.NeedProgram(t, "timeout")
	file, err := mesh.Load("testdata/mesh.toml")
	check(t, err)
	key, dir, program := mesh.NewSigningKey(), t.TempDir(), testenv.Tidepool(t)
	file.Signers = append(file.Signers, key.Signer())
	check(t, os.WriteFile(filepath.Join(dir, "mesh.toml"), file.Text(), 0o600))
	inKilobits, err := mesh.ParseQuestions([]byte(strings.Replace(file.Revision.Questions.Text(), "max = 0.056", "max = 56\nunit = 'kbit/s'", 1)))
	check(t, err)
	waiting, err := file.Sign(key, 1, int64(protocol.EndedBy(time.Now().Add(time.Hour), file.Epoch)), inKilobits)
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "revision"), waiting.Document, 0o600))

	f := feeder{t: t, node: startNodeOf(t, filepath.Join(dir, "mesh.toml"), program, `{"region": "north"}`), bin: dir, root: t.TempDir()}
	check(t, os.Symlink(program, filepath.Join(f.bin, "tidepool")))
	run(t, program, "revision", "submit", filepath.Join(dir, "revision"), "--data", f.node.Dir, "--http", f.node.HTTP)
	f.replace("iperf3", "echo '[  5] 0.00-10.04 sec 22.1 MBytes 20000 Kbits/sec   receiver'")
	if record := f.feed(1, "--iperf3", "127.0.0.1", "--uplink-field", "dialup_mbps"); record["dialup_mbps"] != nil {
		t.Errorf("the record is %v", record)
	}
}
