package daemon

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	must(os.WriteFile(filepath.Join(dir, "mesh.toml"), mesh.Reference(2, 2*time.Second, mesh.Key{1}), 0o600))
	program := testenv.Tidepool(t)
	addr, err := fleet.FreeAddress()
	must(err)
	node := exec.CommandContext(t.Context(), program, "node", "--data", ".", "--listen", addr, "--http", addr)
	node.Dir = dir
	log, err := node.StderrPipe()
	must(err)
	must(node.Start())
	_, err = bufio.NewReader(log).ReadString('\n')
	must(err)
	must(log.Close())

	token, err := store.ReadToken(dir)
	must(err)
	client := tidepool.Client{Addr: addr, Token: token}
	_, err = client.ChangeKey(t.Context(), tidepool.KeyInstall, "AgAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=") // logs a line
	must(err)
	must(node.Process.Signal(syscall.SIGTERM))
	must(node.Wait())
}
