package daemon

import (
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAListenerFollowsAnInterfaceThatIsMadeAnew(t *testing.T) {
	t.Parallel()
	sh := onOwnNetwork(t)
	const makeLAN = "ip link add name lan type bridge; ip addr add 192.0.2.1/24 dev lan; ip link set lan up"
	sh("ip link set lo up; " + makeLAN)
	l, err := listenOnDevice(":7442", "lan", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	reaches := func(host string) bool {
		conn, err := net.DialTimeout("tcp", host+":7442", time.Second)
		return err == nil && conn.Close() == nil
	}
	if sh("ip link del lan; " + makeLAN); reaches("192.0.2.1") {
		t.Fatal("the old socket serves the new interface, so this proves nothing")
	}
	namespace, err := unix.Open("/proc/thread-self/ns/net", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(namespace)
	go func() {
		runtime.LockOSThread()
		for unix.Setns(namespace, unix.CLONE_NEWNET) == nil && !reaches("192.0.2.1") && t.Context().Err() == nil {
			time.Sleep(deviceCheck / 10)
		}
	}()
	defer time.AfterFunc(10*deviceCheck, func() { l.Close() }).Stop()
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	if conn.Close(); reaches("127.0.0.1") {
		t.Error("it serves another interface too")
	}
}
