package sim

import "testing"

func TestOpenBriefCutsCostNoID(t *testing.T) {
	expectBugs(t, []openBug{
		{number: 1582, file: open + "building-drops-over-the-end", seeds: 40, shows: answersUnder(0.8)},
		{number: 2336, file: open + "cut-as-each-pass-starts", seeds: 40, shows: answersUnder(0.6)},
	}, (*testing.T).Errorf)
}
