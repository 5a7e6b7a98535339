package main

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/daemon"
	"tidepool.example/tidepool/internal/envelope"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/testenv"
)

func TestHostName(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	founder, joiner := m.plan(10), m.plan(30)
	founder.Join = []string{strings.Replace(founder.Listen, "127.0.0.1", "localhost", 1)}
	joiner.Join = founder.Join
	first := m.start(founder)
	first.change("found")
	first.awaitAnswer(1, 10)
	m.start(joiner).awaitAnswer(2, 20)
}

func TestIPv6(t *testing.T) {
	t.Parallel()
	probe, err := net.ListenPacket("udp", "[::1]:0")
	testenv.Need(t, err == nil, "IPv6 on loopback")
	probe.Close()
	m := newMesh(t)
	var routers []*router
	for i := range 3 {
		plan := m.plan(10*(i+1), routers...)
		plan.Listen = strings.Replace(plan.Listen, "127.0.0.1", "[::1]", 1)
		plan.HTTP = plan.Listen
		routers = append(routers, m.start(plan))
	}
	routers[2].awaitAnswer(3, 20)
}

func TestMeshesThatShareAKeyAndAddressesDoNotMerge(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(2)
	before := routers[0].awaitAnswer(2, 15)
	plan := m.plan(99, routers...)
	plan.Mesh = m.edited("other.toml", `name = "tidepool"`, `name = "other"`)
	stranger := m.start(plan)
	stranger.awaitProblem("no_peers")
	routers[0].servedEveryEpoch(before, 2)
	stranger.awaitStatus("went unanswered", func(s tidepool.Status) bool {
		return s.Traffic.SentPackets > 0 && s.Traffic.ReceivedPackets+s.Rejected["wrong_key"]+s.Rejected["junk"] == 0
	})
}

func TestANameThatOnlyLooksTheSameIsExplained(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	var routers []*router
	for _, name := range []string{`caf\u00e9`, `cafe\u0301`} {
		plan := m.plan(10, routers...)
		plan.Mesh = m.edited(name+".toml", `name = "tidepool"`, `name = "`+name+`"`)
		routers = append(routers, m.start(plan))
	}
	routers[1].awaitProblem("no_peers")
	contains(t, routers[0].query("status"), `spelled "caf\u00e9"`, "NFD")
	contains(t, routers[1].query("status"), `spelled "cafe\u0301"`, "NFD")
	if composed, decomposed := routers[0].Log(), routers[1].Log(); strings.Contains(composed, "NFD") || !strings.Contains(decomposed, "NFD") {
		t.Errorf("only the second should warn:\n%s\n%s", composed, decomposed)
	}
}

func TestPausedRouterServesNothingStaleAndSitsOutItsEpochs(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(4)
	routers[3].Pause()
	paused := time.Now()
	routers[0].servedEveryEpoch(routers[0].awaitAnswer(3, 20), 3)
	time.Sleep(time.Until(paused.Add(m.epoch))) // its last answer has then expired, whatever the step
	routers[3].Resume()
	if a, err := routers[3].Stats(t.Context()); err == nil && !exactly(a, 3) {
		t.Errorf("after a long pause it served count %+v for epoch %d", a.Count, a.Epoch.ID)
	}
	routers[3].awaitAnswer(4, 25)
}

func TestBadClocksDoNotMoveTheEpochs(t *testing.T) {
	t.Parallel()
	m := newMesh(t)
	routers := m.grow(3)
	for problem, offset := range map[string]string{"clock_unset": "-480000h", "clock_wrong": "87600h"} {
		plan := m.plan(20, routers[0])
		plan.Env = []string{daemon.ClockFaultVariable + "=" + m.write(problem, offset)}
		r := m.start(plan)
		r.awaitProblem(problem)
		routers = append(routers, r)
	}
	for _, r := range routers {
		if end := r.awaitAnswer(5, 20).Epoch.End; time.Since(end).Abs() > patience {
			t.Errorf("%s served an epoch that ends at %v", r.Addr, end)
		}
	}
}

// Not parallel: on a small machine the flood would starve the other tests' meshes.
func TestFloodsCostNoAnswer(t *testing.T) {
	m := newMesh(t)
	routers := m.grow(4)
	victim, before := routers[0], routers[0].awaitAnswer(4, 25)
	ctx, stop := context.WithCancel(t.Context())
	var floods sync.WaitGroup
	defer floods.Wait()
	defer stop()

	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}
	for i := range 100 {
		url := "http://" + victim.Addr + []string{"/v1/stats", "/metrics", "/v1/status", "/v1/history"}[i%4]
		floods.Go(func() {
			for ctx.Err() == nil {
				if response, err := client.Get(url); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
			}
		})
	}
	junk, err := net.Dial("udp", victim.Node.Listen)
	must(t, err)
	defer junk.Close()
	file, err := mesh.Load(m.file)
	must(t, err)
	mark := 0xd0 | byte(envelope.NewBox(file, file.Keys()).Format())
	floods.Go(func() {
		rng, datagram := rand.NewChaCha8([32]byte{}), make([]byte, 1300)
		for ctx.Err() == nil {
			for range 20 {
				_, _ = rng.Read(datagram)
				datagram[0] = mark // the long envelope's mark, so that each costs a decryption
				_, _ = junk.Write(datagram[:1+rng.Uint64()%1300])
			}
			time.Sleep(time.Millisecond) // up to 100 Mbit/s, a router's whole link
		}
	})
	routers[1].servedEveryEpoch(before, 4)
	routers[2].servedEveryEpoch(before, 4)
	victim.servedEveryEpoch(before, 4)
	victim.awaitStatus("counted the junk", func(s tidepool.Status) bool { return s.Rejected["junk"] > 0 && s.Rejected["wrong_key"] > 1000 })
}
