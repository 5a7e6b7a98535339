package demo

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

// player sits at a running demo's terminal.
type player struct {
	t        *testing.T
	keyboard io.Writer
	screen   chan string
	seen     strings.Builder
}

// play starts a demo of four nodes in Ash and three in Elm. It must end without an error.
func play(t *testing.T) *player {
	testenv.Punctual(t)
	csv := filepath.Join(t.TempDir(), "lines.csv")
	if err := os.WriteFile(csv, []byte("speed,town\n10,Ash\n20,Ash\n30,Ash\n40,Ash\n50,Elm\n60,Elm\n70,Elm\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	commands, keyboard := io.Pipe()
	screen, out := io.Pipe()
	p := &player{t: t, keyboard: keyboard, screen: make(chan string, 10_000)}
	options := Options{Program: testenv.Tidepool(t), Records: csv, Commands: commands}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, options, out); out.Close() }()
	go func() {
		defer close(p.screen)
		for lines := bufio.NewScanner(screen); lines.Scan(); {
			p.screen <- lines.Text()
		}
	}()
	t.Cleanup(func() {
		cancel()
		keyboard.Close()
		if err := <-ended; err != nil || excusedAMiss(&p.seen) {
			t.Errorf("%v\n%s", err, &p.seen)
		}
	})
	return p
}

// sees reads on until each pattern in turn has matched a line, and returns the last one's groups.
func (p *player) sees(patterns ...string) (groups []string) {
	p.t.Helper()
	for _, pattern := range patterns {
		for groups = nil; groups == nil; {
			line, ok := <-p.screen
			if !ok {
				p.t.Fatalf("no match for %q in\n%s", pattern, &p.seen)
			}
			fmt.Fprintln(&p.seen, line)
			groups = regexp.MustCompile(pattern).FindStringSubmatch(line)
		}
	}
	return groups
}

func (p *player) types(command string) { fmt.Fprintln(p.keyboard, command) }

func routers(n int) string { return fmt.Sprintf(`routers +%d ± 0 +%[1]d$`, n) }

func TestKillingARegionAndRestartingIt(t *testing.T) {
	t.Parallel()
	p := play(t)
	p.sees(`7 +Elm +http://127`, routers(7))
	p.types("kill oak")
	p.types("KILL elm")
	p.sees("Cannot kill: no running node", "Killed 3 of 7", "scope +partition", routers(4))
	p.types("restart")
	p.types("add")
	p.sees("Started node 8", routers(8), "the bounds of 8 contain")
}

func TestCuttingTheMeshAndHealingIt(t *testing.T) {
	t.Parallel()
	p := play(t)
	p.sees(routers(7), `true mean speed \(\|\) of 40:`, `round +\d+ +\| +(39\.9|40)\S* to (39\.9|40)`)
	p.types("cut Elm")
	p.sees("Cut off 3 of 7", "side with 3 nodes", routers(3), "3 of 3 nodes answered; the bounds of 3")
	p.types("heal")
	p.sees("Healed", "scope +whole", routers(7))
}

func TestAGuestAndAChangedRecordAreNotBlamedOnTheNodes(t *testing.T) {
	t.Parallel()
	p := play(t)
	hint := p.sees(`node --mesh (\S+) --data (\S+) --join (\S+)`)
	meshPath, dir, first := hint[1], hint[2], hint[3]
	guests := fleet.New(testenv.Tidepool(t))
	t.Cleanup(guests.Close)
	guest, err := guests.Start(fleet.Node{Mesh: meshPath, Dir: dir, Listen: "127.0.0.1:0", HTTP: "127.0.0.1:0", Join: []string{first}})
	if err != nil {
		t.Fatal(err)
	}
	p.sees("the nodes count 8 routers. Not checked")
	guest.Leave()

	token, err := store.ReadToken(filepath.Join(dir, "..", "node-1"))
	if err == nil {
		_, err = tidepool.Client{Addr: first, Token: token}.PatchRecord(t.Context(), []byte(`{"speed": 17}`))
	}
	if err != nil {
		t.Fatal(err)
	}
	checkRow(t, p.sees("node 1 got a new record", row("speed mean", 41)), 41)
}

func TestEstimatesAreDrawnClosingInOnTheTruth(t *testing.T) {
	q, err := mesh.ParseQuestions([]byte(`fields.speed.type = "number"`))
	if err != nil {
		t.Fatal(err)
	}
	var records []mesh.Record
	var turns []tidepool.Gossip
	for _, rounds := range [][]float64{{0, 15, 20}, {35, 25, 20}, {20}} {
		records = append(records, mesh.NewRecord(map[string]mesh.Value{"speed": mesh.Number(20)}))
		turns = append(turns, tidepool.Gossip{Fields: map[string]tidepool.Mass{"speed": {Rounds: rounds}}})
	}
	var out strings.Builder
	want := `
  round  1  ====================|===============  0 to 35
  round  2                 =====|=====            15 to 25
  round  3                      |                 20 to 20
`
	if !printEstimates(&out, q, records, turns) || !strings.Contains(out.String(), want) {
		t.Errorf("got\n%s", &out)
	}
}

func TestNoNodeStartsInTheInstantOfAnotherChange(t *testing.T) {
	made := 0
	change := func() error { made++; return nil }
	s := &show{
		Options:   Options{Nodes: 8, Churn: MaxChurn, Epoch: shortEpoch},
		localMesh: &localMesh{running: []member{{Process: &fleet.Process{}}}},
		pending:   []func() error{change, change},
	}
	for _, want := range [][2]int{{1, 0}, {2, 0}, {2, 2}} {
		if p, err := s.prepare(1); err != nil || [2]int{made, p.replaced} != want {
			t.Fatalf("%d changes and %d replaced, want %v; %v", made, p.replaced, want, err)
		}
	}
}
