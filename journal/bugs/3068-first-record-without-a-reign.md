# 3068: a `--record` in a changed unit is missing if no peer can tell since when that applies

Status: fixed where the peer has restarted, and otherwise open. It is the cost of the fix of [3060](3060-first-record-and-set-clocks.md). The number is missing until it is set again, and the status says so.

**Found by** the model that made that fix, on real processes.

**How it shows.** A revision has changed the field's unit, or tells nothing of the units before it. A new router is given a number in the present unit, and joins only after a later epoch has been answered. Its peer runs `b1624841`. A number that is given between a change's first epoch and its first answer is missing too.
So is one whose router reboots, or misses a further revision, before it joins. That is older, as the cost of [2480](2480-first-record-takes-a-later-unit.md). Of eight random histories on real processes, five ended with such a number missing, and four of those did before the fix too. None had a wrong one.
A router that joins at once has the proof in its own first answer: six of six counted beside `b1624841`.

**Cause.** The reign is a span of uptime, which `b1624841` does not send and a restart used to end. The joiner then gets the same packets as where the revision applied after it was set up.

**Tried.** A saved date of submission outlasts a restart, and was built. Dates were the cause of 3060 to 3063, so it was taken out.

**Fix, for a restart.** The revisions' file keeps the span, and is written each time that it doubles. Time without power only adds to it, and no date is used.
A process passes it on only once most of the mesh has answered under that revision again, and only under the same signers, since withdrawing one can bring an earlier revision back.
A start under other signers erases it, and so does a restore. Without those, a number that was given while a signer was out, or under a revision that a restore of all undid, took the wrong unit. A peer that is off or cut off through all of such a spell still overstates the reign.
On real processes a router was set up behind a cut, and joined after a power cut of the four others. Its number was missing before and now counts. One that was given before the change stays missing.
`TestAReignOutlastsARestartUnlessAnotherRevisionMayHaveComeSince` in `daemon` fails without it.

**Cost.** Under 20 writes in a revision's first year, and one for each further doubling.

**Left.**

| Form | Why |
| --- | --- |
| The joiner reboots first | No peer has seen it, so it has the same disk and clocks whether it was set up after the change, or before it with a clock ahead |
| Its peer runs `b1624841` | That sends the same packets whenever the revision came |
| Its peer's span is too short | A restart loses up to half of it and the time off, and all of it until the first answer |
| It misses a further revision | Routers forget the one before. A second span, for the units, was not built: a rival revision with another unit may have reigned in between |

**Test.** `TestOpenAFirstRecordCountsThoughItsPeerCannotTellSinceWhenItsUnitApplies` in `daemon` is the expected failure.
