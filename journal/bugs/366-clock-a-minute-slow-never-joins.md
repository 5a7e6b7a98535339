# 366: a router whose clock was a minute slow never joined

Status: fixed.

**Found by** a model testing the core, on real processes. A router that started 1 to 1.5 epochs behind mesh time was shut out, and the others served an exact `whole` count without it. Unset clocks got there by merely booting that much later: four of 30 routers that started a tenth of an epoch apart. `3d43e06` has it too.

**Cause.** Packets are bound from half an epoch early to 1.5 late. The contact bound the late probe, so it answered in the short form, which to the prober was too early to open. Only the path for probes outside the window asked whether the reply would open.

**Fix.** That question is asked where any probe is delivered. The reply is long if the two times differ by over half an epoch.

**Test.** `TestAProbeIsAnsweredWhateverTheClocksDifferBy` in `envelope` sweeps three epochs either way. On real processes a joiner, a restart and an unset clock are counted, as are 30 joiners each with slow, fast and unset clocks.

**On the way.** Every earlier test had clocks that were right, or wrong by minutes. The simulator could not show it: its model of the envelope lets every Welcome through, which is what the real one now does.

**Cost.** Six bytes on such a Welcome.
