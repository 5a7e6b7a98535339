# 3162: a slow site answers for itself after mesh time leaps back

Status: fixed.

**Found by** a model that checked its record of clients' requests, by reading. It was then shown in simulation, and not run on real processes.

**How it showed.** Two of seven routers had an uplink of 0.75 E, and refused. All clocks were set back by an hour, and the two served a count of 2.

**Cause.** The run of late replies is dated in mesh time, and outlived the leap. It then seemed to begin in the future, and so covered no epoch.

**Fix.** `Node.restart` forgets it with all else that is dated. The next late reply begins a new run.

**Test.** `TestASlowSiteDoesNotAnswerForItselfAfterMeshTimeLeapsBack` in `mixing` fails without the fix.
