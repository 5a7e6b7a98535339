//go:build linux

package audit

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/fleet"
	lab "tidepool.example/tidepool/internal/lab/scenario"
)

func (m *mesh) kill(nodes ...int)  { m.stop("kill", (*fleet.Process).Kill, false, nodes) }
func (m *mesh) leave(nodes ...int) { m.stop("leave", (*fleet.Process).Leave, true, nodes) }

// pause freezes nodes until a moment.
func (m *mesh) pause(until float64, nodes ...int) {
	signal := func(verb string, send func(*fleet.Process)) span {
		return m.timed(verb+brief(nodes), func() {
			for _, node := range nodes {
				send(m.running[node].Process)
			}
		})
	}
	began := signal("pause ", (*fleet.Process).Pause)
	began.to += edgeBlur / 10 // a signal takes a moment to stop every thread
	m.at(until)
	ended := signal("resume ", (*fleet.Process).Resume)
	for _, node := range nodes {
		m.running[node].pauses = append(m.running[node].pauses, spell{began, ended})
	}
}

// cutOff parts each of some minorities from everyone else.
func (m *mesh) cutOff(sides ...[]int) { m.beginCut("cut off", false, 0, sides...) }

// mute drops only what a minority sends to the rest, and deafen only what it is sent.
func (m *mesh) mute(side []int)   { m.beginCut("mute", true, 1, side) }
func (m *mesh) deafen(side []int) { m.beginCut("deafen", true, 0, side) }

// beginCut gives the unlisted nodes the side rest on the wire, where a one-way cut drops what side 0 sends.
func (m *mesh) beginCut(what string, oneWay bool, rest int32, sides ...[]int) {
	c, wire := &cut{side: sidesOf(sides...)}, lab.Cut{OneWay: oneWay}
	for node := range m.plan.Records {
		wire.Side = append(wire.Side, int32(c.side[node])^rest)
	}
	for _, side := range sides {
		what += " " + brief(side)
	}
	c.spell = spell{m.timed(what, func() { m.healers[c] = m.net.Cut(wire) }), never}
	m.cuts = append(m.cuts, c)
}

func (m *mesh) lastCut() *cut     { return m.cuts[len(m.cuts)-1] }
func (m *mesh) heal()             { m.healCut(m.lastCut()) }
func (m *mesh) healBy(act func()) { m.lastCut().ended = m.timed("heal", act) }

func (m *mesh) healCut(c *cut) {
	c.ended = m.timed(fmt.Sprintf("heal the cut of %.3f", c.began.from), func() { m.letPacketsFlow(c) })
}

func (m *mesh) letPacketsFlow(c *cut) {
	m.healers[c]()
	delete(m.healers, c)
}

// move gives nodes new addresses, whether they run or not.
func (m *mesh) move(nodes ...int) {
	moved := m.timed("move "+brief(nodes), func() {
		for _, node := range nodes {
			m.net.Move(node)
		}
	})
	for _, node := range nodes {
		m.changeLine(node, func(l *line) { l.moves = append(l.moves, moved) })
	}
}

// lose drops a share of all packets from now on.
func (m *mesh) lose(share float64) {
	changed := m.timed(fmt.Sprint("lose ", share), func() {
		m.liftLoss()
		m.liftLoss = m.net.Impose(lab.Condition{Kind: lab.DoSetLoss, Share: share})
	})
	if last := len(m.heavyLoss) - 1; last >= 0 && m.heavyLoss[last].ended == never {
		m.heavyLoss[last].ended = changed
	}
	if share >= 0.02 {
		m.heavyLoss = append(m.heavyLoss, spell{changed, never})
	}
}

// image is a copy of a node's disk.
type image struct {
	files map[string][]byte
	disk
	origin string
}

func (m *mesh) imageOf(node int) image {
	img := image{map[string][]byte{}, m.disks[node], fmt.Sprintf("node %d at %.3f", node, m.now())}
	img.copied = &diskCopy{node: node, taken: m.now()}
	for _, name := range []string{"record", "token", "state", "keys", "keys.spare", "revisions", "join", "accepted"} {
		if data, err := os.ReadFile(filepath.Join(m.dataDir(node), name)); !os.IsNotExist(err) {
			must(m.t, err)
			img.files[name] = data
		}
	}
	return img
}

// flash replaces the disks of stopped nodes. The zero image is an empty disk.
func (m *mesh) flash(img image, nodes ...int) {
	m.t.Logf("flash %s with the disk of %s", brief(nodes), cmp.Or(img.origin, "no one"))
	if c := img.copied; c != nil {
		img.copied = &diskCopy{c.node, c.taken, m.now()}
	}
	for _, node := range nodes {
		must(m.t, os.RemoveAll(m.dataDir(node)))
		must(m.t, os.Mkdir(m.dataDir(node), 0o700))
		for name, data := range img.files {
			must(m.t, os.WriteFile(filepath.Join(m.dataDir(node), name), data, 0o600))
		}
		m.forgetFlashWrites(node)
		m.disks[node] = img.disk
	}
}

// setClock makes the wall clock of a node wrong, from its next start or, if it already is, at once.
func (m *mesh) setClock(node int, offset time.Duration) {
	name := fmt.Sprint("clock", node)
	must(m.t, os.Rename(m.writeFile(name+".new", offset.String()), m.path(name)))
	m.env[node] = []string{"TIDEPOOL_LAB_CLOCK=" + m.path(name)}
	m.changeLine(node, func(l *line) { l.clockErrors = append(l.clockErrors, float64(offset)/float64(m.length)) })
}

func (m *mesh) acceptLosses(node int) {
	m.accepted = append(m.accepted, word{m.timed("accept losses", func() { m.command(node, "", "accept-losses") }), node})
}

// revise hands one node the next revision, which applies from the epoch with a given end.
func (m *mesh) revise(node int, q *questions, end float64) {
	number := len(m.revisions)
	sign := []string{"revision", "sign", m.writeFile("new.toml", m.head+q.toml()), "--mesh", m.path("mesh.toml"),
		"--signing-key", m.path("audit.key"), "--number", fmt.Sprint(number), "--from-epoch", fmt.Sprint(m.epochID(end))}
	for name := range m.revisions[number-1].numbers {
		if _, kept := q.numbers[name]; !kept {
			sign = append(sign, "--remove", name)
		}
	}
	signed := m.mustRun("", m.program, sign...).stdout
	submitted := m.timed(fmt.Sprintf("submit revision %d to node %d", number, node), func() { m.command(node, signed, "revision", "submit", "-") })
	m.revisions = append(m.revisions, revision{q, m.epochID(end), node, submitted})
}

// rotation is the steps that replace the mesh's first key.
type rotation struct{ install, use, retire func(nodes []int) }

func (m *mesh) newKey() (text, fingerprint string) {
	o := m.mustRun("", m.program, "key", "new")
	return strings.TrimSpace(o.stdout), regexp.MustCompile(`[0-9a-f]{8}`).FindString(o.stderr)
}

func (m *mesh) planRotation() rotation {
	key, fingerprint := m.newKey()
	old := strings.Fields(m.mustRun("", m.program, "key", "list", "--http", httpAddr(0)).stdout)[0]
	step := func(stdin, verb, operand string) func([]int) {
		return func(nodes []int) {
			m.timed(fmt.Sprint("key ", verb, " ", brief(nodes)), func() {
				for _, node := range nodes {
					m.command(node, stdin, "key", verb, operand)
				}
			})
		}
	}
	return rotation{step(key, "install", "-"), step("", "use", fingerprint), step("", "retire", old)}
}

// startStranger starts a node that asks to join with other credentials. The history does not know
// it, so an answer that counts it is wrong. The result checks that it has been told nothing, and stops it.
func (m *mesh) startStranger(node int, head string) (check func()) {
	return m.startWithFile(node, head+m.revisions[0].toml())
}

func (m *mesh) startWithFile(node int, text string) (check func()) {
	p := m.spawn(node, m.writeFile(fmt.Sprintf("stranger%d.toml", node), text), m.drawRecord(node), m.contactsAmong(m.neighbours(node)))
	return func() {
		defer p.Kill()
		if o := m.run("", m.program, "stats", "--http", httpAddr(node)); o.exit != 3 {
			m.t.Errorf("stranger %d: stats gave %+v, want exit code 3", node, o)
		}
	}
}
