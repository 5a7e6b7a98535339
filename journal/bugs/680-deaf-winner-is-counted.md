# 680: a winner behind a one-way cut was counted

Status: fixed.

**Found by** a model running the swarm with every mixer forced to the slow pace of [44](044-refusals-on-a-busy-machine.md): 1 of 233 scenarios. Two routers counted a third that had heard nothing for 0.2502 E.
It was not seen on unchanged code, in about 2,000 runs of simpler forms: there the deaf router took no turn at mixing.

**Cause.** The deaf router was the winner, and its floods still filled the others' last slot but one. So it had their measure, and as a mixer judged itself in.
The cut healed during the pass. Mixers compare their winners of the last slot, but it named none, which agrees with any. It would have named its own had links failed *in* that slot, and they had failed in the one before. None of that depends on the pace.

**Fix.** A router that was alone in both of an epoch's last slots names its own winner (`Presence.AroundEnd`).

**Test.** `TestAWinnerThatEndedAnEpochAloneNamesItself` in `internal/protocol/presence`. The scenario is right with the fix alone.

**Cost.** None: 399 swarm scenarios gave the same totals.
