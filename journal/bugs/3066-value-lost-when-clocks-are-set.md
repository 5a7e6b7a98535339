# 3066: a fresh value was lost when stale clocks were set, if its router had rebooted

Status: fixed.

**Found by** a model testing the operator's tools, on real processes. Its peers had kept the time, so it counted with an exact age until the leap. Then it was days old for good.

**Cause.** After a reboot a date never changed, even where the age was exact.

**Fix.** Once the peers' run of mesh time has measured the time off, the uptime carries the age again, as in the boot of the write.

**Test.** A row of `TestAValueWhoseAgeIsKnownExpiresOnTime` in `mesh`. The finder's script passes.

**Cost.** One write of the record at such a leap. The simulator does not model it.
