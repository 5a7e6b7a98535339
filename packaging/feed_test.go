package packaging

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/testenv"
)

// feeder runs tidepool-feed against a node that holds yesterday's figures.
type feeder struct {
	t    *testing.T
	node node
	bin  string // first on the script's PATH
	root string // where the script finds OpenWrt's files
}

const yesterday = 0.05

func newFeeder(t *testing.T) feeder {
	t.Helper()
	program := testenv.Tidepool(t)
	record := fmt.Sprintf(`{"uplink_mbps": %v, "dialup_mbps": %[1]v, "loss": %[1]v, "region": "north"}`, yesterday)
	f := feeder{t: t, node: startNode(t, program, record), bin: t.TempDir(), root: t.TempDir()}
	check(t, os.Symlink(program, filepath.Join(f.bin, "tidepool")))
	return f
}

// replace puts a script in the place of one of the feeder's tools.
func (f feeder) replace(tool, body string) { writeScript(f.t, filepath.Join(f.bin, tool), body) }

// feed returns the record afterwards.
func (f feeder) feed(wantStatus int, args ...string) tidepool.Values {
	f.t.Helper()
	cmd := exec.CommandContext(f.t.Context(), "env", "PATH="+f.bin+":"+os.Getenv("PATH"), "IPKG_INSTROOT="+f.root,
		"sh", script(f.t, "tidepool-feed"), "--data", f.node.Dir, "--http", f.node.HTTP)
	cmd.Args = append(cmd.Args, args...)
	if out, err := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != wantStatus {
		f.t.Fatalf("want exit status %d, got %v:\n%s", wantStatus, err, out)
	}
	record, err := f.node.client.Record(f.t.Context())
	check(f.t, err)
	if record["region"] != "north" {
		f.t.Errorf("a field that was not measured changed: %v", record)
	}
	return record
}

func uploadTo(addr string) []string {
	host, port, _ := strings.Cut(addr, ":")
	return []string{"--iperf3", host, "--iperf3-port", port, "--seconds", "1"}
}

func startIperf3(t *testing.T) (addr string) {
	t.Helper()
	addr = freeAddr(t)
	host, port, _ := strings.Cut(addr, ":")
	server := exec.CommandContext(t.Context(), testenv.NeedProgram(t, "iperf3"), "--server", "--bind", host, "--port", port, "--forceflush")
	out, err := server.StdoutPipe()
	check(t, err)
	check(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // killed as the test's context ends
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if strings.Contains(lines.Text(), "listening") {
			return addr
		}
	}
	t.Fatal("iperf3 ended without listening")
	return ""
}

func (f feeder) expectLoopbackFigures() {
	f.t.Helper()
	record := f.feed(0, append(uploadTo(startIperf3(f.t)), "--ping", "127.0.0.1", "--count", "2")...)
	if uplink, _ := record["uplink_mbps"].(float64); uplink <= yesterday || record["loss"] != 0.0 {
		f.t.Errorf("the record is %v", record)
	}
}

func TestFeederMeasuresLoopback(t *testing.T) {
	testenv.NeedProgram(t, "ping")
	newFeeder(t).expectLoopbackFigures()
}

func TestFeederRunsOnBusyBox(t *testing.T) {
	testenv.NeedRoot(t) // for BusyBox's ping
	busybox := testenv.NeedProgram(t, "busybox")
	f := newFeeder(t)
	for _, applet := range []string{"sh", "awk", "ping", "timeout"} {
		check(t, os.Symlink(busybox, filepath.Join(f.bin, applet)))
	}
	f.expectLoopbackFigures()
}

func TestFailedUploadIsMissing(t *testing.T) {
	testenv.NeedProgram(t, "iperf3")
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer silent.Close()
	for name, c := range map[string]struct{ server, field string }{
		"no server":     {freeAddr(t), "uplink_mbps"},
		"silent server": {silent.Addr().String(), "uplink_mbps"},
		"out of range":  {startIperf3(t), "dialup_mbps"},
	} {
		t.Run(name, func(t *testing.T) {
			record := newFeeder(t).feed(1, append(uploadTo(c.server), "--uplink-field", c.field)...)
			if record[c.field] != nil || record["loss"] != yesterday {
				t.Errorf("the record is %v", record)
			}
		})
	}
}

// Loopback is never slow or lossy, so these reports stand in for the tools.
func TestFeederReadsReports(t *testing.T) {
	testenv.NeedProgram(t, "timeout")
	const upload = "[  5] 0.00-10.00 sec 24.0 MBytes 20133 Kbits/sec 3 sender\n[  5] 0.00-10.04 sec 22.1 MBytes %s Kbits/sec   receiver"
	fields := map[string]string{"ping": "loss", "iperf3": "uplink_mbps"}
	for name, c := range map[string]struct {
		tool, report string
		status       int
		want         any
	}{
		"iputils":         {"ping", "200 packets transmitted, 150 received, +2 errors, 25% packet loss, time 9ms", 0, 0.25},
		"busybox":         {"ping", "200 packets transmitted, 199 packets received, 0% packet loss", 0, 0.005},
		"redirected":      {"ping", "From 192.0.2.1 icmp_seq=200 Redirect Host\n200 packets transmitted, 199 received, +1 errors", 0, 0.0},
		"no reply":        {"ping", "200 packets transmitted, 0 received, 100% packet loss, time 9ms", 1, nil},
		"no summary":      {"ping", "ping: bad address", 1, nil},
		"what arrived":    {"iperf3", fmt.Sprintf(upload, "18500"), 0, 18.5},
		"nothing arrived": {"iperf3", fmt.Sprintf(upload, "0.00"), 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFeeder(t)
			f.replace(c.tool, "echo '"+c.report+"'")
			if got := f.feed(c.status, "--"+c.tool, "127.0.0.1")[fields[c.tool]]; got != c.want {
				t.Errorf("got %v, want %v", got, c.want)
			}
		})
	}
}

// The route's loss is real, in a network namespace, since BusyBox's ping gives up where the other goes on.
func TestPingsThatCannotBeSentAreLost(t *testing.T) {
	testenv.NeedRoot(t)
	testenv.NeedProgram(t, "ip")
	unshare := testenv.NeedProgram(t, "unshare")
	const address = "192.0.2.1"
	for name, ping := range map[string]string{"busybox": testenv.NeedProgram(t, "busybox") + " ping", "iputils": testenv.NeedProgram(t, "ping")} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bin := t.TempDir()
			writeScript(t, filepath.Join(bin, "tidepool"), "echo loss number")
			writeScript(t, filepath.Join(bin, "ping"), "exec "+ping+` "$@"`)
			// The first two pings go at once and the rest a second apart, so this takes two of the seven.
			flap := fmt.Sprintf(`ip link set lo up; ip addr add %[1]s dev lo
				(sleep 1.5; ip addr del %[1]s/32 dev lo; sleep 2; ip addr add %[1]s dev lo) &
				PATH=$0:$PATH sh "$1" --ping %[1]s --count 7`, address)
			out := run(t, unshare, "-n", "sh", "-c", flap, bin, script(t, "tidepool-feed"))
			var loss float64
			if _, err := fmt.Sscanf(out, "loss = %g", &loss); err != nil || loss < 0.1 || loss > 0.5 {
				t.Errorf("the feeder printed %q; want a loss of about 2/7", out)
			}
		})
	}
}

func TestWrongOptionsChangeNothing(t *testing.T) {
	f := newFeeder(t)
	for _, args := range []string{"", "--ping", "--ping --daily", "--ping 127.0.0.1 --count 0", "--ping 127.0.0.1 --count 1e3", "--pong 127.0.0.1", "--device"} {
		if record := f.feed(2, strings.Fields(args)...); record["loss"] != yesterday {
			t.Errorf("after %q the record is %v", args, record)
		}
	}
}

func TestDailyMeasuresOnceADayAtChangingTimes(t *testing.T) {
	const days, day = 5, 86400
	_, err := os.Stat("/proc/sys/kernel/random/uuid")
	testenv.Need(t, err == nil, "Linux")
	f := newFeeder(t)
	log := filepath.Join(t.TempDir(), "log")
	// Every measurement fails, which must not end the loop. Only a failing sleep does.
	f.replace("ping", fmt.Sprintf("echo ping >>%q", log))
	f.replace("sleep", fmt.Sprintf(`echo "$1" >>%q; [ $(wc -l <%[1]q) -le %d ]`, log, 3*days))
	f.feed(1, "--daily", "--ping", "127.0.0.1")

	text, err := os.ReadFile(log)
	check(t, err)
	events := strings.Fields(string(text))
	if len(events) != 3*days+1 {
		t.Fatalf("events: %v", events)
	}
	times := map[int]bool{}
	for i := 0; i < 3*days; i += 3 {
		before, err := strconv.Atoi(events[i])
		if err != nil || before < 0 || before >= day || events[i+1] != "ping" || events[i+2] != strconv.Itoa(day-before) {
			t.Errorf("a day went: %v", events[i:i+3])
		}
		times[before] = true
	}
	if len(times) == 1 {
		t.Errorf("every day has the same time: %v", events)
	}
}

func TestDailyMeasuresBeforeARouterGoesOffAgain(t *testing.T) {
	const starts, hour = 40, 3600
	testenv.NeedProgram(t, "ping")
	bin := t.TempDir()
	writeScript(t, filepath.Join(bin, "sleep"), `echo "$1"; exit 1`)
	longest := 0
	for range starts {
		out := run(t, "sh", "-c", `! PATH=$0:$PATH sh "$1" --daily --ping 127.0.0.1`, bin, script(t, "tidepool-feed"))
		wait, err := strconv.Atoi(strings.TrimSpace(out))
		check(t, err)
		longest = max(longest, wait)
	}
	if longest >= hour {
		t.Errorf("a router that is on for an hour waited %d s", longest)
	}
}

func TestDailyComesBackToABusyServerButNotForEver(t *testing.T) {
	for refusals, want := range map[int]any{3: 20.0, 1000: nil} {
		f := newFeeder(t)
		log := filepath.Join(t.TempDir(), "log")
		f.replace("iperf3", fmt.Sprintf(`echo >>%q; [ $(wc -l <%[1]q) -le %d ] || exec echo '20000 Kbits/sec receiver'
			echo 'iperf3: error - the server is busy running a test. try again later' >&2; exit 1`, log, refusals))
		// The rest of the day is the first long sleep, after which all fail.
		f.replace("sleep", `[ "$1" -lt 3600 ] || : >"$0.over"; [ ! -e "$0.over" ]`)
		if record := f.feed(1, "--daily", "--iperf3", "127.0.0.1"); record["uplink_mbps"] != want {
			t.Errorf("with %d refusals the record is %v", refusals, record)
		}
	}
}
