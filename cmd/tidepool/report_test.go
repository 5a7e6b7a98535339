package main

import (
	"testing"

	"tidepool.example/tidepool"
)

func TestAReportHoldsASpellThatIsOver(t *testing.T) {
	t.Parallel()
	for engine, newMesh := range map[string]func(testing.TB) *testMesh{"default": newMesh, "seats": newSeatsMesh} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			routers := newMesh(t).grow(3)
			r := routers[0]
			routers[2].change("record", "set", "uplink_mbps=300")
			r.await("reported the spell", func() (any, bool) {
				report, err := r.Report(t.Context(), tidepool.ReportQuery{By: "region", Group: "north"})
				if err != nil {
					return err, false
				}
				mean := report.Series[1].Whole
				return mean, mean != nil && mean.Highest >= 110
			})
			routers[2].change("record", "set", "uplink_mbps=30")
			r.awaitAnswer(3, 20)
			contains(t, r.query("report", "--by", "region", "--steps"), "(UTC): this router had answers for", "routers in south 0 0 ± 0 0", "mean uplink_mbps in north", "mean uplink_mbps in south in no answer")
			contains(t, r.query("report", "--month", "all", "--csv"), "period,from,until,", ",mean uplink_mbps,all,in Mbit/s,")
			_, stderr, code := r.m.run("report", "--month", "all", "--by", "uplink_mbps", "--http", r.Addr)
			if contains(t, stderr, "are: ", "region"); code != 1 {
				t.Errorf("exit %d", code)
			}
		})
	}
}
