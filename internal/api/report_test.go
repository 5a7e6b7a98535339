package api

import (
	"testing"
	"time"

	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/year"
)

func TestAReportGivesTheMeshOrItsGroups(t *testing.T) {
	node := newFakeNode(t)
	disk := must(store.Open(t.TempDir()))
	defer disk.Close()
	kept := year.New(disk, "m", testEpoch)
	client := connect(t, NewServer(Config{Node: node, Schedule: testSchedule, Year: kept, Log: quiet}).Handler())
	get := func(path string) response { return send(t, client, "GET", path, "") }
	get("/v1/report").want(t, 404, "none yet")

	kept.Add(AnswerOf(node.result(firstEpoch, fourLines, nil), testSchedule), node.file.Revision.Questions, false)
	kept.Keep(0, time.Time{}, false)
	kept.Add(AnswerOf(node.side(firstEpoch+1, fourLines[:3], 4, firstEpoch+1), testSchedule), node.file.Revision.Questions, false)
	get("/v1/report").want(t, 200, `"months":["2027-01"]`, `"answered_seconds":60,"partition_seconds":30`, `{"figure":"routers","whole":{"lowest":3,"mean":{"value":3.5,`)
	get("/v1/report").lacks(t, "north")
	// South's one router is under min_group.
	get("/v1/report?month=2027-01&by=region&group=south&steps=true").want(t, 200, `"from":"2027-01-05T00:00:00Z"`, `"lowest":0,`, `"whole":null,"steps":[null]`)

	get("/v1/report?month=2026-12").want(t, 404, "it has 2027-01")
	get("/v1/report?month=1").want(t, 400, "like 2027-01")
	get("/v1/report?by=loss").want(t, 400, "region")
	get("/v1/report?steps=each").want(t, 400, "true or false")
}
