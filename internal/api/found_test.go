package api

import (
	"fmt"
	"slices"
	"testing"
)

func (n *fakeNode) Found(expected uint32) (err error) {
	n.change(func() {
		if len(n.calls) > 0 {
			err = ErrInMesh
			return
		}
		n.calls = append(n.calls, fmt.Sprint("found ", expected))
	})
	return err
}

func TestFoundTakesASizeAndIsRefusedInAMesh(t *testing.T) {
	node, client := servingFourLines(t)
	for _, size := range []string{"", "0", "-3", "1,000", "2.5", "100000001", "4294967297"} {
		send(t, client, "POST", "/v1/found?expect="+size, "").want(t, 400, "from 1 to")
	}
	send(t, client, "POST", "/v1/found", `{"expect": 40}`).want(t, 400, "?expect=N")
	if err := client.Found(t.Context(), 40); err != nil {
		t.Fatal(err)
	}
	send(t, client, "POST", "/v1/found", "").want(t, 409, "already in a mesh")
	if !slices.Equal(node.calls, []string{"found 40"}) {
		t.Errorf("the node got %q", node.calls)
	}
}
