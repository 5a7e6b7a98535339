package daemon

import (
	"fmt"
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
	testenv.Long(t)
	const epoch = 8 * time.Second
	for _, settings := range []string{"", fmt.Sprintf("engine = %q\n", mesh.Seats)} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			file := filepath.Join(t.TempDir(), "mesh.toml")
			must(os.WriteFile(file, append([]byte(settings), mesh.Reference(2, epoch, mesh.Key{1})...), 0o600))
			addr, err := fleet.FreeAddress()
			must(err)
			nodes := fleet.New(testenv.Tidepool(t))
			dir := t.TempDir()
			defer nodes.Close()
			node, err := nodes.Start(fleet.Node{Mesh: file, Dir: dir, Listen: addr, HTTP: addr, Join: []string{NoJoin}})
			must(err)
			peer, err := (&net.Dialer{}).DialContext(t.Context(), "udp", addr)
			must(err)
			defer peer.Close()
			client := tidepool.Client{Addr: addr}
			stalls := func() uint64 {
				for giveUp := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
					status, err := client.Status(t.Context())
					if err == nil || time.Now().After(giveUp) {
						must(err)
						return status.Stalls
					}
				}
			}
			const signalDelay = 20 * time.Millisecond
			for i := range 8 {
				before, length := stalls(), epoch/8+signalDelay
				node.Pause()
				if time.Sleep(signalDelay); i%2 == 1 { // a short one, which holds up a datagram
					length = epoch / 60
					_, err = peer.Write([]byte("junk"))
					must(err)
				}
				time.Sleep(length)
				node.Resume()
				for giveUp := time.Now().Add(epoch); stalls() == before; time.Sleep(10 * time.Millisecond) {
					if time.Now().After(giveUp) {
						t.Fatalf("pause %d, of %v, was not counted", i, length)
					}
				}
			}
		})
	}
}
