# 322: `tidepool history` hid a region's outage within a step

Status: fixed.

**Found by** a model testing the clients. It is [163](163-second-outage-in-a-step.md) in the command.

**Cause.** The command never read `dips`.

**Fix.** A region with a dip gets a column "fewest in", after all others.

**Test.** `TestHistoryShowsARegionsDipWithinAStep` in `internal/cli`.

**Cost.** Nothing measurable.
