package packaging

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestInitScriptTurnsSettingsIntoCommands(t *testing.T) {
	busybox := testenv.NeedProgram(t, "busybox")
	const node = "tidepool /usr/bin/tidepool node --mesh /etc/tidepool/mesh.toml --data /etc/tidepool/data"
	programs := map[string]string{"/usr/bin/tidepool": testenv.Tidepool(t), "/usr/bin/tidepool-feed": script(t, "tidepool-feed")}
	for name, c := range map[string]struct{ settings, want []string }{
		"no page and no host": {nil, []string{node}},
		"network down":        {[]string{"uci_page_network=guest", "uci_page_port=7442"}, []string{node}},
		"page": {
			[]string{"uci_page_network=lan", "uci_page_port=8080"},
			[]string{node + " --http-read-only :8080 --http-read-only-device br-lan"},
		},
		"page with no port": {
			[]string{"uci_page_network=lan"},
			[]string{node + " --http-read-only :7442 --http-read-only-device br-lan"},
		},
		"page with names": {
			[]string{"uci_page_network=lan", "uci_page_name=a.example b.example", "uci_system_hostname=attic", "uci_dhcp_domain=casa"},
			[]string{node + " --http-read-only :7442 --http-read-only-device br-lan --http-names a.example,b.example,attic.casa"},
		},
		"peers": {
			[]string{"uci_node_listen=:9", "uci_node_join=127.0.0.1:1 [::1]:2"},
			[]string{node + " --listen :9 --join 127.0.0.1:1,[::1]:2"},
		},
		"sources":    {[]string{"uci_node_sources=/etc/tidepool/sources.toml"}, []string{node + " --sources /etc/tidepool/sources.toml"}},
		"device":     {[]string{"uci_feed_device=1"}, []string{node, "root /usr/bin/tidepool-feed --daily --data /etc/tidepool/data --device"}},
		"device off": {[]string{"uci_feed_device=0"}, []string{node}},
		"feeder": {
			[]string{"uci_feed_iperf3=127.0.0.1", "uci_feed_iperf3_port=5202"},
			[]string{node, "root /usr/bin/tidepool-feed --daily --data /etc/tidepool/data --iperf3 127.0.0.1 --iperf3-port 5202"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			out := run(t, "env", append(c.settings, busybox, "sh", "testdata/openwrt/instances.sh", "openwrt/init")...)
			instances := strings.Split(strings.TrimSpace(out), "\n")
			if !slices.Equal(instances, c.want) {
				t.Fatalf("got %q, want %q", instances, c.want)
			}
			// Both programs refuse an unknown option before they reach --help.
			for _, instance := range instances {
				words := strings.Fields(instance)
				run(t, programs[words[1]], append(words[2:], "--help")...)
			}
		})
	}
}

// hooked is a root folder with the list for sysupgrade and a stand-in for the service, and a way to run the package's hooks in it.
func hooked(t *testing.T) (service, lists string, hook func(name, setting string)) {
	return hookedIn(t, t.TempDir())
}

func hookedIn(t *testing.T, root string) (service, lists string, hook func(name, setting string)) {
	service, lists = filepath.Join(root, "etc/init.d/tidepool"), filepath.Join(root, "lib/upgrade/keep.d")
	run(t, "mkdir", "-p", filepath.Dir(service), lists)
	run(t, "cp", "openwrt/keep", filepath.Join(lists, "tidepool"))
	writeScript(t, service, `case $1 in enable | disable) echo $1 >$0.state ;; enabled) grep -q enable $0.state ;; show) cat $0.state ;; esac`)
	return service, lists, func(name, setting string) {
		text, err := os.ReadFile("openwrt/" + name)
		check(t, err)
		run(t, "env", setting, "sh", "-c", strings.NewReplacer("/etc/", root+"/etc/", "/lib/", root+"/lib/", "/usr/", root+"/usr/").Replace(string(text)))
	}
}

func TestASysupgradeKeepsTheDataOfARemovedPackage(t *testing.T) {
	_, lists, hook := hooked(t)
	hook("prerm", "PKG_UPGRADE=0")
	check(t, os.Remove(filepath.Join(lists, "tidepool")))
	left := filepath.Join(lists, "tidepool-removed")
	for _, path := range []string{"/etc/tidepool/", "/lib/upgrade/keep.d/tidepool-removed"} {
		run(t, "grep", "-qxF", path, left)
	}
	hook("postinst", "PKG_UPGRADE=0")
	run(t, "test", "!", "-e", left)
}

func TestAnUpgradeLeavesTheServiceEnabledOrNotAsItWas(t *testing.T) {
	for _, inPlace := range []string{"PKG_UPGRADE=1", "PKG_UPGRADE=0"} {
		service, _, hook := hooked(t)
		hook("postinst", "PKG_UPGRADE=0")
		run(t, service, "enabled")
		for _, choice := range []string{"disable", "enable"} {
			run(t, service, choice)
			hook("prerm", inPlace)
			hook("preinst", inPlace)
			hook("postinst", inPlace)
			if got := strings.TrimSpace(run(t, service, "show")); got != choice {
				t.Errorf("with %s a service that was %sd is %sd", inPlace, choice, got)
			}
		}
	}
}

func TestARepeatedRemovalDisablesNothing(t *testing.T) {
	service, _, hook := hooked(t)
	for _, name := range []string{"postinst", "prerm", "prerm", "postinst"} {
		hook(name, "PKG_UPGRADE=0")
	}
	run(t, service, "enabled")
}

func TestASysupgradeLeavesTheServiceEnabledOrNotAsItWas(t *testing.T) {
	for _, removed := range []bool{false, true} {
		for choice, wantLinks := range map[string]int{"disable": 0, "enable": 2} {
			service, lists, hook := hooked(t)
			etc := filepath.Dir(filepath.Dir(service))
			run(t, "mkdir", etc+"/rc.d")
			writeScript(t, service, `cd "${0%/*}/../rc.d"; links='S95tidepool K10tidepool'
				case $1 in enable) touch $links ;; disable) rm -f $links ;; enabled) ls $links ;; esac`)
			hook("postinst", "PKG_UPGRADE=0")
			run(t, service, choice)
			if removed {
				hook("prerm", "PKG_UPGRADE=0")
			}
			kept := run(t, "cat", filepath.Join(lists, "tidepool"))
			for path := range strings.Lines(run(t, "find", etc, "-type", "f", "!", "-path", service)) {
				if !strings.Contains(kept, "\n/etc"+strings.TrimPrefix(path, etc)) {
					check(t, os.Remove(strings.TrimSpace(path)))
				}
			}
			if removed {
				check(t, os.Remove(filepath.Join(lists, "tidepool")))
			}
			hook("preinst", "PKG_UPGRADE=0")
			hook("postinst", "PKG_UPGRADE=0")
			if links := strings.Fields(run(t, "ls", etc+"/rc.d")); len(links) != wantLinks {
				t.Errorf("a service that was %sd (removed: %v) has the links %q", choice, removed, links)
			}
		}
	}
}

// The removal by 3d43e06 disables the service, takes the list for sysupgrade away and knows of no mark.
func TestAServiceStaysAsItWasThroughAnEarlierRelease(t *testing.T) {
	// Only opkg runs a hook of the outgoing package.
	for _, c := range []struct {
		choice string
		byOpkg bool
	}{{"enable", true}, {"enable", false}, {"disable", true}} {
		service, lists, hook := hooked(t)
		hook("postinst", "PKG_UPGRADE=0")
		if run(t, service, c.choice); c.byOpkg {
			hook("prerm", "PKG_UPGRADE=1")
		}
		run(t, service, "disable")
		check(t, os.Remove(filepath.Join(lists, "tidepool")))
		hook("preinst", "PKG_UPGRADE=0")
		hook("postinst", "PKG_UPGRADE=0")
		if got := strings.TrimSpace(run(t, service, "show")); got != c.choice {
			t.Errorf("%+v: the service is %sd", c, got)
		}
	}
}

func TestTheNodeNeverRunsAsRootForLackOfItsUser(t *testing.T) {
	const mocks = `user_exists() { false; }; user_add() { false; }; group_add_next() { :; }; logger() { :; }; find() { :; }; prepare_home`
	init := filepath.Join(t.TempDir(), "init")
	writeScript(t, init, run(t, "cat", script(t, "openwrt/init"))+mocks)
	if out := run(t, testenv.NeedProgram(t, "busybox"), "sh", "testdata/openwrt/instances.sh", init); !strings.HasPrefix(out, "nobody ") {
		t.Errorf("procd is asked for: %s", out)
	}
}

func TestARemovalOnAFullFlashKeepsTheListForSysupgrade(t *testing.T) {
	testenv.NeedRoot(t)
	_, lists, hook := hooked(t)
	run(t, "mount", "-t", "tmpfs", "-o", "size=4k", "none", lists)
	defer run(t, "umount", lists)
	run(t, "cp", "openwrt/keep", filepath.Join(lists, "tidepool"))
	hook("prerm", "PKG_UPGRADE=0")
	run(t, "cmp", "openwrt/keep", filepath.Join(lists, "tidepool-removed"))
}

// On JFFS2 and UBIFS a link needs room too. On tmpfs it needs an inode.
func TestARemovalMakesRoomForItsLink(t *testing.T) {
	testenv.NeedRoot(t)
	root := t.TempDir()
	run(t, "mount", "-t", "tmpfs", "-o", "nr_inodes=32", "none", root)
	defer run(t, "umount", root)
	service, lists, hook := hookedIn(t, root)
	run(t, service, "enable")
	run(t, "mkdir", "-p", root+"/usr/bin")
	run(t, "sh", "-c", `cd "$0"; : >usr/bin/tidepool; i=0; while true >"filler$i"; do i=$((i + 1)); done; ! ln filler0 link`, root)
	hook("prerm", "PKG_UPGRADE=0")
	run(t, "cmp", "openwrt/keep", filepath.Join(lists, "tidepool-removed"))
	run(t, "grep", "-qx", "disable", service+".state")
}
