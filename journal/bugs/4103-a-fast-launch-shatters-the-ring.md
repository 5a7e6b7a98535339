# 4103: a fast launch shatters the ring of seats

Status: open until a launch on 500 machines has held.

**Found by** launching 100,000 processes on 500 machines in 90 s. [That run](../seats-on-500-machines.md#what-stops-run-a) has the five steps of the collapse.

**Mends since,** none of which has run on those machines:

- A joiner makes two tries a pass until a seat has held it.
- A ring that is still growing refuses.
- A ring that dwarfs another takes it in, even if it is late and the other works.
- A ring that has heard of a rival does not settle while its line is queued.

**Test.** None. The simulator drops a packet at no cost, and does not show the collapse. [Seats](../seats.md#where-it-stands) has a launch of real processes on one machine.
