package mixing_test

import (
	"bytes"
	"testing"
	"time"

	"tidepool.example/tidepool/internal/protocol/wire"
)

// listAmid asks for a list of all routers while every swap of the seal has its marks replaced, and counts the values served.
func listAmid(t *testing.T, marks string) (values int, exact bool) {
	w, ask := askedMesh(t, setting{Routers: 12, Turn: 1, Latency: 20 * time.Millisecond})
	w.runUntil(passStart - epoch/4)
	ask("top 12 loss")
	w.meddle = func(p packet) []time.Duration {
		if swap, ok := wire.Decode(p.payload).(*wire.Seal); ok {
			swap.Held = marks
			wire.Encode(swap, func(whole []byte) { p.payload = bytes.Clone(whole) })
			w.after(w.Latency, p.deliver)
			return nil
		}
		return []time.Duration{0}
	}
	w.runUntil(end + epoch/3)
	answer := w.routers[0].node.Asks()[0].Answer
	if answer == nil {
		t.Fatal("the question has no answer")
	}
	column := answer.Table().Groups[0].Columns[0]
	return len(column.Top), column.Exact
}

func TestTheSealStrikesUnmarkedItemsUnlessAMixerMarksNone(t *testing.T) {
	t.Parallel()
	if values, exact := listAmid(t, "\x01"); values != 1 || exact {
		t.Errorf("a mixer that learns of no other's record lists %d values, exact: %v", values, exact)
	}
	if values, exact := listAmid(t, ""); values != 12 || !exact {
		t.Errorf("among mixers of b1624841 it lists %d values, exact: %v", values, exact)
	}
}
