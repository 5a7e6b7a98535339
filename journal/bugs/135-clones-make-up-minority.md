# 135: clones of an image ended a minority's label

Status: fixed for an image that is made by the guide, and for copies that run beside each other. One copy that keeps its token still passes for an original that is elsewhere, and so do some copies of an earlier release's disk.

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

**Left.** Sides of over 400 send no greetings, and a copy may have no link that knows its twin.
If the original is beyond the cut, one copy passes for it, and no rule can mend that. The original may as well have been carried across the cut, which gives the same disk and the same packets, and must end the label. `TestACopyOfARouterBeyondTheCutMakesUpNoHalf` is expected to fail.

## Images that this program has not counted

A model testing the fix got `10 whole` beside `7 partition of 10` on real processes, although the original ran on the side of 3. The image kept its token, and was of the founder while alone, or made under `b1624841`.
A copy became new only if an answer with several routers had counted its disk under this program.

| Image | Fix |
| --- | --- |
| Of a lone founder | A tag that this program has drawn is `Checked` at once, since no earlier release can have counted copies of it. Copies whose lines come up late also needed [3040](3040-copies-of-a-lone-founder-stop-greeting.md) |
| Made under `b1624841` | That release wrote each change of a count of up to 100. So a copy is new if its disk has missed a change of size from an epoch or more before the side's fall, or before a result |

**What failed.**

- Counting a change of size from after the fall. A fleet with one tag, of which one was upgraded first, then said `partition` for good. `TestAFleetOfCopiesThatIsUpgradedAfterOneOfThemIsWhole` plays that at twelve moments.
- Making every copy new whose twin is `Checked` was not built, since it does the same at every moment.

**Tests.** `TestCopiesOfALoneFoundersDiskMakeUpNoHalf` and `TestCopiesOfAnEarlierReleasesDiskMakeUpNoHalfOnceTheMeshHasChangedItsSize` failed before.
On real processes three images gave `whole` before and `partition` after, in one run each: this program's lone founder's, and before a rolling upgrade that of `b1624841`'s and of a member.

**Cost.** No bytes. A router with a shared tag whose writes had run out under `b1624841` can be taken for new at its upgrade. That errs toward `partition`.

**Left.** An image of `b1624841` still passes if its mesh had over 100 routers, or shows no change of size since it was taken. On real processes that happened where all were upgraded at once just after it.
A side keeps only its last change and its last shrinking, and both may be too late to count.
No rule over disks and answers can mend that. Let `b1624841` have counted seven routers with an eighth's tag, and let the seven fail and come back upgraded. The disks and the answers are the same, and the label must end.
`TestCopiesOfAnEarlierReleasesNewestDiskMakeUpNoHalf` is expected to fail.

## Copies that come before the label

A model testing the label's changes got `whole` from such an image although the mesh had grown since: the copies came just after the cut, or with a power cut of all.
The rule waited for a fall, and the first answer after the refusals already counted the copies.

**Fix.** The rule needs no fall. A copy goes by any result that reaches it, and a link that tells it of its twin also sends its last one, however old.

**What failed.** Going only by the results that a copy serves or remembers: it does neither with one from before the cut. Going by those that it fetches left `whole` in two of eight real runs, since an expired result is not offered.

**Tests.** `TestCopiesOfAnEarlierReleasesDiskThatComeBeforeTheLabelMakeUpNoHalf` and `TestCopiesOfAnEarlierReleasesDiskThatComeAmidLongRefusalsMakeUpNoHalf` failed before. On real processes two runs of two said `whole` before, and six of six say `partition`.

**Cost.** One result with each beat that tells a copy.

**Left.** A copy passes if no result reaches it before one has counted it, as after a power cut of all. No disk is written after the change of size there. So seven that `b1624841` had counted, and whose power failed before they could write it, have the same disks and must be `whole`.
`TestCopiesOfAnEarlierReleasesDiskThatComeWithAPowerCutMakeUpNoHalf` is expected to fail.

## Copies that tell each other

A copy that only another copy told of its twin was sent no result, since that one had none. Seven such made up a half.

**Fix.** A copy that cannot yet tell whether it is new says so in its greetings, and each link sends it a result once in a slot. A copy passes on the result that made it new, if that is from before it began.

**Test.** `TestCopiesOfAnEarlierReleasesDiskThatTellEachOtherMakeUpNoHalf` was an expected failure. Of 60 new seeds of that history, with the cut, the start and the delay drawn, two said `whole` before and none after.
With no delay, and the copies up to 1.5 epochs after the cut, it was one of 60 and none. Those are few, so the test that forces the order is the evidence. It was not run on real processes.

**Cost.** A bit that greetings already had, and a result a slot from each link, to a copy of an earlier release's disk until an answer has counted it with others.

The rule for copies also took a restarted router for one: [3200](3200-restart-taken-for-a-copy.md).
