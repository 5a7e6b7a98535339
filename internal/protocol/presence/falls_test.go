package presence

import (
	"testing"

	"tidepool.example/tidepool/internal/protocol/wire"
)

func TestAFallExplainsOnlyTheSearchThatFollowsIt(t *testing.T) {
	const tenth, most, pass = 26, 160, wire.HistorySlots
	measure := history("aaaaaaaaaaaaaa")
	for name, c := range map[string]struct {
		router        string
		slot          int
		share, probes uint8
		count         float64
		want          Slots
	}{
		"a silence from the fall on":         {"aaaa---aaaaaaa", 4, tenth, 4, 1000, 0b111 << 4},
		"one from the slot before":           {"aaaa---aaaaaaa", 5, tenth, 4, 1000, 0b111 << 4},
		"one that was over":                  {"aaaa---aaaaaaa", 9, most, 0, 1000, 0},
		"one after company":                  {"aaaa-aa--aaaaa", 4, most, 0, 1000, 1 << 4},
		"a fall before the history":          {"---aaaaaaaaaaa", -3, tenth, 4, 1000, 0b111},
		"a fall as the pass begins":          {"aaaaaaaaaaaaaa", pass, tenth, 4, 1000, 1 << 13},
		"too many probes for a tenth":        {"aaaa---aaaaaaa", 4, tenth, 24, 1000, 0},
		"but not for most":                   {"aaaa---aaaaaaa", 4, most, 42, 1000, 0b111 << 4},
		"the day's blackouts":                {"aaaa---aaaaaaa", 4, 5, 0, 1e6, 0},
		"its own silence among a few":        {"aaaa---aaaaaaa", 4, tenth, 0, 12, 0},
		"another side after a small fall":    {"aaaaBbaaaaaaaa", 4, tenth, 0, 1000, 0},
		"a few that regroup after a big one": {"aaaaBbbbbaaaaa", 4, most, 0, 1000, 0b111 << 4},
	} {
		own, falls := history(c.router), wire.Falls{}
		falls[wire.EarlierSlots+c.slot] = c.share
		if got := Explained(&own, &measure, c.probes, &falls, c.count, false); got != c.want {
			t.Errorf("%s: it explains %014b, want %014b", name, got, c.want)
		}
	}
}

func TestWhereFewCanBeDialedAnyFallExplainsASearch(t *testing.T) {
	measure, falls := history("aaaaaaaaaaaaaa"), wire.Falls{wire.EarlierSlots + 4: 26}
	for _, router := range []string{"aaaa--aaaaaaaa", "aaaaBbaaaaaaaa"} {
		if own := history(router); Explained(&own, &measure, 255, &falls, 1000, true) != 0b11<<4 {
			t.Errorf("%s is not explained", router)
		}
	}
}

// The three routers that ever answered it have failed, with too few others for the mixers to see a fall.
func TestASmallFallExplainsTheSilenceOfARouterThatReachedFew(t *testing.T) {
	const twentyFifth, reachable = 10, 3
	own, measure, falls := history("aaaa--aaaaaaaa"), history("aaaaaaaaaaaaaa"), wire.Falls{wire.EarlierSlots + 4: twentyFifth}
	if Judge(&own, &measure, Hearing{Unsound: Explained(&own, &measure, reachable, &falls, 1000, true)}) == Out {
		t.Error("its search passes for proof of a dead line")
	}
	if Explained(&own, &measure, 8*reachable, &falls, 1000, true) != 0 {
		t.Error("so few failures explain the silence of many")
	}
}
