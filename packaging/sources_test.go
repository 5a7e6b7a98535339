package packaging

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/testenv"
)

// reply prints one of testdata/replies, which have the keys that procd, netifd, hostapd and Gluon's respondd give, and made-up values.
// Its counters follow the uptime: 8 Mbit/s in, 2 out, and one packet in 20 dropped.
const reply = `reply() {
	t=$(tr -d . </proc/uptime | cut -d ' ' -f 1)
	sed "s/RX_BYTES/$((t * 10000))/; s/TX_BYTES/$((t * 2500))/; s/TX_PACKETS/$((t * 19))/; s/TX_DROPPED/$t/" "$REPLIES/$1.json"
}
`

var routerTools = map[string]string{
	"ubus": reply + `echo "$*" >>"$CALLS"
case $* in
list) printf '%s\n' hostapd.phy0-ap0 hostapd.phy1-ap0 network.device network.interface.wan system ;;
'call system board' | 'call system info') reply "system-$3" ;;
'call hostapd.phy'?'-ap0 get_clients') reply hostapd-clients ;;
'call network.interface.wan status') reply interface-status ;;
'call network.device status {"name": "pppoe-wan"}') reply device-status ;;
*) echo 'Command failed: Not found' >&2; exit 4 ;;
esac`,
	"jsonfilter":           `[ "$*" = '-e @.l3_device' ] && sed -n 's/.*"l3_device": "\(.*\)",/\1/p' | grep .`,
	"gluon-neighbour-info": reply + `[ "$1 $2 $3 $4 $5" = '-d ::1 -p 1001 -r' ] && reply "respondd-$6"`,
}

// startWithShippedSources runs a node that has every field of fields.toml. It returns the file in which ubus notes its calls.
func startWithShippedSources(t *testing.T, system string, replaced map[string]string) (n node, calls string) {
	t.Helper()
	dir := t.TempDir()
	for _, tools := range []map[string]string{routerTools, replaced} {
		for tool, body := range tools {
			writeScript(t, filepath.Join(dir, tool), body)
		}
	}
	head, _, _ := strings.Cut(run(t, "cat", "testdata/mesh.toml"), "[")
	meshFile, sources, calls := filepath.Join(dir, "mesh.toml"), filepath.Join(dir, "sources.toml"), filepath.Join(dir, "calls")
	check(t, os.WriteFile(meshFile, []byte(head+run(t, "cat", script(t, "sources/fields.toml"))), 0o600))
	// Only the wait for a rate's second reading is shortened.
	quick := strings.NewReplacer("[sources.wan]", "[sources.wan]\nevery = '2s'", "[sources.statistics]", "[sources.statistics]\nevery = '2s'")
	check(t, os.WriteFile(sources, []byte(quick.Replace(run(t, "cat", "sources/"+system+".toml"))), 0o600))
	replies, err := filepath.Abs("testdata/replies")
	check(t, err)
	env := []string{"PATH=" + dir + ":" + os.Getenv("PATH"), "REPLIES=" + replies, "CALLS=" + calls}
	return startPlanned(t, testenv.Tidepool(t), fleet.Node{Mesh: meshFile, Env: env, Extra: []string{"--sources", sources}}), calls
}

// awaitValues allows a rate 10%, since the stand-ins read their counters a moment before they reply.
func awaitValues(t *testing.T, n node, want tidepool.Values) {
	t.Helper()
	eventually(t, func() error {
		got, err := n.client.Record(t.Context())
		if err != nil {
			return err
		}
		for name, v := range want {
			if rate, ok := got[name].(float64); ok && strings.HasSuffix(name, "_mbps") && math.Abs(rate/v.(float64)-1) < 0.1 {
				continue
			}
			if got[name] != v {
				return fmt.Errorf("%s is %v, want %v", name, got[name], v)
			}
		}
		return nil
	})
}

func TestShippedSourcesReadTheirSystemsReplies(t *testing.T) {
	both := tidepool.Values{"model": "TP-Link Archer C7 v5", "load": 0.25, "memory_used": 0.6, "rx_mbps": 8.0, "tx_mbps": 2.0, "tx_drops": 0.05}
	for system, own := range map[string]tidepool.Values{
		"openwrt": {"firmware": "24.10.0", "uptime": 129600.0, "clients": 2.0},
		"gluon": {
			"firmware": "lantern-3.1.0", "uptime": 129600.25, "clients": 7.0,
			"domain": "north", "gateway": "02:00:00:00:00:01", "gateway_loss": 0.2, "mesh_links": 3.0,
		},
	} {
		t.Run(system, func(t *testing.T) {
			t.Parallel()
			n, _ := startWithShippedSources(t, system, nil)
			awaitValues(t, n, both)
			awaitValues(t, n, own)
			status, err := n.client.Status(t.Context())
			if check(t, err); len(status.Live) != len(both)+len(own) {
				t.Errorf("this test does not know all of %+v", status.Live)
			}
		})
	}
}

func TestAnEmptySetCountsAsNoneAndAHiddenOneAsMissing(t *testing.T) {
	alone, _ := startWithShippedSources(t, "gluon", map[string]string{"gluon-neighbour-info": `echo '{"batadv":{},"wifi":{}}'`})
	awaitValues(t, alone, tidepool.Values{"mesh_links": 0.0})
	wired, _ := startWithShippedSources(t, "openwrt", map[string]string{"ubus": `[ "$1" = list ] && echo system`})
	awaitValues(t, wired, tidepool.Values{"clients": 0.0})

	// ubusd lists only what a user may call.
	barred, _ := startWithShippedSources(t, "openwrt", map[string]string{"ubus": `[ "$1" = list ]`})
	eventually(t, func() error {
		status, err := barred.client.Status(t.Context())
		if err == nil && !slices.ContainsFunc(status.Live, func(f tidepool.LiveField) bool { return strings.Contains(f.Why, "ubus hides its objects") }) {
			err = fmt.Errorf("the live fields are %+v", status.Live)
		}
		return err
	})
}

func TestTheAccessListAllowsEachCallOfTheShippedSources(t *testing.T) {
	var acl struct {
		Access map[string]struct{ Methods []string }
	}
	check(t, json.Unmarshal([]byte(run(t, "cat", "openwrt/acl.json")), &acl))
	n, calls := startWithShippedSources(t, "openwrt", nil)
	awaitValues(t, n, tidepool.Values{"firmware": "24.10.0", "load": 0.25, "clients": 2.0, "tx_drops": 0.05})
	for call := range strings.Lines(run(t, "grep", "^call", calls)) {
		words, allowed := strings.Fields(call), false
		for pattern, rule := range acl.Access {
			matches, _ := path.Match(pattern, words[1])
			allowed = allowed || matches && slices.Contains(rule.Methods, words[2])
		}
		if !allowed {
			t.Errorf("ubusd would refuse: %s", call)
		}
	}
}

func TestFeederLeavesLiveFieldsAlone(t *testing.T) {
	f := newOpenWrtFeeder(t)
	sources := filepath.Join(f.root, "sources.toml")
	check(t, os.WriteFile(sources, []byte("[sources.own]\ncommand = 'echo 9'\nfields.clients = {}\nfields.firmware = {}\n"), 0o600))
	f.node = startPlanned(t, testenv.Tidepool(t), fleet.Node{Mesh: "testdata/mesh.toml", Record: `{"region": "north"}`, Extra: []string{"--sources", sources}})
	awaitValues(t, f.node, tidepool.Values{"clients": 9.0})
	if got := f.feed(0, "--device"); got["clients"] != 9.0 || got["firmware"] != "9" || got["model"] != "TP-Link Archer C7 v5" {
		t.Errorf("the record is %v", got)
	}
}
