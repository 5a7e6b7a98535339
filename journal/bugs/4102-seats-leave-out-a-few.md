# 4102: amid faults, seats leave out a few routers or misjudge whom an answer covers

Status: open. It stands for several causes.

**Found by** the swarm, and the real day of 25. The rates are in [seats](../seats.md#where-it-stands).

**Causes.** [Receipts and returns](../receipts-and-returns.md) has what was mended. Of those that were traced, these are left:

- A side of a few among many does not find all of itself in time, above all amid overlapping cuts. Two routers behind one dropped uplink never meet, and each counts 1.
- A short cut that ends just after a close leaves out a router whose keepers were across it.
- A slow and lossy joiner takes most of an epoch to find its seat.
- A line whose round trips take most of the window is counted in the first pass of a one-way cut.
- A lone keeper's own passes count as proof, though nobody has heard it.

**Test.** `TestOpenTheSwarmFindsNoWrongAnswerOfSeats`, an expected failure. `TestTheSwarmSeldomFindsAWrongAnswerOfSeats` bounds the rate.
