package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/testenv"
)

// laterSource is what a later release adds: a field that is never zero, and a kind. It logs when it first reads each.
const laterSource = `package wire

import (
	"sync"

	"tidepool.example/tidepool/internal/protocol/codec"
)

var (
	readField = sync.OnceFunc(func() { println("read the later field") })
	readKind  = sync.OnceFunc(func() { println("read the later kind") })
)

type laterField struct{}

func (*laterField) Code(c *codec.Codec) {
	if c.Number(0x5a, 8) == 0x5a && c.Reading() {
		readField()
	}
}

type Later struct{ Number uint32 }

func (*Later) Kind() Kind { return KindLater }

func (m *Later) Valid() bool { readKind(); return m.Number == 77 }

// sendLater sends the new kind by itself, and puts it ahead of the beat in that one's datagram.
func sendLater(beat []byte, send func([]byte)) {
	Encode(&Later{77}, func(later []byte) {
		send(later)
		send(append(AppendAhead(nil, later), beat...))
	})
}
`

// buildLater builds the program with that field in every struct of every message, and with that kind beside each beat.
func (m *testMesh) buildLater() string {
	m.t.Helper()
	folder := filepath.Join(testenv.Root(m.t), "internal", "protocol", "wire")
	replaced := map[string]string{filepath.Join(folder, "later.go"): m.write("later.go", laterSource)}
	files, err := filepath.Glob(filepath.Join(folder, "*.go"))
	must(m.t, err)
	for _, file := range files {
		source, err := os.ReadFile(file)
		must(m.t, err)
		for pattern, replacement := range map[string]string{
			`(?ms)^(type [A-Z]\w* struct \{\n.*?)^\}`: "${1}Later laterField `wire:\"added\"`\n}",
			`(?m)^\tKindCount$`:                       "KindLater\n$0",
			`(fresh\[\w+\]\},\n)\}`:                   `$1{"later", fresh[Later]}}`,
			`use\(\*buf\)`:                            "if m.Kind() == KindBeat { sendLater(*buf, use) } else { $0 }",
		} {
			source = regexp.MustCompile(pattern).ReplaceAll(source, []byte(replacement))
		}
		if name := filepath.Base(file); name != "fragment.go" { // a fragment fills its datagram
			replaced[file] = m.write(name, string(source))
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	must(m.t, err)
	program := filepath.Join(m.dir, "later")
	if out, err := exec.Command("go", "build", "-overlay", m.write("overlay.json", string(overlay)), "-o", program, ".").CombinedOutput(); err != nil {
		m.t.Fatalf("%v: %s", err, out)
	}
	return program
}

func TestALaterReleaseFormsOneMeshWithThisOne(t *testing.T) {
	m := newMesh(t)
	releases := [2]*fleet.Fleet{m.fleet, fleet.New(m.buildLater())}
	t.Cleanup(releases[1].Close)
	t.Parallel() // only now, since the compiler would starve other tests' routers
	var routers []*router
	for i := range 8 {
		m.fleet = releases[i%2]
		routers = append(routers, m.start(m.plan(10*(i+1), routers[:min(i, 1)]...)))
	}
	for i, r := range routers {
		if first := r.awaitAnswer(8, 45); i >= 6 {
			r.servedEveryEpoch(first, 8)
		}
	}
	for i, r := range routers {
		status, err := r.Status(t.Context())
		must(t, err)
		if rejected := status.Rejected; rejected["malformed"]+rejected["other_format"] != 0 {
			t.Errorf("router %d has rejected %v", i, rejected)
		}
		if i%2 == 1 {
			contains(t, r.Log(), "read the later field", "read the later kind")
		}
	}
}
