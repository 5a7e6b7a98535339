package sim

import (
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/protocol/wire"
)

func halfBehindNAT(t *testing.T) (w *world, hidden int32) {
	t.Helper()
	f, err := scenario.Parse([]byte(`{"seed": 40000, "nodes": 40, "epochs": 1, "records": {"uplink": {"dist": "lognormal"}},
		"network": {"delay_ms": 10, "loss": 0.3}, "lines": {"reply_only_share": 0.5, "mapping_s": 30}}`))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := scenario.Expand(f, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	protocol, err := Shipped(plan, NoSabotage)
	if err != nil {
		t.Fatal(err)
	}
	for hidden = 2; plan.Line(int(hidden)).NAT == scenario.Open; {
		hidden++
	}
	return newWorld(plan, protocol, Options{}), hidden
}

func TestARouterBehindNATKnowsOnlyTheAddressesThatItWasSent(t *testing.T) {
	w, hidden := halfBehindNAT(t)
	ip := w.hosts[1].address().Addr().AsSlice()
	long := strings.Repeat("a", 1018) // which puts the address across two fragments
	w.books[0].add(1)
	for payload, told := range map[string]bool{"nothing": false, "a" + string(ip) + "b": true, long: false, long + string(ip) + long: true} {
		clear(w.books[hidden])
		wire.Split([]byte(payload), func(datagram []byte) { w.passAddresses(&packet{to: hidden, payload: datagram}) })
		if w.couldCall(int(hidden), 1, 0) != told {
			t.Errorf("after %.20q it could call: %v", payload, !told)
		}
	}
}

// If addresses came to be sent in another form, routers that could meet would pass for separate sides.
func TestEachRoutersBookHasAllOfItsContacts(t *testing.T) {
	t.Parallel()
	w, _ := halfBehindNAT(t)
	started := &keepsMembers{Protocol: w.protocol}
	w.protocol = started
	playOut(t, w)
	contacts := 0
	for _, m := range started.members {
		for _, c := range m.node.Saved().Contacts {
			if node, ok := w.nodeAt(c.Addr); !ok || !w.books[m.index].has(int(node)) {
				t.Errorf("router %d cannot know %v", m.index, c.Addr)
			}
			contacts++
		}
	}
	if contacts < 400 {
		t.Errorf("there are only %d contacts", contacts)
	}
}

type keepsMembers struct {
	Protocol
	members []*member
}

func (k *keepsMembers) Start(boot Boot, host *Host, now time.Duration) Process {
	process := k.Protocol.Start(boot, host, now)
	k.members = append(k.members, process.(*member))
	return process
}
