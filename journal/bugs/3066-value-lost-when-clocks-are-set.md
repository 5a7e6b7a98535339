# 3066: a fresh value was lost when stale clocks were set, if its router had rebooted

Status: fixed if the router's own clock has run on over the reboot. Otherwise a limit.

**Found by** a model testing the operator's tools, on real processes. Its peers had kept the time, so it counted with an exact age until the leap. Then it was days old for good.

**Cause.** After a reboot a date never changed, even where the age was exact.

**Fix.** Once the router's clock and the peers' run of mesh time have both measured the time off, the uptime carries the age again, as in the boot of the write.

**The limit.** The first form trusted the run alone. A model checking it saw that clocks which boot from one fixed date begin runs that look alike. A router that boots 20 minutes after its peers then cannot tell its own reboot from a month without power for all, so it must not keep the value. `TestARunThatOnlyLooksLikeTheLastKeepsNoValueFresh` shows that, and a row of `TestOpenAFreshValueCountsAfterARebootWhateverClockDatedIt` is the expected failure.

**Test.** A row of `TestAValueWhoseAgeIsKnownExpiresOnTime` in `mesh`. The finder's script passes.

**Cost.** One write of the record at such a leap. The simulator does not model it.
