package fleet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Ports are drawn below every system's ephemeral range, so that no outgoing
// connection can take one between its choice and its use, or during a restart.
// Nor can another fleet: a process takes them in blocks, and keeps the first port of each bound until it ends.
const (
	firstPort = 16384
	portCount = 16384
	blockSize = 128
)

var ports = struct {
	sync.Mutex
	offset, tried int
	claims        []net.PacketConn
}{offset: blockSize * rand.IntN(portCount/blockSize)}

// FreeAddress returns a loopback HOST:PORT that is free for both UDP and TCP,
// and that it has returned neither in this process nor in another that still runs.
func FreeAddress() (string, error) {
	ports.Lock()
	defer ports.Unlock()
	defer holdForks()()
	for ports.tried < portCount {
		addr := fmt.Sprintf("127.0.0.1:%d", firstPort+(ports.offset+ports.tried)%portCount)
		if ports.tried++; ports.tried%blockSize == 1 {
			claimBlock(addr)
		} else if isFree(addr) {
			return addr, nil
		}
	}
	return "", errors.New("no free loopback port is left")
}

// claimBlock takes the block that begins at addr, or skips it.
func claimBlock(addr string) {
	claim, err := net.ListenPacket("udp", addr)
	if err != nil {
		ports.tried += blockSize - 1
		return
	}
	ports.claims = append(ports.claims, claim)
}

func isFree(addr string) bool {
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return false
	}
	defer udp.Close()
	tcp, err := net.Listen("tcp", addr)
	return err == nil && tcp.Close() == nil
}
