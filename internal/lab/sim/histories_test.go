package sim

import (
	"cmp"
	"slices"
	"testing"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/scenario"
	"tidepool.example/tidepool/internal/testenv"
)

// TestHistory plays faults that the default engine's own tests have, restated so that any engine can be given them.
func TestHistory(t *testing.T) {
	forEachFile(t, "testdata/histories", func(t *testing.T, path string, f scenario.File) {
		needFloor(t, f)
		report := simulate(t, f, NoSabotage, 1)
		if err := report.Verdict(f); err != nil {
			t.Errorf("%s\n%v\nreplay: go run ./cmd/tidepool-lab sim internal/lab/sim/%s", f.Why, err, path)
		}
	})
}

// usualFloor is the share that seats must answer in a history, unless it is in lowerFloors or its file asks for more.
const usualFloor = 0.8

// lowerFloors are for histories whose faults cost seats over a tenth of their answers. Each is four fifths of the least share in eight seeds.
var lowerFloors = map[string]float64{
	"all-clocks-leap": 0.1, "backups-are-cut-off": 0.4, "backups-crash": 0.45, "building-drops-briefly": 0.5, "crash-of-forty": 0.65,
	"family-and-a-crowd": 0.1, "family-crashes-in-turn": 0.1, "family-is-cut-off": 0.1, "few-mixers-are-cut-off": 0.35,
	"few-on-a-busy-core": 0.5, "five-sleep-in-each-half-epoch": 0.65, "four-keep-pausing": 0.45, "gateway-crashes-epochs-later": 0.55,
	"gateway-in-a-large-mesh-crashes": 0.45, "gateway-of-a-large-site-crashes": 0.4, "gateway-of-a-small-site-crashes": 0.45,
	"go-between-crashes": 0.65, "go-between-of-a-large-site-crashes": 0.6, "group-behind-a-lossy-chain": 0.45,
	"half-crash-as-two-turn-slow": 0.55, "half-move-during-a-pass": 0.65, "half-on-a-busy-core": 0.2, "heal-amid-some-loss": 0.65,
	"large-site-behind-a-slow-downlink": 0.35, "line-recovers-just-before-an-epoch": 0.65, "lines-turn-slow-as-a-mixer-crashes": 0.6,
	"pair-finds-its-side-late": 0.65, "pair-is-cut-off": 0.5, "replays-beside-a-cut": 0.4, "replies-take-two-epochs": 0.6,
	"second-cut-at-the-end": 0.65, "second-cut-at-the-end-of-many": 0.3, "silence-beside-a-fall": 0.6, "silence-where-few-are-open": 0.65,
	"site-behind-a-slow-downlink": 0.4, "site-behind-a-slow-uplink": 0.5, "site-behind-a-slower-downlink": 0.45,
	"site-behind-a-very-slow-uplink": 0.5, "site-beside-five-crashes": 0.6, "site-beside-many-crashes": 0.6,
	"slow-site-as-time-leaps-back": 0.25, "slow-site-keeps-an-old-count": 0.5,
}

// alwaysWrong is the number of seeds for a history that shows the bug in nearly all.
const alwaysWrong = 3

// wrongHistories show bug 4101 within so many seeds. At the measured rate, all of those miss it less than once in 1,000 redraws.
// A history's own seed must be right unless it is alwaysWrong, so that a rare bug cannot become a common one unseen.
var wrongHistories = map[string]uint64{
	"site-behind-a-slower-downlink": alwaysWrong, "site-behind-a-slow-uplink": 30, "slow-site-as-time-leaps-back": 10,
	"half-crash-as-two-turn-slow": alwaysWrong, "replies-take-two-epochs": alwaysWrong, "site-behind-a-very-slow-uplink": alwaysWrong,
	"group-behind-a-lossy-chain": 150, "site-hears-the-rest-amid-loss": 150, "site-of-a-third-amid-loss": 200,
	"gateway-of-a-small-site-crashes": 300, "gateway-of-a-large-site-crashes": 400,
}

// TestHistoryUnderSeats also has the large histories, and those that the default engine fails.
func TestHistoryUnderSeats(t *testing.T) {
	t.Parallel()
	for _, dir := range []string{"histories", "histories/large", "histories/open"} {
		t.Run(dir, func(t *testing.T) { forEachFile(t, "testdata/"+dir, playHistoryOnSeats) })
	}
}

func playHistoryOnSeats(t *testing.T, path string, f scenario.File) {
	t.Helper()
	report := playSeats(t, f)
	if f.Name == "building-drops-briefly" { // the six are doubts for an epoch
		testenv.KnownBug(t, 4106, answersUnder(f.MinAnswered)(report))
		f.MinAnswered = 0
	}
	f.MinAnswered = max(f.MinAnswered, cmp.Or(lowerFloors[f.Name], usualFloor))
	seeds, open := wrongHistories[f.Name]
	err := report.Verdict(f)
	if seeds == alwaysWrong {
		err = withoutCoverage(report).Verdict(f)
	}
	if err != nil {
		t.Errorf("%s\n%v\nreplay: go run ./cmd/tidepool-lab sim internal/lab/sim/%s --epoch 48s --engine seats", f.Why, err, path)
	}
	if !open {
		return
	}
	shows := finding(check.KindCoverage)
	for last := f.Seed + seeds - 1; shows(report) == nil && f.Seed < last; report = playSeats(t, f) {
		f.Seed++
	}
	testenv.KnownBug(t, 4101, shows(report))
}

// withoutCoverage is a report less the symptoms of bug 4101.
func withoutCoverage(r Report) *Report {
	r.Wrong, r.Overlooked = 0, nil
	r.Findings = slices.DeleteFunc(slices.Clone(r.Findings), func(f check.Finding) bool { return f.Kind == check.KindCoverage })
	return &r
}

// Their floors are met by the ids before the first fault.
func TestSeatsAnswerAgainOnceFamiliesStopFailing(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for _, name := range []string{"family-and-a-crowd", "family-crashes-in-turn", "family-is-cut-off"} {
		f := openBug{file: "testdata/histories/" + name}.load(t)
		f.Epochs += 2
		report := playSeats(t, f)
		if end := report.Epochs[len(report.Epochs)-1]; report.Unsound() || end.Eligible == 0 || end.Answered < end.Eligible {
			t.Errorf("%s: %d answers are wrong, and %d of %d routers answer the last id", name, report.Wrong, end.Answered, end.Eligible)
		}
	}
}

// No router is eligible while these faults last, so the floors see only the calm after them.
func TestSeatsAnswerAmidStallsAndBlackouts(t *testing.T) {
	t.Parallel()
	testenv.Long(t)
	for _, name := range []string{"crash-amid-stalls", "blackout-after-a-mixer-crashes"} {
		report := playSeats(t, openBug{file: "testdata/histories/" + name}.load(t))
		if age := report.AgeP99Seconds; age == 0 || age > report.EpochSeconds/2 {
			t.Errorf("%s: the p99 age is %v s", name, age)
		}
	}
}
