# 109: a confirmed accept-losses was lost in a restart

Status: fixed.

**Found by** a model testing the operator's tools. The router was restarted politely within the half epoch, and the label stayed.

**Cause.** The word was a flag in memory until the next hand-in.

**Fix.** The word is synced to the file `accepted` before the node hears it, and is given to the node again at every start. It is dated, so one that has been acted on does nothing, and the file is [cleared](251-future-word.md) once the state holds its effect. It names its mesh, and means nothing in another.

**Test.** `TestAcceptedLossesOutlastAPowerCut` and `TestEveryWriteAgainstAMishapAtEachSystemCall` in `internal/daemon/durability`.

**On the way.** Saving the bare flag would have made bug 130 worse: a router that was off for a week would have forgiven whatever cut it woke up in.

**Cost.** One write. A router with a full disk refuses the command.
