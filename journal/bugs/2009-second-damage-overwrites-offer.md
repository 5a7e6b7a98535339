# 2009: a second damage overwrote the spare on offer

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** After one damage the feeder set only its own fields. A second damage replaced the only copy of the others.

**Cause.** The spare was renamed over `record.offered`.

**Fix.** Its values are added to those on offer, the later ones winning. Until that is on disk the spare stays, and no other write is made.

**Test.** `TestASecondDamageAddsToTheOffer` in `internal/daemon/durability`.

**Cost.** The offer is a write where it was a rename.
