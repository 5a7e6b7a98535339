package sim

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/mesh"
)

// These test the simulator's side of the seam to the engine of seats.

func seatsWorld(t *testing.T, f scenario.File, sabotage Sabotage, cores int) *world {
	t.Helper()
	plan, err := scenario.Expand(f, 48*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	plan.Engine = mesh.Seats
	p, err := Shipped(plan, sabotage)
	if err != nil {
		t.Fatal(err)
	}
	return newWorld(plan, p, Options{Cores: cores})
}

func playUntil(t *testing.T, w *world, lengths float64) {
	t.Helper()
	for now := -w.plan.WarmUp(); now < w.plan.Time(lengths); {
		now = w.nextStop(now)
		if err := w.advance(now); err != nil {
			t.Fatal(err)
		}
	}
}

func calmSeats(t *testing.T, nodes int) scenario.File {
	t.Helper()
	f := load(t, "loss-none")
	f.Nodes, f.Epochs, f.Turn, f.Churn, f.CalmAfter, f.Events = nodes, 1, 1, scenario.Churn{}, 0, nil
	return f
}

func TestAFaultAimedAtAFamilyHitsAllKeepersOfASeat(t *testing.T) {
	t.Parallel()
	w := seatsWorld(t, calmSeats(t, 60), NoSabotage, 1)
	playUntil(t, w, 1)
	var keepers []int
	for node := range w.hosts {
		if w.hosts[node].process.(Member).Role().Mixer {
			keepers = append(keepers, node)
		}
	}
	if hit := w.aim(scenario.AimMixers); len(hit) != len(w.hosts)/2 {
		t.Errorf("a fault aimed at all of %d keepers hit %d", len(keepers), len(hit))
	}
	for aim, least := range map[scenario.Aim]int{
		scenario.AimWinner: 1, scenario.AimLeader: 1, scenario.AimMixer: 1, scenario.AimBusiest: 1, scenario.AimMixers: 1,
		scenario.AimPair: 2, scenario.AimBackups: 2, scenario.AimFamily: 3,
	} {
		if hit := w.aim(aim); len(hit) < least || slices.ContainsFunc(hit, func(node int) bool { return !slices.Contains(keepers, node) }) {
			t.Errorf("%s hit %v, of the keepers %v", aim, hit, keepers)
		}
	}
	family := slices.Sorted(slices.Values(w.aim(scenario.AimFamily)))
	for _, node := range family {
		own := append(w.nodesAt(w.hosts[node].process.(Member).Role().Executors), node)
		if slices.Sort(own); !slices.Equal(own, family) {
			t.Errorf("%v were hit, but router %d keeps a seat of %v", family, node, own)
		}
	}
}

func TestUnderSeatsTheWitnessNamesTheRoutersThatAnAnswerCounts(t *testing.T) {
	t.Parallel()
	f := calmSeats(t, 40)
	f.Epochs, f.Churn = 3, scenario.Churn{Join: 0.1, Leave: 0.1}
	w := seatsWorld(t, f, NoSabotage, 1)
	playOut(t, w)
	counts := map[int]bool{}
	for _, a := range w.protocol.(*shipped).served {
		held := len(w.history.Held(a))
		if counts[held] = true; float64(held) != a.Count.Low {
			t.Errorf("epoch %d: the witness has %d routers, and the answer %v", a.Epoch.ID, held, a.Count)
		}
	}
	if len(counts) < 3 {
		t.Errorf("only the counts %v were served", counts)
	}
}

// If addresses came to be sent in another form, routers that could meet would pass for separate sides.
func TestUnderSeatsEachRoutersBookHasAllOfItsContacts(t *testing.T) {
	t.Parallel()
	f := calmSeats(t, 100)
	f.Lines = scenario.Lines{ReplyOnlyShare: 0.5, MappingSeconds: 30}
	w := seatsWorld(t, f, NoSabotage, 1)
	playUntil(t, w, 1)
	contacts := 0
	for router := range w.hosts {
		for _, c := range w.hosts[router].process.(*member).node.Saved().Contacts {
			if node, ok := w.nodeAt(c.Addr); !ok || !w.books[router].has(int(node)) {
				t.Errorf("router %d cannot know %v", router, c.Addr)
			}
			contacts++
		}
	}
	if contacts < 400 {
		t.Errorf("there are only %d contacts", contacts)
	}
}

// Otherwise the checker would take a router that hears its keepers for one that no reply has reached, and excuse it.
func TestAnAcknowledgementIsAReplyHoweverLateItIsSent(t *testing.T) {
	t.Parallel()
	f := calmSeats(t, 60)
	f.Turn = 10
	w := seatsWorld(t, f, NoSabotage, 1)
	playUntil(t, w, 1)
	for node := range w.hosts {
		h := &w.hosts[node]
		if silent := h.shard.now - h.repliedAt; silent > 2*w.step || len(h.asks) > 2 {
			t.Errorf("router %d has had no reply for %v, to %d asks", node, silent, len(h.asks))
		}
	}
}

func TestBreakingARuleOfSeatsGivesWrongAnswers(t *testing.T) {
	t.Parallel()
	for _, rule := range []Sabotage{NoSabotage, SabotageRows, SabotageHalf} {
		r := playOut(t, seatsWorld(t, calmSeats(t, 40), rule, 1))
		if wrong := r.WrongByKind[check.KindCoverage] + r.WrongByKind[check.KindInconsistent]; (wrong == 0) != (rule == NoSabotage) || r.AnswersChecked == 0 {
			t.Errorf("with %q broken, these of %d answers were wrong: %v", rule, r.AnswersChecked, r.WrongByKind)
		}
	}
}

// It shows only where a router that had to be in is doubted, as in about two runs of five at this loss.
func TestDroppingTheDoubtsOfSeatsGivesWrongAnswers(t *testing.T) {
	t.Parallel()
	f := load(t, "loss-60")
	for f.Nodes, f.Seed = 40, 1; f.Seed <= 30; f.Seed++ {
		if playOut(t, seatsWorld(t, f, SabotageDoubts, 1)).Wrong > 0 && playOut(t, seatsWorld(t, f, NoSabotage, 1)).Wrong == 0 {
			return
		}
	}
	t.Error("the checker found nothing wrong that is right with the doubts")
}

func TestUnderSeatsTheResultIsTheSameOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	f := load(t, "real-day")
	f.Nodes, f.Epochs = 3*nodesPerShard, 1
	if one, many := playOut(t, seatsWorld(t, f, NoSabotage, 1)), playOut(t, seatsWorld(t, f, NoSabotage, 3)); !reflect.DeepEqual(one, many) {
		t.Errorf("on one core:\n%+v\non three:\n%+v", one, many)
	}
}

// Its answer then comes with the acknowledgement of a pass that ends no epoch.
func TestAHealedMinorityAnswersOnAtALongStep(t *testing.T) {
	t.Parallel()
	f, err := scenario.Parse([]byte(`{"seed": 1, "nodes": 200, "epochs": 5, "records": {"regions": 2, "uplink": {"dist": "lognormal", "median": 18, "sigma": 1.2}},
		"network": {"delay_ms": 20, "jitter_ms": 40}, "events": [{"at": 0.1, "do": "partition", "sides": [0.7, 0.3], "for": 2.5}]}`))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := scenario.Expand(f, 48*time.Second)
	if err != nil {
		t.Fatal(err)
	}
	plan.Engine, plan.Step = mesh.Seats, 8*time.Second
	p, err := Shipped(plan, NoSabotage)
	if err != nil {
		t.Fatal(err)
	}
	report := playOut(t, newWorld(plan, p, Options{Cores: 1}))
	for _, e := range report.Epochs {
		if e.End > 2.9 && e.End < 3.4 && e.Answered < e.Eligible {
			t.Errorf("%d of %d have answered for the epoch that ends at %v", e.Answered, e.Eligible, e.End)
		}
	}
	if report.Wrong > 0 || report.AnswersChecked == 0 {
		t.Errorf("%d of %d answers were wrong", report.Wrong, report.AnswersChecked)
	}
}
