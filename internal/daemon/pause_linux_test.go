package daemon

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
)

func TestARealProcessCountsEachPauseThatMatters(t *testing.T) {
	testenv.Punctual(t)
	for name, settings := range map[string]string{"mixers": "", "seats": "engine = 'seats'\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pauseOften(t, settings)
		})
	}
}

// pauseOften alternates between a long pause and a short one that holds up a datagram.
func pauseOften(t *testing.T, settings string) {
	const epoch, signalDelay = 8 * time.Second, 20 * time.Millisecond
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	file, dir := filepath.Join(t.TempDir(), "mesh.toml"), t.TempDir()
	must(os.WriteFile(file, append([]byte(settings), mesh.Reference(2, epoch, mesh.Key{1})...), 0o600))
	addr, err := fleet.FreeAddress()
	must(err)
	nodes := fleet.New(testenv.Tidepool(t))
	defer nodes.Close()
	node, err := nodes.Start(fleet.Node{Mesh: file, Dir: dir, Listen: addr, HTTP: addr, Join: []string{NoJoin}})
	must(err)
	peer, err := (&net.Dialer{}).DialContext(t.Context(), "udp", addr)
	must(err)
	defer peer.Close()
	awaitStalls := func(least uint64) uint64 {
		for giveUp := time.Now().Add(time.Minute); time.Now().Before(giveUp); time.Sleep(10 * time.Millisecond) {
			if status, err := (&tidepool.Client{Addr: addr}).Status(t.Context()); err == nil && status.Stalls >= least {
				return status.Stalls
			}
		}
		t.Fatalf("it never counted %d stalls", least)
		return 0
	}
	for i := range 8 {
		before, length := awaitStalls(0), epoch/8
		node.Pause()
		time.Sleep(signalDelay)
		if i%2 == 1 {
			length = epoch / 60
			_, err = peer.Write([]byte("junk"))
			must(err)
		}
		time.Sleep(length)
		node.Resume()
		awaitStalls(before + 1)
	}
}
