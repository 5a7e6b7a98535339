package seat

import (
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/submit"
	"tidepool.example/tidepool/internal/engine/wire"
)

func TestKeepersAreThoseThatStrangersCanDial(t *testing.T) {
	for name, c := range map[string]struct {
		// scores are those of the routers from 2 on. Router 1 is the only keeper, and no stranger has dialled it.
		scores []uint8
		want   []wire.ID
	}{
		"it gives way to three":       {[]uint8{0, 9, 9, 9}, []wire.ID{3, 4, 5}},
		"it stays behind fewer":       {[]uint8{0, 0, 9}, []wire.ID{4, 1}},
		"among three, all of them do": {[]uint8{0, 0}, []wire.ID{1, 2, 3}},
	} {
		ids := []wire.ID{1, 2, 3, 4, 5}[:1+len(c.scores)]
		b := newHarness(ids...)
		old, keeper := b.config("", 0), b.routers[0]
		b.seat(old)
		review := Review{Pass: firstPass, Config: old.Tag(), Keepers: old.Keepers, Attendance: []submit.Attendance{submit.Prompt}, Routers: ids, Hidden: ids[:1]}
		for i, score := range c.scores {
			review.Candidates = append(review.Candidates, Candidate{b.routers[1+i].peer, score})
		}
		keeper.Review(review)
		var got []wire.ID
		for _, k := range keeper.Home.Next.Keepers {
			got = append(got, k.ID)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the next keepers are %v, want %v", name, got, c.want)
		}
	}
}

func TestASearchCallsBackARouterThatIsNoContact(t *testing.T) {
	b := newHarness(1, 2, 3)
	lost, caller := b.routers[0], b.routers[1]
	for port := range uint16(200) {
		lost.net.Learn(wire.Contact{Addr: wire.Address{IP: b.routers[2].peer.Addr.IP, Port: 1 + port}})
	}
	lost.Step()
	b.packets = nil
	caller.follow(lost.peer, caller.peer.ID)
	b.take(0).deliver()
	b.packets = nil
	for range 3 {
		b.wait(time.Second)
		lost.Step()
	}
	if !slices.ContainsFunc(b.packets, func(p packet) bool { return p.to == caller }) {
		t.Error("the only router that it has heard was not asked")
	}
}
