# 359: after going back to a release and up again, stale files won

Status: fixed.

**Found by** a model testing the operator's tools. A `--join` given under 3d43e06 was forgotten. If `record` was damaged too, the spare brought back a replaced value.

**Cause.** That release knows neither `join` nor `record.spare`.

**Fix.** `join` notes the state's copy that it replaced, so any other is later. A `--join` under the release that goes back to that very copy is still forgotten. For the spare I found none: a damaged record shows nothing of who wrote it, and a router's file dates prove no order. Any start with a sound record mends it.

**Test.** `TestOfTheTwoCopiesOfJoinTheLaterStands` in `internal/daemon`. `TestASpareThatAnEarlierProgramLeftBehindIsNotUsed` in `internal/store` was expected to fail.

**Cost.** Nothing measurable.

**The second fix.** It was wrong that a damaged record shows nothing: [its checksum or its content usually survives](../one-source-of-truth.md#the-spare-record). Without that proof the spare is only offered. `join` now names the very state that it replaced, so a release's later write is seen even if it holds the former contacts. The tests are `TestASpareIsRestoredOnlyIfItIsSurelyTheDamagedVersion`, `TestASpareThatMayBeOlderIsOfferedAndNotUsed` and a new row of the one for `join`.
