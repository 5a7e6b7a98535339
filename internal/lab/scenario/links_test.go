package scenario

import (
	"strings"
	"testing"
	"time"
)

func withEvent(event string) (File, error) {
	return Parse([]byte(`{"nodes": 6, "epochs": 2, "records": {"uplink": {"dist": "lognormal", "median": 18}}, "events": [{"at": 1, "value": 1, ` + event + `}]}`))
}

func TestAgainstNarrowsAFaultToSomePaths(t *testing.T) {
	// The paths are 4 to 0, 0 to 4, 4 to 5, 4 to 2 and 0 to 1.
	paths := [][2]int{{4, 0}, {0, 4}, {4, 5}, {4, 2}, {0, 1}}
	for event, want := range map[string]string{
		`"do": "block_pairs"`:                                              "xx...",
		`"do": "block_pairs", "only": "sent"`:                              "x....",
		`"do": "delay", "only": "received", "at_least": 0.5, "up_to": 0.5`: ".d...",
	} {
		f, err := withEvent(event + `, "nodes": "4-5", "against": "0-1"`)
		if err != nil {
			t.Fatal(err)
		}
		plan, err := Expand(f, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		links, rng, got := NewLinks(plan), NewStream(1, 1), ""
		links.conditions = []int{0}
		for _, path := range paths {
			switch delays := links.Carry(&rng, path[0], path[1], nil); {
			case len(delays) == 0:
				got += "x"
			case delays[0] >= 30*time.Second:
				got += "d"
			default:
				got += "."
			}
		}
		if got != want {
			t.Errorf("%s: the paths are %s, want %s", event, got, want)
		}
	}
}

func TestMistakesAboutPathsAreNamed(t *testing.T) {
	for event, want := range map[string]string{
		`"do": "set_loss", "nodes": "1", "against": "0"`:            "only block_pairs and delay",
		`"do": "delay", "nodes": "1", "against": "mixer"`:           "numbers or ranges",
		`"do": "delay", "nodes": "1", "only": "sent"`:               "needs against",
		`"do": "delay", "nodes": "1", "against": "0", "only": "up"`: `"sent" or "received"`,
		`"do": "delay", "at_least": 2, "up_to": 1`:                  "at_least",
		`"do": "replay", "at_least": 1, "up_to": 1`:                 "only delay",
	} {
		if _, err := withEvent(event); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", event, err)
		}
	}
}
