package packaging

import (
	"bytes"
	"debug/buildinfo"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

// expectDemo runs the demo in an empty folder with nothing on PATH, so that it
// can use neither the checkout nor Go. Any one of its nodes must answer.
func expectDemo(t *testing.T, program string) {
	t.Helper()
	demo := exec.CommandContext(t.Context(), program, "demo", "--nodes", "5", "--answers", "2")
	demo.Dir = t.TempDir()
	demo.Env = []string{"TMPDIR=" + demo.Dir}
	out, err := demo.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "contain the truth") || strings.Contains(string(out), "some nodes were paused") {
		t.Errorf("the demo ended with %v:\n%s", err, out)
	}
}

func TestDemoInstalledFromAClone(t *testing.T) {
	testenv.Long(t)
	testenv.NeedProgram(t, "git")
	_, err := os.Stat("../.git")
	testenv.Need(t, err == nil, "a git checkout")
	testenv.DependOnTidepool(t)
	clone, bin := t.TempDir(), t.TempDir()
	run(t, "git", "clone", "--depth=1", "file://"+testenv.Root(t), clone)
	run(t, "env", "GOBIN="+bin, "go", "install", "-C", clone, "./cmd/tidepool")
	check(t, os.RemoveAll(clone))
	expectDemo(t, filepath.Join(bin, "tidepool"))
}

func TestPackages(t *testing.T) {
	testenv.Long(t)
	// Checked first, because building the packages downloads and compiles their packer.
	testenv.NeedProgram(t, "dpkg-deb")
	testenv.NeedProgram(t, "systemd-analyze")
	testenv.NeedProgram(t, "busybox")
	testenv.DependOnTidepool(t)
	arch := strings.TrimSpace(run(t, "dpkg", "--print-architecture"))
	testenv.Need(t, arch == "amd64", "an amd64 machine")
	dist := t.TempDir()
	run(t, "env", "DIST="+dist, "VERSION="+testVersion, script(t, "build.sh"), "amd64")
	prefix := filepath.Join(dist, "tidepool_"+testVersion)

	t.Run("deb", func(t *testing.T) {
		root := t.TempDir()
		run(t, "dpkg-deb", "--extract", prefix+"_amd64.deb", root)
		expectValidUnits(t, root)
		expectNotices(t, root, "usr/share/doc/tidepool/copyright")
		expectCSVReader(t, root, true)
		expectDemo(t, filepath.Join(root, "usr/bin/tidepool"))
	})
	t.Run("ipk", func(t *testing.T) {
		root := t.TempDir()
		run(t, "tar", "-xzf", prefix+"_x86_64.ipk", "-C", root)
		run(t, "tar", "-xzf", filepath.Join(root, "data.tar.gz"), "-C", root)
		run(t, "tar", "-tzf", filepath.Join(root, "control.tar.gz"), "./preinst")
		expectSizeInBytes(t, root)
		expectOpenWrtFiles(t, root)
	})
	t.Run("apk", func(t *testing.T) {
		root := t.TempDir()
		run(t, "tar", "-xzf", filepath.Join(dist, "x86_64/tidepool-"+testVersion+".apk"), "-C", root)
		run(t, "cmp", "openwrt/preinst", filepath.Join(root, ".pre-install"))
		if info := run(t, "cat", filepath.Join(root, ".PKGINFO")); !strings.Contains(info, "pkgver = "+testVersion+"\n") {
			t.Errorf("the file's name has another version than:\n%s", info)
		}
		expectOpenWrtFiles(t, root)
	})
}

// expectValidUnits fails on any remark, since systemd only warns of a setting
// that it does not know. The threshold is exceeded by a node that runs as root.
func expectValidUnits(t *testing.T, root string) {
	t.Helper()
	if remarks := run(t, "systemd-analyze", "verify", "--root="+root, "--recursive-errors=no", "tidepool.service", "tidepool-feed.service"); remarks != "" {
		t.Error(remarks)
	}
	run(t, "systemd-analyze", "security", "--offline=yes", "--root="+root, "--threshold=20", "tidepool.service")
}

func expectOpenWrtFiles(t *testing.T, root string) {
	t.Helper()
	if version := run(t, filepath.Join(root, "usr/bin/tidepool"), "--version"); !strings.Contains(version, testVersion) {
		t.Errorf("--version printed %q", version)
	}
	run(t, filepath.Join(root, "usr/bin/tidepool-feed"), "--help")
	expectNotices(t, root, "usr/share/licenses/tidepool/NOTICES")
	expectCSVReader(t, root, false)
	run(t, "diff", "-r", "sources", filepath.Join(root, "usr/share/tidepool/sources"))
	run(t, "cmp", "openwrt/acl.json", filepath.Join(root, "usr/share/acl.d/tidepool.json"))

	// sysupgrade keeps what lies under the paths that keep.d lists.
	paths := run(t, "busybox", "sh", "-c", `test -x "$0" && . "$0" && echo $MESH_FILE $DATA_DIR`, filepath.Join(root, "etc/init.d/tidepool"))
	keep, err := os.ReadFile(filepath.Join(root, "lib/upgrade/keep.d/tidepool"))
	check(t, err)
	for path := range strings.FieldsSeq(paths) {
		if !strings.Contains(string(keep), "\n"+filepath.Dir(path)+"/\n") {
			t.Errorf("a sysupgrade would lose %s", path)
		}
	}
	if !strings.Contains(string(keep), "\n/lib/upgrade/keep.d/tidepool\n") {
		t.Error("a sysupgrade would lose the list, and a second one the data")
	}
}

// expectSizeInBytes checks the figure by which opkg refuses a flash that is too small.
func expectSizeInBytes(t *testing.T, root string) {
	t.Helper()
	control := run(t, "tar", "-xzOf", filepath.Join(root, "control.tar.gz"), "./control")
	_, text, _ := strings.Cut(control, "Installed-Size: ")
	var size int
	_, err := fmt.Sscan(text, &size)
	files := len(run(t, "tar", "-xzOf", filepath.Join(root, "data.tar.gz")))
	if err != nil || size < files+100<<10 || size > files+1<<20 {
		t.Errorf("the files take %d bytes, opkg needs some to spare, and the package says:\n%s", files, control)
	}
}

func expectNotices(t *testing.T, root, path string) {
	t.Helper()
	notices := run(t, "cat", filepath.Join(root, path))
	build, err := buildinfo.ReadFile(filepath.Join(root, "usr/bin/tidepool"))
	check(t, err)
	dirs := []string{run(t, "go", "env", "GOROOT")}
	for _, module := range build.Deps {
		dirs = append(dirs, run(t, "go", "list", "-m", "-f", "{{.Dir}}", module.Path))
	}
	for _, dir := range dirs {
		if dir = strings.TrimSpace(dir); !strings.Contains(notices, run(t, "cat", filepath.Join(dir, "LICENSE"))) {
			t.Errorf("%s lacks the licence in %s", path, dir)
		}
	}
}

func expectCSVReader(t *testing.T, root string, want bool) {
	t.Helper()
	program, err := os.ReadFile(filepath.Join(root, "usr/bin/tidepool"))
	check(t, err)
	if linked := bytes.Contains(program, []byte("internal/demo/recordcsv")); linked != want {
		t.Errorf("the CSV reader is linked: %v", linked)
	}
}
