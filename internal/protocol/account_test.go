package protocol

import (
	"math"
	"testing"
	"time"
)

func TestWhoseWordSettlesAStake(t *testing.T) {
	const thin, thick = 0.001, 0.002
	link := func(stake float64, missed passTag) reminder { return reminder{lost: 7, stake: stake, missed: missed} }
	contact := reminder{stake: thick, missed: 5}
	for what, tc := range map[string]struct {
		disk  Standing
		words []reminder
		want  float64
	}{
		"a contact":                  {Standing{}, []reminder{contact}, thick},
		"a link, then a contact":     {Standing{}, []reminder{link(thin, 9), contact}, thin},
		"a contact, then a link":     {Standing{}, []reminder{contact, link(thin, 9)}, thin},
		"the later of two links":     {Standing{}, []reminder{link(thin, 9), link(thick, 5)}, thin},
		"a link over an old disk":    {Standing{Share: 1, Stake: thick}, []reminder{link(thin, 9)}, thin},
		"a disk over an older link":  {Standing{Share: 0.5, Stake: thick, Since: 9}, []reminder{link(thin, 9)}, thick},
		"no more than the disk held": {Standing{Share: 1, Stake: thin}, []reminder{link(thick, 9)}, thin},
	} {
		n := bootTestNode(t, 100, &recorder{}, Saved{Standing: tc.disk}, testAddr(1))
		for _, r := range tc.words {
			n.recalled(r)
		}
		if got := n.pass.census().back; math.Abs(got-tc.want) > 1e-9 {
			t.Errorf("%s: it brings %v, want %v", what, got, tc.want)
		}
	}
}

func TestAStakeFromBeforeGrowthWaitsForTheLinks(t *testing.T) {
	before := whole(1000)
	cut := settled(2, group{900, before, false})
	grown := settled(3, group{900, cut, false}, group{900, cut, true})
	h := &recorder{}
	n := bootTestNode(t, 100, h, Saved{Standing: before.Standing}, testAddr(1))
	n.adoptStanding(grown, false)
	if got := n.pass.census().back; math.Abs(got-grown.Stake) > 1e-9 {
		t.Errorf("at first it brings %v, want %v", got, grown.Stake)
	}
	n.now += testEpoch
	if got := n.pass.census().back; math.Abs(got-before.Stake) > 1e-9 {
		t.Errorf("when no link has spoken it brings %v, want %v", got, before.Stake)
	}
}

func TestARestartKeepsWhatIsOwedAndEarnsNothing(t *testing.T) {
	w := newTown(t, 1, time.Minute)
	s := w.found(1000)
	stake := s[0].standing.Stake
	w.expect("an outage", 1, true, s[130:])
	missed := passTag(w.epoch)
	s = s[30:]
	rebootAndRemind := func(disk func(*Node) Saved, r reminder) {
		for i, n := range s[:100] {
			if s[i] = w.reboot(n, disk(n)); r.stake > 0 && s[i].fromEarlierRun(r) {
				s[i].recalled(r)
			}
		}
	}
	expectShare := func(what string, want float64) {
		t.Helper()
		if w.pass(s); math.Abs(s[0].standing.Share-want) > tolerance {
			t.Fatalf("%s: the share is %v, want %v", what, s[0].standing.Share, want)
		}
	}
	rebootAndRemind(func(*Node) Saved { return Saved{} }, reminder{})
	expectShare("wiped, and counted as joiners", 0.87)
	rebootAndRemind((*Node).Saved, reminder{lost: 7, stake: s[0].standing.Stake, missed: passTag(w.epoch + 1)})
	expectShare("reminded of the stakes that they had as joiners", 0.87)
	for _, what := range []string{"reminded of their first stakes", "and again"} {
		rebootAndRemind((*Node).Saved, reminder{stake: stake, missed: missed})
		expectShare(what, 0.97)
	}
}

func TestARestartedRouterRemindsItsLostLinks(t *testing.T) {
	peer := origin{id: 7, addr: addressOf(testAddr(7))}
	n, h := newTestNode(t, 100)
	n.size = 1000
	n.addLink(peer).placed = 1
	n.adoptStanding(whole(1000), true)
	n.loseLink(peer.id)
	n = bootTestNode(t, 101, h, n.Saved())
	if got := n.reminder(peer.addr); float32(got.stake) != float32(whole(1000).Stake) || got.missed != 2 {
		t.Errorf("a lost link is reminded of %+v", got)
	}
}
