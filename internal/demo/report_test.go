package demo

import (
	"testing"
	"time"
)

func TestOnlyAnAnsweredPassOfKnownRoutersIsCharted(t *testing.T) {
	start := time.Now()
	s, p, answered := &show{localMesh: &localMesh{relay: &relay{}}}, &poll{start: start}, []side{{nodes: 9, answered: 9}}
	if !s.mixedAsOne(p, answered) || s.mixedAsOne(p, []side{{nodes: 9}}) {
		t.Error("a pass is to be charted if it was answered, and not if it was refused")
	}
	if s.blurred = start.Add(time.Second); s.mixedAsOne(p, answered) {
		t.Error("a pass across a heal is charted")
	}
}
