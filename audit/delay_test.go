//go:build linux

package audit

import (
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// carry routes the peers' packets through this process, which delivers a copy after each of the delays that it draws.
func (n *network) carry(delays func() []time.Duration) {
	var fd int
	var err error
	n.inside(func() { fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0) })
	must(n.t, err)
	request, err := unix.NewIfreq("slow")
	must(n.t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(n.t, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	device := os.NewFile(uintptr(fd), "slow")
	n.t.Cleanup(func() { device.Close() })
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			size, err := device.Read(buffer)
			if err != nil {
				return
			}
			packet := slices.Clone(buffer[:size])
			for _, delay := range delays() {
				time.AfterFunc(delay, func() { _, _ = device.Write(packet) }) // it fails once the scenario is over
			}
		}
	}()
	n.mustRun("", "sh", "-ec", "cd /proc/sys/net/ipv4/conf; echo 1 >slow/accept_local; echo 0 >slow/rp_filter; echo 0 >all/rp_filter")
	n.mustRun(`link set slow txqueuelen 10000 up
		route add default dev slow table 100
		rule add pref 1 iif lo to 198.18.0.0/16 lookup 100
		rule add pref 2 lookup local
		rule del pref 0
		`, "ip", "-batch", "-")
}

// slowLinks delays and reorders every packet, repeats some at once and some up to two epochs later,
// and then has crashes, a cut and a flapping link.
func slowLinks(m *mesh) {
	rng := rand.New(rand.NewPCG(m.rng.Uint64(), 0))
	var carried atomic.Bool
	m.net.carry(func() []time.Duration {
		carried.Store(true)
		draw := func(most time.Duration) time.Duration {
			return 10*time.Millisecond + time.Duration(rng.Int64N(int64(most)))
		}
		delays := []time.Duration{draw(30 * time.Millisecond)}
		switch rng.IntN(40) {
		case 0:
			return append(delays, draw(30*time.Millisecond))
		case 1:
			return append(delays, draw(2*m.length))
		}
		return delays
	})
	m.lose(0.019)
	for i, offset := range []float64{-0.045, 0.04, 0.11} {
		m.at(4 + 2*float64(i) + offset)
		m.kill(outlier)
		m.wait(0.1, 0.6)
		m.start(outlier)
	}
	m.at(m.between(11, 11.5))
	m.directions()[m.rng.IntN(3)](m.minority(3, 6))
	m.wait(3, 3.5)
	m.heal()
	m.wait(3.3, 3.8)
	side := m.minority(1, 3)
	for range 8 {
		m.cutOff(side)
		m.wait(0.06, 0.1)
		m.heal()
		m.wait(0.1, 0.15)
	}
	m.wait(3.3, 3.3)
	if !carried.Load() {
		m.t.Error("no packet was delayed")
	}
}
