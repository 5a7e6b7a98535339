package main

import (
	"encoding/json"
	"fmt"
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

// laterSeatsSource is the same for the seats, whose kinds are kept apart.
const laterSeatsSource = `package wire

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

type LaterKind struct{ Number uint32 }

func (*LaterKind) Kind() Kind { return KindLater }

func (m *LaterKind) Valid() bool { readKind(); return m.Number == 77 }
`

// rewrite puts an edited copy of each file that a pattern matches into an overlay.
func (m *testMesh) rewrite(overlay map[string]string, pattern string, edits map[string]string) {
	m.t.Helper()
	files, err := filepath.Glob(filepath.Join(testenv.Root(m.t), "internal", pattern))
	must(m.t, err)
	for _, file := range files {
		source, err := os.ReadFile(file)
		must(m.t, err)
		for pattern, replacement := range edits {
			source = regexp.MustCompile(pattern).ReplaceAll(source, []byte(replacement))
		}
		if filepath.Base(file) != "fragment.go" { // a fragment fills its datagram
			overlay[file] = m.write(fmt.Sprint(len(overlay), ".go"), string(source))
		}
	}
}

// buildLater builds the program with that field in every struct of every message, and with that kind beside each beat or submission.
func (m *testMesh) buildLater() string {
	m.t.Helper()
	const structs, grown = `(?ms)^(type [A-Z]\w* struct \{\n.*?)^\}`, "${1}Later laterField `wire:\"added\"`\n}"
	internal := filepath.Join(testenv.Root(m.t), "internal")
	replaced := map[string]string{
		filepath.Join(internal, "protocol", "wire", "later.go"): m.write("later.go", laterSource),
		filepath.Join(internal, "engine", "wire", "later.go"):   m.write("later-seats.go", laterSeatsSource),
	}
	m.rewrite(replaced, "protocol/wire/*.go", map[string]string{
		structs:                 grown,
		`(?m)^\tKindCount$`:     "KindLater\n$0",
		`(fresh\[\w+\]\},\n)\}`: `$1{"later", fresh[Later]}}`,
		`use\(\*buf\)`:          "if m.Kind() == KindBeat { sendLater(*buf, use) } else { $0 }",
	})
	m.rewrite(replaced, "engine/wire/*.go", map[string]string{
		structs:                     grown,
		`(?m)^\tkindEnd$`:           "KindLater\n$0",
		`(?m)^\tKindSubmit: .*\},$`: `$0 KindLater: {"later", func() Message { return new(LaterKind) }},`,
	})
	m.rewrite(replaced, "engine/overlay/net.go", map[string]string{
		`(?m)^func \(n \*Net\) Send\(.*$`: "$0\nif m.Kind() == wire.KindSubmit { " +
			"for _, c := range n.List() { n.Tell(Direct(wire.Peer{Addr: c.Addr}), &wire.LaterKind{Number: 77}) } }",
	})
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	must(m.t, err)
	program := filepath.Join(m.dir, "later")
	if out, err := exec.Command("go", "build", "-overlay", m.write("overlay.json", string(overlay)), "-o", program, ".").CombinedOutput(); err != nil {
		m.t.Fatalf("%v: %s", err, out)
	}
	return program
}

func TestALaterReleaseFormsOneMeshWithThisOne(t *testing.T) {
	later := newMesh(t).buildLater()
	t.Parallel() // only now, since the compiler would starve other tests' routers
	t.Run("by default", func(t *testing.T) { newMesh(t).runBeside(later) })
	t.Run("under seats", func(t *testing.T) { newSeatsMesh(t).runBeside(later) })
}

// runBeside runs every second router on a later program.
func (m *testMesh) runBeside(later string) {
	t := m.t
	releases := [2]*fleet.Fleet{m.fleet, fleet.New(later)}
	t.Cleanup(releases[1].Close)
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
