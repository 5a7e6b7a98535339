package api

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"tidepool.example/tidepool/internal/testenv"
)

func TestOpenAHiddenGroupsValueCannotBeHadBySubtraction(t *testing.T) {
	n := newFakeNode(t)
	uplink := AnswerOf(n.result(firstEpoch, fourLines, nil), testSchedule).Fields["uplink_mbps"]
	north, south := uplink.By["region"]["north"], uplink.By["region"]["south"]
	if south.Mean != nil {
		t.Fatalf("a group of one shows %+v", south)
	}
	var failure error
	if rest := uplink.Sum.Value - north.Sum.Value; math.Abs(rest-40) < 1 {
		failure = fmt.Errorf("the only router of the south has %.0f", rest)
	}
	testenv.KnownBug(t, 2309, failure)
}

func TestOpenTheLANCannotReadARoutersRecord(t *testing.T) {
	neighbour := connect(t, newFakeNode(t).server().ReadOnlyHandler())
	neighbour.Token = ""
	var failure error
	if record, _ := neighbour.Record(t.Context()); len(record) > 0 {
		failure = errors.New("it needs no token")
	}
	testenv.KnownBug(t, 2311, failure)
}
