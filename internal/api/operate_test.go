package api

import (
	"context"
	"testing"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// overtaken is a node whose record another writer has always replaced by the time that it is read.
type overtaken struct{ *fakeNode }

func (overtaken) Record() mesh.Record { return mesh.Record{} }

func TestAWriteIsAnsweredWithItsOwnRecord(t *testing.T) {
	client := connect(t, NewServer(Config{Node: overtaken{newFakeNode(t)}, Token: tokenOf(testToken), Log: quiet}).Handler())
	for _, write := range []func(context.Context, []byte) (tidepool.Values, error){client.PutRecord, client.PatchRecord} {
		if got, err := write(t.Context(), []byte(`{"uplink_mbps": 5}`)); got["uplink_mbps"] != 5.0 {
			t.Errorf("got %v, %v", got, err)
		}
	}
}
