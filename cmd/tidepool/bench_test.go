package main

import (
	"testing"

	"tidepool.example/tidepool"
)

func BenchmarkCommands(b *testing.B) {
	m := newMesh(b)
	r := m.grow(20)[1]
	b.Run("stats", func(b *testing.B) {
		for b.Loop() {
			r.query("stats")
		}
	})
	b.Run("record set", func(b *testing.B) {
		for b.Loop() {
			r.change("record", "set", "loss=0.01")
		}
	})
	b.Run("start to first answer", func(b *testing.B) {
		for b.Loop() {
			joiner := m.start(m.plan(10, r))
			joiner.awaitStats("answered", func(*tidepool.Answer) bool { return true })
			joiner.Leave()
		}
	})
}

func BenchmarkAskUnderSeats(b *testing.B) {
	r := newSeatsMesh(b).grow(20)[1]
	r.awaitStats("counted all", func(a *tidepool.Answer) bool { return exactly(a, 20) })
	for b.Loop() {
		r.change("ask", "mean(uplink_mbps) by region")
	}
}
