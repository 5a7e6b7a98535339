# 135: clones of an image ended a minority's label

Status: fixed for an image that is made by the guide, and for copies that run beside each other, if this program has counted their disk. One copy that keeps its token still passes for an original that is elsewhere.

**Found by** a model testing the operator's tools. Seven routers flashed by the guide joined 3 of 10, and they said `whole`.

**Cause.** They inherited the original's birth.

**Fix.** A folder with a state and neither token nor record is a clone. It drops the original's origin, memory and spent writes, on disk, before a token is made. It keeps the contacts.

**Test.** `TestWhichFoldersKeepTheirLabel` in `internal/daemon`. The finder's script passes on real processes.

**On the way.** Dropping only the birth would leave a fleet that is cloned from a small lab mesh a minority of that for ever.

**Cost.** One write. A copy that keeps its token or record still passes for the original, as a restored backup must.

## Copies that keep their token

A restarted process greets its links with its tag. A link that has that tag itself, or hears it from a process that began earlier, says so, and the later one becomes a new router.

| Version | Outcome |
| --- | --- |
| Every such process is new | Not taken. A fleet that an earlier release had counted with one tag said `partition` for good after its next power cut |
| **Only if this program has counted that disk.** Otherwise it just takes another tag | Taken |

**Tests.** `TestCopiesOfAWholeDiskMakeUpNoMinoritysHalf` and `TestAFleetThatWasCopiedUnderAnEarlierReleaseBootsWhole` in `labeltest`. On real processes, seven copies of a running router's folder made 3 of 10 say `whole`, and no longer do.

**Cost.** One write at the upgrade, and four bytes in the beats to a copy.

**Left.** Sides of over 400 send no greetings, a copy may have no link that knows its twin, and copies of an earlier release's disk pass until they are counted.
If the original is beyond the cut, one copy passes for it, and no rule can mend that. The original may as well have been carried across the cut, which gives the same disk and the same packets, and must end the label. `TestACopyOfARouterBeyondTheCutMakesUpNoHalf` is expected to fail.

## Images that this program has not counted

Open. A model testing the fix got `10 whole` beside `7 partition of 10` on real processes, although the original ran on the side of 3. The image kept its token, and was of the founder while alone (three runs of three) or made under `b1624841` (two of two).
`noteCopy` makes a copy new only if its disk is `Checked`, which neither image is. No further fix was tried. `TestCopiesOfAnEarlierReleasesDiskMakeUpNoHalf` in `labeltest` is expected to fail.
