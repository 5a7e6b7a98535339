package api

import (
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/protocol"
)

// side is the result for some of a mesh's usual routers, which have been short since an epoch.
func (n *fakeNode) side(e protocol.EpochID, records []mesh.Record, usual uint32, since protocol.EpochID) *protocol.Result {
	r := n.result(e, records, nil)
	r.Partition, r.UsualCount, r.Since = true, usual, since
	return r
}

func TestEveryInterfaceShowsThatARouterIsAlone(t *testing.T) {
	node, client := servingFourLines(t)
	expect := func(when string, alone bool) {
		t.Helper()
		if answer, err := client.Stats(t.Context()); err == nil && answer.Scope.Alone != alone {
			t.Errorf("%s: the scope is %+v", when, answer.Scope)
		}
		if must(client.Status(t.Context())).Alone != alone {
			t.Errorf("%s: the status does not say alone = %v", when, alone)
		}
		send(t, client, "GET", "/metrics", "").want(t, 200, `tidepool_alone{mesh="lanternmesh"} `+map[bool]string{true: "1", false: "0"}[alone])
	}
	expect("in a whole mesh", false)
	node.serve(node.side(firstEpoch+1, fourLines[:2], 4, firstEpoch+1))
	expect("on a side of two", false)
	node.serve(node.side(firstEpoch+2, fourLines[:1], 4, firstEpoch+1))
	expect("cut off", true)
	beside := node.side(firstEpoch+2, fourLines[:1], 2, firstEpoch+1)
	beside.Joining = 1
	node.serve(beside)
	expect("beside a peer that has restarted", false)
	node.serve(node.result(firstEpoch+3, fourLines[:1], nil))
	expect("as a founder whose first peer is not counted yet", false)

	node.change(func() {
		node.adjust = func(s *tidepool.Status) { s.Links, s.Problems = nil, []tidepool.Problem{{Kind: "no_contacts"}} }
	})
	node.serve(node.result(firstEpoch+4, fourLines[:1], nil))
	expect("with no contacts", true)
	node.refuse(firstEpoch + 7)
	expect("with no contacts and no answer", true)
}

func TestOnlyTheLargerSideAcceptsLossesUnforced(t *testing.T) {
	node, client := servingFourLines(t)
	post := func() response { return send(t, client, "POST", "/v1/accept-losses", "") }
	node.change(func() { node.problems = []tidepool.Problem{{Kind: "no_peers"}} })
	post().want(t, 409, "reaches no other") // though its last answer is still whole
	node.change(func() { node.problems = nil })
	node.refuse(firstEpoch + 3)
	post().want(t, 409, "no current answer")
	node.serve(node.side(firstEpoch+4, fourLines, 9, firstEpoch+4))
	post().want(t, 409, "4 of the usual 9", "--force")
	if len(node.calls) > 0 {
		t.Fatalf("a refused command reached the node: %q", node.calls)
	}
	if err := client.ForceAcceptLosses(t.Context()); err != nil {
		t.Error(err)
	}
	node.serve(node.side(firstEpoch+5, fourLines, 8, firstEpoch+4))
	post().want(t, 200)
	if len(node.calls) != 2 {
		t.Errorf("the node got %q", node.calls)
	}
}

func TestNobodyIsRankedAgainstThemselvesAndNoSideSpeaksForTheMesh(t *testing.T) {
	node, client := servingFourLines(t)
	node.change(func() { node.record = fourLines[3] }) // the only one in south
	ranks := func() response { return send(t, client, "GET", "/v1/ranks", "") }
	ranks().want(t, 200, "of routers in the mesh")
	ranks().lacks(t, "south")
	node.serve(node.side(firstEpoch+1, fourLines[1:], 9, firstEpoch+1))
	ranks().want(t, 200, "of routers in reach")
	ranks().lacks(t, "the mesh")
	send(t, client, "GET", "/v1/losses", "").want(t, 200, `"cut_off":[{`, `"unplaced":{"low":5,`)
	node.serve(node.side(firstEpoch+2, fourLines[3:], 9, firstEpoch+1))
	ranks().lacks(t, `"ranks"`)
}

func TestAPastAnswerStaysAloneWhenAPeerJoins(t *testing.T) {
	node, client := servingFourLines(t)
	node.change(func() { node.adjust = func(s *tidepool.Status) { s.Links = nil } })
	for e := range protocol.EpochID(3) {
		node.serve(node.result(firstEpoch+e, fourLines[:1], nil))
		must(client.Stats(t.Context()))
		node.change(func() { node.adjust = nil })
	}
	if scope := must(client.StatsFor(t.Context(), int64(firstEpoch))).Scope; !scope.Alone {
		t.Errorf("the scope has become %+v", scope)
	}
}
