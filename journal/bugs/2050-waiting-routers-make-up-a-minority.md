# 2050: routers that had waited for their lines made up a minority's half

Status: fixed.

**Found by** a model testing the counts on real processes. Nine routers were cut into three and six. Six more had been switched on before that, with no line. They joined the three, and the nine said `whole`.

**Cause.** A new disk was dated by the start of its process. So a router that no answer had ever had passed for one of the lost.

**Fix.** A router is born with the first pass that gives it a receipt. Until then its disk says that it is unseen, except while it has links, since a receipt may come before the next write.

| Tried | Outcome |
| --- | --- |
| Born on meeting the mesh | On paper: a line that works for a moment is enough |
| New until a side of half has counted it | On paper: joiners that are cut off at once are in the size, and could never make it up |
| Born with the first pass that it sends its record to, or mixes in | It failed for routers that had a line briefly |
| Born with the first receipt or answer of any side | It answered alone, which ended its newness |
| **The same, but a minority of only new routers does not count** | Taken |

**Tests.** `TestRoutersThatWaitedForTheirLinesMakeUpNoMinority` in `labeltest` has six forms. The three that it began with all failed before. `TestJoinersThatAreCutOffAtOnceMakeTheMeshWholeAgain` guards the other side. The finder's script passes on real processes.

**The promise and the judges.** The promise now says which routers are new: those that no answer from before the fall had. Both judges had dated a router by its disk, and accepted `whole` here. They now date it by its first line, and the case "60 of 100 fail" in `internal/lab/cases` holds both to that.
They still take a router that started behind a cut, or whose line worked only for a moment, for an old one, and could convict its side's `partition`.

**Cost.** No byte on the wire. A joiner whose record got in, and which lost its line before the receipt came, is taken for new. That errs toward `partition`.
The swarm's rates are in [2051](2051-mixers-that-slept-forget-a-fall.md).
