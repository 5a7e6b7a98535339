# 3300: a pause loses the reply to a write that waits for the disk

Status: fixed.

**Found by** a model that read the tests for what a stall of the machine would do to them.

**How it showed.** A node whose disk hangs says after 14 s that a write's outcome is open. If it was paused from then until the 15th second, the client got a closed connection in place of that reply. The Go client takes both for an unknown outcome, so nothing false was said, but `TestAHungDiskIsReportedAndHoldsUpNeitherARefusalNorAStop` wants the reply.

**Cause.** The connection's 15 s for a reply ran from the request's arrival.

**Fix.** They begin anew when a write's wait ends.

**Test.** `TestARouterThatIsPausedBeyondAWritesTimeStillSaysThatItsOutcomeIsOpen`, on a real process.
