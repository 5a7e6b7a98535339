package fleet

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func freeAddresses(t *testing.T, count int) (addresses []string) {
	t.Helper()
	for range count {
		addr, err := FreeAddress()
		if err != nil || slices.Contains(addresses, addr) {
			t.Fatalf("got %q, %v after %d addresses", addr, err, len(addresses))
		}
		addresses = append(addresses, addr)
	}
	return addresses
}

// The test runs itself as a second process, which has drawn the same first port.
func TestAddressesAreDistinctEvenBetweenProcesses(t *testing.T) {
	const variable = "FLEET_TEST_OFFSET"
	if _, err := fmt.Sscan(os.Getenv(variable), &ports.offset); err == nil {
		fmt.Println(strings.Join(freeAddresses(t, 2*blockSize), " "))
		return
	}
	own := freeAddresses(t, 2*blockSize)
	other := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	other.Env = append(os.Environ(), fmt.Sprint(variable, "=", ports.offset))
	out, err := other.Output()
	theirs := strings.Fields(string(out))
	if err != nil || len(theirs) < len(own) {
		t.Fatalf("%v: %s", err, out)
	}
	if i := slices.IndexFunc(own, func(addr string) bool { return slices.Contains(theirs, addr) }); i >= 0 {
		t.Errorf("both got %s", own[i])
	}
}

func TestAnAddressIsFreeAtOnceWhileChildrenStart(t *testing.T) {
	testenv.Need(t, runtime.GOOS == "linux", "Linux")
	child := testenv.NeedProgram(t, "true")
	ctx, stop := context.WithCancel(t.Context())
	var forking sync.WaitGroup
	defer forking.Wait()
	defer stop()
	forking.Go(func() {
		for ctx.Err() == nil {
			_ = exec.CommandContext(ctx, child).Run() // only the fork matters
		}
	})
	for range 500 {
		listener, err := net.Listen("tcp", freeAddresses(t, 1)[0])
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
	}
}
