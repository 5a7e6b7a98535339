# 2006: a router that lost its token was taken for a clone

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** A hub with no record lost its name, its founding and its `accept-losses` when its token was removed, or damaged on a full disk.

**Cause.** A folder without `token` and `record` passed for a disk image.

**Fix.** A node with no record says so, by an empty `record.spare`, which the guide already has removed from an image. A damaged token stays in its place until it is replaced. See [twins and stated facts](../twins-and-facts.md).

**Test.** `TestARouterWithNoRecordIsNoImageForLosingItsToken` in `internal/daemon/durability`.

**Cost.** One more write at a first start. An image of a router with no record must have `record.spare` removed too. A folder that this release has never started on is judged as before.
