package api

import (
	"reflect"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/protocol"
	"tidepool.example/tidepool/internal/tally"
)

func TestGossipGivesTheLatestTurnOrWhyThereIsNone(t *testing.T) {
	node, client := servingFourLines(t)
	send(t, client, "GET", "/v1/gossip", "").want(t, 404, "no turn at mixing yet")
	node.change(func() { node.adjust = func(s *tidepool.Status) { s.NotMixing = "its line loses too much" } })
	send(t, client, "GET", "/v1/gossip", "").want(t, 404, "its line loses too much")

	turn := tidepool.Gossip{
		Epoch: EpochOf(firstEpoch, testSchedule), Exchanges: 3, Partners: 2,
		Fields: map[string]tidepool.Mass{"uplink_mbps": {Value: 12.5, Weight: 0.5, Estimate: 25, Rounds: []float64{15, 27.5, 25}}},
	}
	node.change(func() { node.turn = &turn })
	if got := must(client.Gossip(t.Context())); !reflect.DeepEqual(got, turn) {
		t.Errorf("got %+v, want %+v", got, turn)
	}
	send(t, connect(t, node.server().ReadOnlyHandler()), "GET", "/v1/gossip", "").want(t, 403)
}

func TestGossipHasAFieldOfWhichTheNodeHoldsNothing(t *testing.T) {
	node, client := servingFourLines(t)
	turn := GossipOf(&protocol.Turn{
		Epoch: firstEpoch, Estimates: []tally.Estimate{{Name: "loss"}, {Name: "uplink_mbps", Value: 10, Weight: 0.5}}, Rounds: [][]float64{nil, {20}},
	}, testSchedule)
	node.change(func() { node.turn = &turn })
	send(t, client, "GET", "/v1/gossip", "").want(t, 200, `"loss":{"value":0,"weight":0,"estimate":null}`, `"estimate":20`)
}
