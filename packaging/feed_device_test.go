package packaging

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/testenv"
)

// ubus stands in for a router with two radios. Each has one client, and one station that has not been let in.
const ubus = `case $* in
list) printf '%s\n' hostapd hostapd-auth hostapd.phy0-ap0 hostapd.phy1-ap0 network ;;
'call hostapd.phy'?'-ap0 get_clients') cat <<END
{
	"freq": 2412,
	"clients": {
		"02:00:00:00:00:01": {
			"auth": true,
			"authorized": true
		},
		"02:00:00:00:00:02": {
			"auth": true,
			"authorized": false
		}
	}
}
END
;;
*) exit 4 ;;
esac`

// newOpenWrtFeeder runs on BusyBox, among the files of a router that has been up for a day and a half.
func newOpenWrtFeeder(t *testing.T) feeder {
	t.Helper()
	busybox := testenv.NeedProgram(t, "busybox")
	f := newFeeder(t)
	for _, applet := range []string{"sh", "awk", "grep"} {
		check(t, os.Symlink(busybox, filepath.Join(f.bin, applet)))
	}
	f.replace("ubus", ubus)
	for path, text := range map[string]string{
		"etc/openwrt_release": "DISTRIB_ID='OpenWrt'\nDISTRIB_RELEASE='24.10.0'\nDISTRIB_REVISION='r28427-6df0e3d02a'\n",
		"tmp/sysinfo/model":   "TP-Link Archer C7 v5\n",
		"proc/uptime":         "129600.00 120000.12\n",
	} {
		check(t, os.MkdirAll(filepath.Join(f.root, filepath.Dir(path)), 0o700))
		check(t, os.WriteFile(filepath.Join(f.root, path), []byte(text), 0o600))
	}
	return f
}

func TestFeederFillsTheDeviceFieldsThatTheMeshHas(t *testing.T) {
	f := newOpenWrtFeeder(t)
	want := tidepool.Values{
		"firmware": "24.10.0", "model": "TP-Link Archer C7 v5", "clients": 2.0, "uptime_days": 1.5,
		"uplink_mbps": yesterday, "dialup_mbps": yesterday, "loss": yesterday, "region": "north",
	}
	expect := func(status int) {
		t.Helper()
		if got := f.feed(status, "--device"); !maps.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	expect(0)

	f.replace("ubus", "echo network") // no radio
	want["clients"] = 0.0
	expect(0)

	f.replace("ubus", `[ "$1" = list ] && echo hostapd.phy0-ap0`) // hostapd does not reply
	check(t, os.Remove(filepath.Join(f.root, "tmp/sysinfo/model")))
	delete(want, "clients")
	delete(want, "model")
	expect(1)
}

func TestDailyReadsTheDeviceSoonAfterABoot(t *testing.T) {
	f := newOpenWrtFeeder(t)
	f.replace("sleep", fmt.Sprintf(`[ "$1" -le 300 ] && mkdir %q`, filepath.Join(f.root, "slept once")))
	if record := f.feed(1, "--daily", "--device"); record["firmware"] != "24.10.0" {
		t.Errorf("the record is %v", record)
	}
}

// rebootSoon runs the daily feeder on a router that goes off before any wait of a minute has ended.
func (f feeder) rebootSoon() tidepool.Values {
	f.replace("sleep", `[ "$1" -lt 60 ]`)
	return f.feed(1, "--daily", "--device")
}

func TestARouterInARebootLoopCountsUnderItsNewFirmwareAndWritesItOnce(t *testing.T) {
	f := newOpenWrtFeeder(t)
	run(t, testenv.Tidepool(t), "record", "set", "--data", f.node.Dir, "--http", f.node.HTTP, "firmware=23.05.5")
	// The node does not yet listen at the first three calls.
	calls := filepath.Join(f.root, "calls")
	check(t, os.Remove(filepath.Join(f.bin, "tidepool")))
	f.replace("tidepool", fmt.Sprintf(`echo "$2" >>%q; [ $(wc -l <%[1]q) -gt 3 ] && exec %q "$@"`, calls, testenv.Tidepool(t)))
	for boot := range 3 {
		if record := f.rebootSoon(); record["firmware"] != "24.10.0" || record["model"] != "TP-Link Archer C7 v5" || record["clients"] != nil {
			t.Errorf("in boot %d the record is %v", boot, record)
		}
	}
	if writes := strings.Count(run(t, "cat", calls), "set"); writes != 2 {
		t.Errorf("two fields took %d writes", writes)
	}
}

func TestFirmwareOnGluonIsTheCommunitysRelease(t *testing.T) {
	f := newOpenWrtFeeder(t)
	check(t, os.MkdirAll(filepath.Join(f.root, "lib/gluon"), 0o700))
	check(t, os.WriteFile(filepath.Join(f.root, "lib/gluon/release"), []byte("3.1.0+exp20270105\n"), 0o600))
	if record := f.feed(0, "--device"); record["firmware"] != "3.1.0+exp20270105" {
		t.Errorf("the record is %v", record)
	}
}

func TestFeederKnowsADeviceFieldInAnyLetterCase(t *testing.T) {
	f := newOpenWrtFeeder(t)
	set := filepath.Join(f.root, "set")
	check(t, os.Remove(filepath.Join(f.bin, "tidepool")))
	f.replace("tidepool", fmt.Sprintf(`case $2 in fields) echo Uptime number ;; set) echo "$@" >%q ;; esac`, set))
	f.feed(0, "--device")
	run(t, "grep", "-q", " Uptime=129600.000$", set)
}

func TestFeederLeavesAloneAFieldThatOnlySharesADeviceFieldsName(t *testing.T) {
	f := newOpenWrtFeeder(t)
	set := filepath.Join(f.root, "set")
	check(t, os.Remove(filepath.Join(f.bin, "tidepool")))
	const fields = `'model category indoor, rooftop' 'firmware number' 'clients category few, many' 'uptime number %' 'uptime_hours number min' 'uptime_days number days'`
	f.replace("tidepool", fmt.Sprintf(`case $2 in fields) printf '%%s\n' %s ;; set) for last; do :; done; echo "$last" >>%q ;; esac`, fields, set))
	f.feed(0, "--device")
	if got := run(t, "cat", set); got != "uptime_days=1.500\n" {
		t.Errorf("it set %q", got)
	}
}
