# 4103: a fast launch shatters the ring of seats

Status: fixed.

**Found by** launching 100,000 processes on 500 machines in 90 s. [That run](../seats-on-500-machines.md#what-stops-run-a) has the five steps of the collapse.

**Cause.** Nothing bounded the calls to the first keepers, whose seats then could not split.

**Fix.** [Admission](../overload-among-seats.md#the-rules): a ring takes in routers at a pace that its size sets, and refuses while any must wait. With it the same launch held on 500 machines, at `d995c5d9`.

**Test.** `TestSeatsSurviveAFastLaunch`. Its scenario breaks `adf18edd` for good.
