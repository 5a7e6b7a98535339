# 3068: a `--record` in a changed unit is missing if no peer can tell since when that applies

Status: fixed by [one unit for a name](../one-unit-for-a-name.md): a `--record` is in the units of the mesh file. `TestAFirstRecordCountsThoughItsRouterJoinsLate` shows it on real processes. The rest describes `c128aa3c`.

**Found by** the model that made that fix, on real processes.

**How it shows.** A revision has changed the field's unit, or tells nothing of the units before it. A new router is given a number in the present unit, and joins only after a later epoch has been answered. Its peer runs `b1624841`, or has restarted since, as after a power cut of all. A number that is given between a change's first epoch and its first answer is missing too.
So is one whose router reboots, or misses a further revision, before it joins. That is older, as the cost of [2480](2480-first-record-takes-a-later-unit.md). Of eight random histories on real processes, five ended with such a number missing, and four of those did before the fix too. None had a wrong one.
A router that joins at once has the proof in its own first answer: six of six counted beside `b1624841`.

**Cause.** The reign is a span of uptime, which `b1624841` does not send and a restart shortens. The joiner then gets the same packets as where the revision applied after it was set up.

**Tried.** A saved date of submission outlasts a restart, and was built. Dates were the cause of 3060 to 3063, so it was taken out.

**Tried and undone: a saved span** ([patch](../patches/a-reign-outlasts-a-restart.patch)). The revisions' file kept the reign's length, and a new process passed it on once the mesh had answered under that revision again. On real processes a late joiner's number then counted after a power cut of its peers.
But a model testing it got a wrong unit in two ways: the number was given while a signer was out of the mesh files, or under a revision that a restore of all undid. The patch mends both. It still trusts a peer that was off through such a spell, or whose folder was copied back by hand.

**Left.**

| Form | Why |
| --- | --- |
| The joiner reboots first | No peer has seen it, so it has the same disk and clocks whether it was set up after the change, or before it with a clock ahead |
| Its peer runs `b1624841` | That sends the same packets whenever the revision came |
| Its peer has restarted | That has the same disk and gets the same packets whether or not another revision reigned and was undone while it was off |
| It misses a further revision | Routers forget the one before. A second span, for the units, was not built: a rival revision with another unit may have reigned in between |

**Test.** `TestOpenAFirstRecordCountsThoughItsPeerCannotTellSinceWhenItsUnitApplies` in `daemon` is the expected failure.
