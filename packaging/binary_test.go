package packaging

import (
	"debug/buildinfo"
	"debug/elf"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/testenv"
)

// maxMIPSBytes is for the binary under xz, as an OpenWrt image stores it.
const maxMIPSBytes = 3.25 * (1 << 20)

func buildBinary(t *testing.T, target string) string {
	t.Helper()
	testenv.Long(t)
	testenv.DependOnTidepool(t)
	path := filepath.Join(t.TempDir(), "tidepool")
	run(t, script(t, "binary.sh"), target, testVersion, path)
	return path
}

func TestMIPSBinaryIsSmallStaticAndSoftFloat(t *testing.T) {
	path := buildBinary(t, "mips")
	run(t, testenv.NeedProgram(t, "xz"), "--keep", path)
	info, err := os.Stat(path + ".xz")
	check(t, err)
	if info.Size() > maxMIPSBytes {
		t.Errorf("the binary has %d bytes under xz, over the limit of %.0f", info.Size(), maxMIPSBytes)
	}

	file, err := elf.Open(path)
	check(t, err)
	defer file.Close()
	if file.Machine != elf.EM_MIPS || file.Class != elf.ELFCLASS32 || file.Data != elf.ELFDATA2MSB {
		t.Errorf("the binary is for %v %v %v", file.Machine, file.Class, file.Data)
	}
	if slices.ContainsFunc(file.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP }) {
		t.Error("the binary needs a dynamic loader")
	}

	build, err := buildinfo.ReadFile(path)
	check(t, err)
	if !slices.Contains(build.Settings, debug.BuildSetting{Key: "GOMIPS", Value: "softfloat"}) {
		t.Errorf("the binary needs an FPU: %v", build.Settings)
	}
}

func TestABuildWithoutTheDemoSaysSo(t *testing.T) {
	testenv.DependOnTidepool(t)
	demo := exec.CommandContext(t.Context(), "go", "run", "-tags", "nodemo", "../cmd/tidepool", "demo", "--nodes", "2", "--answers", "1")
	if out, err := demo.CombinedOutput(); err == nil || !strings.Contains(string(out), "lacks the demo") {
		t.Errorf("it ended with %v:\n%s", err, out)
	}
}

func TestPackagedBinaryServesThePagesFilesCompressed(t *testing.T) {
	n := startNode(t, buildBinary(t, runtime.GOARCH), `{}`)
	eventually(t, func() error { _, err := n.client.Status(t.Context()); return err })
	for _, name := range []string{"main.js", "style.css"} {
		want, err := os.ReadFile("../internal/api/page/" + name)
		check(t, err)
		reply, err := http.Get("http://" + n.client.Addr + "/page/" + name)
		check(t, err)
		got, err := io.ReadAll(reply.Body)
		reply.Body.Close()
		if err != nil || !reply.Uncompressed || string(got) != string(want) {
			t.Errorf("%s: compressed %v, %d bytes of %d, %v", name, reply.Uncompressed, len(got), len(want), err)
		}
	}
}

func TestBigEndianNodeServesTheSameAnswer(t *testing.T) {
	qemu := testenv.NeedProgram(t, "qemu-mips")
	emulated := filepath.Join(t.TempDir(), "tidepool")
	writeScript(t, emulated, fmt.Sprintf(`exec %q -cpu 24Kc %q "$@"`, qemu, buildBinary(t, "mips")))
	if version := run(t, emulated, "--version"); !strings.Contains(version, testVersion) {
		t.Errorf("--version printed %q", version)
	}

	first := startNode(t, testenv.Tidepool(t), `{"uplink_mbps": 0.1, "loss": 0.002, "region": "north"}`)
	second := startNode(t, testenv.Tidepool(t), `{"uplink_mbps": 18.7, "region": "north"}`, first.Listen)
	mips := startNode(t, emulated, `{"uplink_mbps": 940.3, "loss": 0.03, "region": "south"}`, first.Listen)

	var got *tidepool.Answer
	eventually(t, func() (err error) {
		if got, err = mips.client.Stats(t.Context()); err == nil && got.Count.Value != 3 {
			return fmt.Errorf("the MIPS node counts %v", got.Count)
		}
		return err
	})
	if mean, truth := got.Fields["uplink_mbps"].Mean, (0.1+18.7+940.3)/3; mean.Low > truth || mean.High < truth {
		t.Errorf("the mean is %+v, and the truth %v", mean, truth)
	}
	for _, native := range []node{first, second} {
		var want *tidepool.Answer
		eventually(t, func() (err error) {
			want, err = native.client.StatsFor(t.Context(), got.Epoch.ID)
			return err
		})
		if want.Age = got.Age; !reflect.DeepEqual(got, want) {
			t.Errorf("the MIPS node serves\n%+v\nand %s serves\n%+v", got, native.Listen, want)
		}
	}
}
