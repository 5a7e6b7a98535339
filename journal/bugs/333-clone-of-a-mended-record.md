# 333: clones of a router whose record had once been damaged ignored `--record`

Status: fixed.

**Found by** a model testing the fixes of the data folder and the outages. 3d43e06 does so too.

**Cause.** `record.damaged` beside no record means a lost one, and the guide does not remove it from an image.

**Fix.** A start without a token deletes it.

**Test.** `TestACloneTakesItsFirstRecordThoughTheOriginalsWasOnceDamaged` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
