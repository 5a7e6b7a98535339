# 4102: amid faults, seats leave out a few routers or misjudge whom an answer covers

Status: open. It stands for several causes.

**Found by** the swarm, the cuts of the bad days, the real day at 100,000 and 200,000, and [the run on 500 machines](../seats-on-500-machines.md). The rates are in [seats](../seats.md#where-it-stands).

**Causes.** [Who was connected](../who-was-connected-among-seats.md#what-is-left) sorts the seeds. The commonest is a slow and lossy line that spends its budget, and then makes 3 or 4 tries where the bound needs 30.
Two routers behind one dropped uplink never meet, and each counts 1. A router that has had no acknowledgement for E/4 can judge itself out of ids that the checker says cover it.
A record of several datagrams differs with each try, so on a lossy line its fragments never add up: see [revisions among seats](../revisions-among-seats.md).

**Test.** `TestOpenTheSwarmFindsNoWrongAnswerOfSeats`, an expected failure.
