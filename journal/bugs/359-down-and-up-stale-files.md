# 359: after going back to a release and up again, stale files won

Status: open, tried.

**Found by** a model testing the operator's tools. A `--join` given under 3d43e06 was forgotten. If `record` was damaged too, the spare brought back a replaced value.

**Cause.** That release knows neither `join` nor `record.spare`.

**Fix.** `join` notes the state's copy that it replaced, so any other is later. A `--join` under the release that goes back to that very copy is still forgotten. For the spare I found none: a damaged record shows nothing of who wrote it, and a router's file dates prove no order. Any start with a sound record mends it.

**Test.** `TestOfTheTwoCopiesOfJoinTheLaterStands` in `internal/daemon`. `TestASpareThatAnEarlierProgramLeftBehindIsNotUsed` in `internal/store` is expected to fail.

**Cost.** Nothing measurable.
