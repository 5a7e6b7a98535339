package seat

import (
	"testing"

	"tidepool.example/tidepool/internal/engine/wire"
)

// crowd has a keeper, a router of its seat, and so many that have none.
func crowd(lost int) (b *harness, keeper, seated *router) {
	ids := make([]wire.ID, 2+lost)
	for i := range ids {
		ids[i] = wire.ID(i + 1)
	}
	b = newHarness(ids...)
	b.seat(b.config("", 0))
	b.routers[1].settle(b.routers[0].Home)
	return b, b.routers[0], b.routers[1]
}

// ask has each router call another, follows all that comes of it, and counts those that then have a seat.
func (b *harness) ask(other *router, askers ...*router) (seated int) {
	for _, r := range askers {
		r.Worry()
		r.find(overlayTo(other), r.env.ID)
		for len(b.packets) > 0 {
			b.take(0).deliver()
		}
		if r.Role() == Seated {
			seated++
		}
	}
	return seated
}

func TestAKeeperAdmitsOnlySoManyInAPassAndThenLacksTheRest(t *testing.T) {
	b, keeper, _ := crowd(mostAdmitted + 20)
	first, rest := b.routers[2:][:mostAdmitted], b.routers[2+mostAdmitted:]
	if seated := b.ask(keeper, first...); seated != mostAdmitted || keeper.TurnedAway(firstPass) {
		t.Fatalf("%d were seated, and turned away is %v", seated, keeper.TurnedAway(firstPass))
	}
	if seated := b.ask(keeper, rest...); seated != 0 || !keeper.TurnedAway(firstPass) {
		t.Fatalf("%d more were seated, and turned away is %v", seated, keeper.TurnedAway(firstPass))
	}
	b.wait(schedule.Period)
	if seated := b.ask(keeper, rest...); seated != len(rest) || keeper.TurnedAway(firstPass+2) {
		t.Errorf("a pass later %d were seated, and turned away is %v", seated, keeper.TurnedAway(firstPass+2))
	}
}

func TestAPlainRouterShowsOnlyAFewTheWay(t *testing.T) {
	b, keeper, plain := crowd(3 * mostIntroduced)
	if seated := b.ask(plain, b.routers[2:]...); seated != mostIntroduced || keeper.TurnedAway(firstPass) {
		t.Errorf("%d were seated, and turned away is %v", seated, keeper.TurnedAway(firstPass))
	}
}

func TestTheWordToWaitSpreadsAndExpires(t *testing.T) {
	b, keeper, _ := crowd(mostAdmitted + 2)
	refused, told := b.routers[2+mostAdmitted], b.routers[3+mostAdmitted]
	b.ask(keeper, b.routers[2:3+mostAdmitted]...)
	b.ask(refused, told)
	told.Seeds = []wire.Address{keeper.peer.Addr}
	if told.stepSearch(); len(b.packets) > 0 || told.admit(99) == 0 {
		t.Error("a router that has been told to wait calls on, or keeps that to itself")
	}
	if b.wait(schedule.Period); told.admit(99) != 0 {
		t.Error("it still says so in the next pass")
	}
}
