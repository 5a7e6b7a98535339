package seat

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/engine/submit"
	"tidepool.example/tidepool/internal/engine/wire"
)

// rivalProposals has the first two keepers each take the other for dead, and propose another router in its place.
func rivalProposals(keepers int) (b *harness, old wire.Config) {
	ids := []wire.ID{1, 2, 3, 4, 5, 6, 7}[:keepers+2]
	b = newHarness(ids...)
	old = b.config("", []int{0, 1, 2, 3, 4}[:keepers]...)
	b.seat(old)
	for rank, r := range b.routers[:2] {
		attendance := slices.Repeat([]submit.Attendance{submit.Prompt}, keepers)
		attendance[1-rank] = submit.Silent
		r.Review(Review{
			Pass: firstPass, Config: old.Tag(), Keepers: old.Keepers, Attendance: attendance, Routers: ids,
			Candidates: []Candidate{{b.routers[keepers+rank].peer, wire.MaxScore}},
		})
	}
	return b, old
}

// speakers lists the Configs that could read a majority in a later pass, if the new keepers took up any office that is offered them.
func speakers(b *harness, old wire.Config) (tags []uint32) {
	const later = firstPass + 5
	for _, r := range b.routers[:len(old.Keepers)] {
		config, serving := r.Home.At(later), 0
		for _, other := range b.routers {
			if config.Has(other.peer.ID) && (!old.Has(other.peer.ID) || other.Serves(later) && other.Home.At(later).Tag() == config.Tag()) {
				serving++
			}
		}
		if serving >= config.Majority() && !slices.Contains(tags, config.Tag()) {
			tags = append(tags, config.Tag())
		}
	}
	return tags
}

// A history is any order of delivering some packets, and of the moment at which the proposers give up. The rest are lost: that covers crashes and cuts.
func TestNoHistoryOfTwoProposalsForksALine(t *testing.T) {
	exploreProposals(t, 3, 6)
	exploreProposals(t, 4, 5)
	exploreProposals(t, 5, 5)
}

func exploreProposals(t *testing.T, keepers, longest int) {
	t.Helper()
	const givingUp = -1
	histories, renewed := 0, 0
	var explore func(history []int)
	explore = func(history []int) {
		b, old := rivalProposals(keepers)
		for _, event := range history {
			if event != givingUp {
				b.take(event).deliver()
				continue
			}
			b.wait(schedule.Period)
			for _, r := range b.routers[:len(old.Keepers)] {
				r.stepRenewal()
			}
		}
		tags := speakers(b, old)
		if len(tags) > 1 {
			t.Fatalf("after %v the seat has %d Configs that can speak", history, len(tags))
		}
		if histories++; len(tags) == 1 && tags[0] != old.Tag() {
			renewed++
		}
		for event := givingUp; event < len(b.packets) && len(history) < longest; event++ {
			if event != givingUp || !slices.Contains(history, givingUp) {
				explore(append(slices.Clip(history), event))
			}
		}
	}
	explore(nil)
	if renewed == 0 || renewed == histories {
		t.Errorf("%d of %d histories renewed the seat, so they miss a case", renewed, histories)
	}
}

func TestAPledgeEndsWhenTheProposerServesOn(t *testing.T) {
	b, old := rivalProposals(3)
	proposer, voter := b.routers[0], b.routers[2]
	b.take(slices.IndexFunc(b.packets, func(p packet) bool { return p.from == proposer && p.to == voter })).deliver()
	first := voter.office.renewal.from
	if !voter.Serves(first-1) || voter.Serves(first) {
		t.Fatal("a pledge must hold from the heirs' first pass, and no sooner")
	}
	b.wait(10 * time.Second)
	if voter.Seat.Synced(overlayTo(b.routers[1]), first, old.Tag()); voter.Serves(first) {
		t.Error("another keeper's word has ended the pledge")
	}
	if voter.Seat.Synced(overlayTo(proposer), first, old.Tag()); !voter.Serves(first) {
		t.Error("the pledge outlasts its proposal")
	}
}

func TestHeirsShareOutEveryIDAndKeepTheShape(t *testing.T) {
	splits := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newHarness(wire.ID(seed + 1)).routers[0]
		s.Turn = 1 + random.IntN(8)
		var routers []wire.ID
		var able []wire.Keeper
		for range 3 + random.IntN(400) {
			if routers = append(routers, wire.ID(random.Uint64())); len(able) < 3 || random.IntN(3) > 0 {
				able = append(able, wire.Keeper{ID: routers[len(routers)-1]})
			}
		}
		whole := wire.Config{Line: random.Uint32()}
		heirs := s.divide(whole, able, routers, wire.MaxHeirs)
		var shape, counted uint32
		for _, heir := range heirs {
			shape, counted = shape+heir.Line, counted+heir.Routers
			if len(heir.Keepers) < fewKeepers || len(heir.Keepers) > wire.MaxKeepers || slices.ContainsFunc(heir.Keepers, func(k wire.Keeper) bool { return !heir.Covers(k.ID) }) {
				t.Fatalf("seed %d: %v has the wrong keepers", seed, heir)
			}
		}
		if splits += len(heirs) - 1; shape != whole.Line || int(counted) != len(routers) || len(heirs) > wire.MaxHeirs {
			t.Fatalf("seed %d: %d heirs have line %x for %x, and %d routers for %d", seed, len(heirs), shape, whole.Line, counted, len(routers))
		}
		for range 200 {
			id := wire.ID(random.Uint64())
			if homes := slices.DeleteFunc(slices.Clone(heirs), func(c wire.Config) bool { return !c.Covers(id) }); len(homes) != 1 {
				t.Fatalf("seed %d: %x belongs to %d heirs", seed, id, len(homes))
			}
		}
	}
	if splits == 0 {
		t.Error("no seat was split")
	}
}

func TestAKeeperThatHasClaimedNeverKeepsItsOldConfigAgain(t *testing.T) {
	b := newHarness(1, 2, 3)
	old := b.config("", 0, 1, 2)
	b.seat(old)
	r := b.routers[0]
	r.claim(old.Path)
	r.resign(overlayTo(b.routers[1]), "it has met the old line")
	if r.settle(wire.Home{Current: old}); r.Role() != Seated {
		t.Errorf("its role is %d", r.Role())
	}
}
