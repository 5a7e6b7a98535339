package main

import "testing"

func TestTheHeapIsHeldTo100GBFor4MillionUnlessTheyNeedMore(t *testing.T) {
	const nodes, gb = 4_000_000, 1e9
	if limit := heapLimit(nodes, 50*gb); limit > 95*gb || limit < 80*gb {
		t.Errorf("with 50 GB live, the limit is %d", limit)
	}
	if limit := heapLimit(nodes, 120*gb); limit < 140*gb {
		t.Errorf("with 120 GB live, the limit is %d, and the run would only collect", limit)
	}
}
