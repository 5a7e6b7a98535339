# 2108: a read-only disk offered no spare

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** With an emptied record, `record spare` found nothing beside a sound spare.

**Cause.** The offer was read only from the disk.

**Fix.** A read sees an offer that has yet to be written.

**Test.** `TestADiskThatTakesNoWriteOffersTheSpare` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
