# 180: a new --join was dropped once labels had spent the budget

Status: fixed.

**Found by** a model testing the operator's tools. A router behind NAT was given the hubs' new addresses, was counted, and after a restart without `--join` stayed alone.

**Cause.** That of [102](102-revision-spent-budget.md): `--join` was part of the rationed `state`.

**Fix.** It has a file of its own, written before the node sends anything.

**Test.** `TestARevisionFromAPeerAndJoinAreKeptOnASpentBudget` in `internal/daemon/durability`.

**Cost.** One write whenever `--join` changes.
