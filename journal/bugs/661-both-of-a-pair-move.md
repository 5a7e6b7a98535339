# 661: two routers that got new addresses seconds apart each counted only itself, for good

Status: fixed.

**Found by** the swarm (`swarm:8383004744` at `d0d032c`), and traced by a model.

**Cause.** Only a beat moves a link to a new address. Any other packet made that address a contact, but only if strangers were known to reach its router, which a pair cannot prove.
So the second router answered probes from the first one's new address, forgot it, and then moved itself.

**Fix.** Such a router is kept as a caller, like one that probes from behind NAT. A router that nobody answers probes its callers of the last two epochs in each slot.

| The second move follows the first | Wrong seeds before | With probes' senders | With any packet of a link too |
| --- | --- | --- | --- |
| After 2.9 s, while mixers volunteer | 99 of 100 | 0 | Not run |
| After 2.4 s, while they are reserved | 90 of 100 | 6 | 0 |

If no packet passes between the moves, neither can know the other's address, and they are separate sides.

**Not chosen.** Making it a contact: a NAT that keeps changing its port would fill the table, and raise a guessed `usual_count`.

**Test.** `both-of-a-pair-move` in `TestCase`. On real processes behind a proxy that changed their ports, four of four pairs parted before, and none after.

**Cost.** Up to eight probes a slot, from a router without replies.
