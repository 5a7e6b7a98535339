# 4050: among seats, scattered clocks keep leaping

Status: open.

**Found by** a model that read the clock's tests. The rates are under the open points of [mesh time among seats](../mesh-time-among-seats.md). The cause was not traced.

**Test.** `TestOpenScatteredClocksStopLeaping`, an expected failure.
