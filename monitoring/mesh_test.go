package monitoring

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
)

const (
	epoch     = 4 * time.Second
	perRegion = 4
	// patience bounds waits that only a failure would exhaust.
	patience = time.Minute
)

// regions are those of the mesh file that `tidepool init` writes.
var regions = []string{"north", "south", "east", "west"}

// localMesh is perRegion real nodes in each region, with uplinks of 10, 20, ... 160: a mean of 85, and of 65 without west.
type localMesh struct {
	t        *testing.T
	fleet    *fleet.Fleet
	file     string
	started  int
	byRegion map[string][]*fleet.Process
}

func startMesh(t *testing.T) *localMesh {
	t.Helper()
	return startMeshWith(t, strings.NewReplacer())
}

// startMeshWith edits the mesh file first.
func startMeshWith(t *testing.T, edits *strings.Replacer) *localMesh {
	t.Helper()
	testenv.Long(t)
	dir := t.TempDir()
	m := &localMesh{t: t, fleet: fleet.New(testenv.Tidepool(t)), file: filepath.Join(dir, "mesh.toml"), byRegion: map[string][]*fleet.Process{}}
	t.Cleanup(m.fleet.Close)
	check(t, os.WriteFile(m.file, []byte(edits.Replace(string(mesh.Template("lanternmesh", mesh.NewKey(), epoch, nil)))), 0o600))
	var join []string
	for i := range perRegion * len(regions) {
		region := regions[i/perRegion]
		process := m.start(m.node(join, fmt.Sprintf(`{"uplink_mbps": %d, "loss": 0.002, "region": %q}`, 10*(i+1), region)))
		m.byRegion[region] = append(m.byRegion[region], process)
		join = []string{m.byRegion["north"][0].Node.Listen}
	}
	return m
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (m *localMesh) address() string {
	m.t.Helper()
	addr, err := fleet.FreeAddress()
	check(m.t, err)
	return addr
}

func (m *localMesh) node(join []string, record string) fleet.Node {
	return fleet.Node{Mesh: m.file, Dir: filepath.Join(filepath.Dir(m.file), fmt.Sprint("node", m.started)), Listen: m.address(), HTTP: m.address(), Join: join, Record: record}
}

func (m *localMesh) start(node fleet.Node) *fleet.Process {
	m.t.Helper()
	process, err := m.fleet.Start(node)
	check(m.t, err)
	m.started++
	return process
}

// startStray starts a node whose only contact never replies.
func (m *localMesh) startStray() *fleet.Process {
	m.t.Helper()
	silent, err := net.ListenPacket("udp", "127.0.0.1:0")
	check(m.t, err)
	m.t.Cleanup(func() { silent.Close() })
	return m.start(m.node([]string{silent.LocalAddr().String()}, ""))
}

func (m *localMesh) kill(region string) {
	for _, process := range m.byRegion[region] {
		process.Kill()
	}
	for _, process := range m.byRegion[region] {
		<-process.Done()
	}
}

func (m *localMesh) restart(region string) {
	m.t.Helper()
	for i, process := range m.byRegion[region] {
		m.byRegion[region][i] = m.start(process.Node)
	}
}

// eventually waits until look returns want.
func eventually(t *testing.T, what, want string, look func() string) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for got := look(); got != want; got = look() {
		if time.Now().After(deadline) {
			t.Fatalf("%s is %q, want %q", what, got, want)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
