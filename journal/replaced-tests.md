# Were the replaced tests as strict?

The change of engine replaced or dropped many tests. A model that had written none of them compared each with `afe30fa`, and asked whether the promises allow more.
The tree's own tests in `internal/protocol` were not reviewed.

| Change | Verdict | Why |
| --- | --- | --- |
| The checker's tests of coverage, blurs and sides, now `internal/lab/cases` | Kept | Every old case has a twin, both counted and omitted. Only "short spells add up" is gone, with its promise |
| Its tests of the label | Kept | They tested excuses that are gone. The table has both thresholds, and each way for a label to end |
| Its tests of recovery | Restored in part | The excuses are gone, which is stricter. An answer without a mean again fails to count |
| Routers with no address of each other | Kept, and mended | It forbids as much as it allows. A router that was down counted with the first group, which convicted a right answer in `moves-far-apart` |
| NAT with nobody to dial | Kept | One steady dialable router ends it. While it holds it blurs the whole side, which is more than needed |
| `since` may move when sides meet | Kept, loose | No promise says whose date prevails. Any short cut elsewhere also lets it move |
| A refused epoch's count may be high; a minority's label ends when half are back | Kept | Both follow the text, and newcomers do not count |
| The sum, the errors' quantiles, the naming of suspects | Kept | They add a check or change no verdict |
| The swarm's slice, from 3,000 epochs to 1,500 | Tightened | It now has large meshes and limits on refusals, and fails if it has no pair of runs with and without odd routers |
| 27 files given a `min_answered`, 13 made longer | Kept | The floors were 0, and no event moved |
| `cuts-like-churn`, `small-cuts-add-up`, `moves-at-once`, `joiners-on-both-sides` | Kept | Same events. What they demand changed with the promises |
| Scenario files that no test ran | Restored | Seven were skipped, and the textbook's four ran only in part |
| Sabotage, under one seed of one file | Kept | All four are caught |
| The audit's `flap-even`, `labels-6`, `labels-16` and its check for stray ports | Restored | Still promised |
| Its `flap-barely`, `flap-locked`, `small-cuts`, `cut-by-cut`, `churn` | Stay dropped | Four tested that short spells or small cuts add up. `thresholds` does what `churn` did |
| Naive Bayes trained on at least 20 | Restored to 1 | Under 20 it may refuse, but must not be wrong |
| `tally`: near-equal values and a mean of 0 at four million | Restored | The zero takes 60 rounds, and is refused after 30: the tree always served it ([bounds](bounds.md)) |
| `tally`, the rest | Kept | The same exact audit, over more figures |
| The page hides figures rather than removing them | Kept | It asks the browser what is visible |
| Saving a roster and an address | Stay dropped | Neither is saved now. The budget and the label under a crash loop are tested |
| The envelope's replay window | Restored | Damaged copies must not block the original, and reordered repeats are delivered once |
| The demo's means, matched as text | Loosened by the reviewer; see below | 40.9922 ± 0.1 is a right answer for 41, and failed now and then |
| Hard cases of mixing that need not answer | Tightened | Five must now answer. "Only one executor holds a record" may refuse: that record is a doubt, and it is the outlier's |

## Later changes, read by a second reviewer

Each allowance was tried with a twin that differs just enough to be wrong.

| Change | Verdict | Why |
| --- | --- | --- |
| Two routers whose short cuts overlap both serve the mesh's answer (`f9fafa1`) | Kept, with three twins | Each is blurred for the mesh, so both answers are the mesh's. Both judges still reject it after long cuts, a count of the pair alone, and two lone counts under one name |
| A minority's label ends when its count is back (`3632afe`) | Kept, with two twins | It needs half of the old members, so two of five and a newcomer's help still fail. The audit's judge missed the newcomer when only two had been lost, and is tightened |
| The scope test's 985.2 became 986 | Kept | Counts are now rounded first, and 985 is the row above it. Either way the side is labeled; no promise chooses between 995 and 1,000 as usual |
| Back to exactly 1% needs two counts | Kept | The second comes E/2 later, and 2E are allowed |
| `sim/strangers.go` | Kept | Every packet is taken to tell all that its sender knows, even if the receiver's line or NAT drops it, and a restart forgets nothing. So it errs against the protocol. It would excuse one that never replied, which could not join a mesh |
| The demo's means (`0fd7d1e`) | Tightened | The pattern for 41 also matched 41.9, and none looked at the margin. The truth must now lie within the printed margin, and that within 1% |

One reading to know of: "within an epoch" is judged between epochs' counts. Counts of 1,000, 991, 989 and 980 can hide a fall of 2% within a time of E
that straddles them, and neither the product nor the judges ask for a label there.

## The last changes, read by a third model

The twins here were tried on the judge before and after the change. Both loose rules have [since been tightened](judges.md), and their twins are in the table of cases.

| Change | Verdict | Why |
| --- | --- | --- |
| A fall is measured from what was counted (`fb1d819`) | **Too loose** | Forgetting uncounted growth matches a gap that the promises then listed, though not the promise's letter. But the rule takes the lowest count of any unanswered id. Count 100, restart 30, answer nothing for three ids and lose 20: `whole` of 80 now passes, and the lab's checker misses it too. The floor should be the last count answered |
| A minority that was once half back is one no more | Kept | It keeps the majority's 24 hours: 100, 30, 55 may not say `whole`. A side that is outnumbered now still needs the label |
| Churn before a fall lowers the usual count | Kept | Slow losses are churn, and its twin rejects a lower count. It was still too strict after an older, healed fall ([mended](judges.md)) |
| A poor line may give any low usual count | **Too loose** | It may have missed some counts, but a router that served 100 may now call 1 usual for a side of 70. The lab's checker rejects that. The label itself is still required |
| Longer epochs in 13 scenarios, and fewer at once (`b19c091`, `df06e3b`) | Kept | Faults and limits are in epochs, every epoch is still under the default, and fewer stalls mean fewer excuses. The cost: overload is no longer audited, and the engine's own retries were part of it. The large meshes' density did not change, and they still stall |
| CI runs five packages apart from the rest (`d1fa594`) | Kept | Every package still runs once, with the same limits. CI now says nothing of a starved router |
| The shortest hop is E/400 (`c6b7220`) | Kept | Still an exact equality. The cap of 100 ms left the product in `25aef56`, and no promise names it |
| The hard cases' `hop`, from 100 to 150 ms (`f16d2ab`) | Kept | It is the product's hop at that epoch, so each race is aimed as before. No expectation changed, and the longest cut, 9 s, is still under E/4. `search_test.go` assumed 100 ms, so on fast lines its faults were a third shorter than meant; it now asks the product for the hop |

## The tightened judges, read by a fourth model

Some 35 made-up answers in 17 histories were tried on both judges, before and after `bd797cc`. The lab's checker only gained. The audit's judge had lost three kinds of wrong answer, which are now cases in `audit/cases_test.go`.

| Change | Verdict | Why |
| --- | --- | --- |
| The usual count's floor comes from falls that stand | Right in kind; **too loose** twice, and mended | It still rejects 60 after 100, 60, 20, and 55 after 100, 30, 55, 20, and a day-old minority's own size. But with no standing fall it had no floor: cuts from 4 to 1, 2 and 1 could give a usual count of 1. It must now be more than the count |
| | | And a fall ended at a return that was only blurred and that nobody answered, so 100, 70, such an id, 20 could give 70. The same hole had always passed `whole` of 70. A return now needs an answer, or sure members |
| A poor line excuses only later counts | Stricter but for one case, mended | A restart forgot what the router had served, so one that had served 100 could give 2. The floor now reaches back over its disk's runs. One that never served anything may still give any count above its own |
| A fall after an unanswered dip; a whole spell counts | Kept | What a side is taken to know can only rise, and a router can only go from blurred to out |
| `one-way-after-flapping` runs four epochs | Kept | Under all 64 seeds the first three are answered as before. With the one-way mark taken out of the product, 51 seeds give a wrong answer at either length |
| Floors of 0.28, 0.4 and 0.2 for three races | Kept, loose | They were 0. The least shares under 64 seeds are 0.43, 0.94 and 0.85 |
| The search's hop; the audit's queue | Kept | The hop is the product's, and no seed is pinned. The queue has the same room and loads |
| Mixing's judge allows a second heir (`f689e99`) | Kept | Only one that holds the first heir's estate, and two may still not stand for one mixer in a seal. Three hard cases must now answer too |
| `TestAGuessEndsWhoeverIsCounted`, the wire's examples | Kept | A new name over the same assertions, and new fields |

**One rule was too strict, and was replaced.** A router that was cut off from five, and then restarted from a disk of when there were four, gave a usual count of 4.
A mesh that had never grown looks the same to it. If every disk of a side that knew the count has been replaced by a copy, the floor is now what the copies held. Its twins reject less than that, and a side with one intact disk.

**Still loose.** Neither judge has a floor where the label is allowed but not required. Behind a blackout the lab accepts the least that the mesh ever counted, and it has no floor when no fall stands.
The judges also differ on ten routers cut off one by one until four are left: the audit wants the label, as on any side of under half, and the lab calls it churn.

## Two more changes, read by a fifth model

| Change | Verdict | Why |
| --- | --- | --- |
| A side of old copies may give the count that they hold (`57b445a`) | Right in kind; **too loose**, and mended below | No protocol could know more from such disks. It touches only `usual_count`: `whole` is still rejected. But it asks where each disk came from, not what the side has known since |
| A second heir must hold the first heir's estate (`f689e99`) | Kept | [The bound](../docs/protocol.md#why-the-bound-holds) needs one keeper of a record in a seal, not one for ever, and that check is unchanged. The old rule fails five hard cases, in none of which a bound or an answer is wrong |

**The copies.** Ten routers grow to 20, two are cut off, and both get copied disks. Of eight made-up wrong answers the judge rejects four. It passes these four, which it rejected without the rule:

- One copy is old and the other holds 20, and the side gives 10. The rule takes the least of the copies.
- The disks are replaced three epochs apart. The side gives 20, and then 10, though the first router never stopped again.
- Both are replaced just before the cut, serve the count of 20, and then give 10.
- The copies are taken under the label, so they hold a usual count of 20, and the side gives 3. The rule takes a copy's count for its usual count.

The floor should be the most that a surely covered router has served in its present run, or that its copy's source had served, as a count or a usual count.
It now is, and `TestOldDisksExcuseNothingThatTheSideHasKnownSince` holds all four, each beside the right answer. The old rule fails those four cases.

**The heirs.** The product was broken in five ways, and the hard cases caught each.

| Sabotage | Cases that fail | Caught by |
| --- | --- | --- |
| All executors inherit at once | 30 | The new rule, among others |
| The first executor inherits without a vote | 2 | Two keepers in a seal; a wrong answer |
| Two votes suffice, and an executor may vote twice | 2 | The same |
| A voter consents again | 3 | Two keepers in a seal |
| An heir's heir takes a record twice | 4 | A wrong answer |

## Sides that dwindle

Each change has its twins in `dwindleCases` and `usualCases`, which both judges must pass.

| Change | Why | Still rejected |
| --- | --- | --- |
| Both judges allow `partition` on a side under half of a count from which it has lost 1% an epoch or more | Cuts require the label there, crashes look the same, and the contract wants `whole` only under 1% | The label at just half, after slower losses, and two epochs after half are back. An independent reading found no floor under that label, so now also a usual count of no more than twice the side, and a `since` that moves on |
| The lab's checker requires the label on any side of under half with more behind cuts | Stricter. The audit's judge already did | |
| Behind a blackout, the lab's floor for the usual count includes the last count before it | It rejected 5 as less than the mesh had ever counted, just after it had counted 5 (90004746) | One less than that count |
| `TestLabels` expects no usual count of one of two | That was a memory and no label, and the peak holds it now | `TestAHalvedSideIsWholeUntilItFallsAgain` has the same history and outcome |

Still loose: both judges let a side that has dwindled behind cuts say `whole` once joiners have filled it up.

## The changes since `03d0fd6`, read by a sixth model

Some 40 made-up answers were tried, most of them before and after each change.

| Change | Verdict | Why |
| --- | --- | --- |
| The floor for a side of copied disks (`fc06db8`) | Kept | It rejects the four cases above and 13 more, among them a clone from across the cut, a copy of a copy, and a wiped neighbour that had served 20. It still passes a low usual count if the one router that knows better is blurred, or serves the higher one only for the same id |
| The label on a side that has dwindled (`18adeb1`) | Right in kind; **too loose**, and mended in `5c06194` | Four of ten could give a usual count of 4 or 1, which both judges had rejected. Now 1, 4 and 7 fail and 9 passes. Both still reject the label after a heal, a mass reboot, growth, or a one-by-one replacement |
| The lab's floor behind a blackout; `TestLabels` | Kept | The router can have got that last count. One of two is not under half |
| Who could know an address, across cuts and NAT (`3ee6985`) | Kept | Each packet that arrives still tells all that its sender knows. With the product of `03d0fd6`, it finds strangers in 6 of 787 scenarios instead of 3, and changes no verdict; the 19 seeds that had failed still do. In 92002692 it excuses 15 of 23 wrong answers. Groups are redrawn only at faults and every E/2, so behind a one-way cut they can stay apart that much too long |
| Routers behind one dead uplink need a go-between | Kept | The same rule as for a side, and one open router ends it |

The last two rest on an [assumption](../docs/promises.md#what-the-bounds-assume) that narrows the promise that a minority finds itself or refuses.
Every other change to a test only adds cases. One of those, `joiners-in-a-long-cut`, was written with 50% joiners and first kept with 30%.
That hid a fault: with 50%, 4 of its 64 seeds gave `whole` where the label is required. The 50% have been restored.

## The restated promises

Written by the model that made the changes, and [read by another](#the-restated-promises-read-by-a-second-model). A case is in `internal/lab/cases` unless a test is named.

| Was | Is | Clause |
| --- | --- | --- |
| A short cut that runs into a short pause: out | Blurred. With a second cut, blurred at 0.49 and out at 0.51 | A cut is timed by itself |
| A start late in a long cut, blackout or drop: out | Blurred, and out if 0.26 of it is left | A spell is timed from the process's start |
| A poor line that mends before the end: covered | Blurred at 0.09 within the epoch, covered at 0.08 | E/12 running |
| Two routers whose short cuts overlap may not count only each other, or share a side id | The same with long cuts; the first is right with short ones | A cut is timed by itself |
| A start after the blur, an instant restart | The same, with `joining` 1 | `joining` |
| Label cases with no earlier answer | The same after an answer that all served; a side that was never counted is free | A side need know only its own answers |
| Two of three, two of four, five of eight, five of ten and 19 of 20 may or must say `whole` | `partition`, until the recent most fades or the leave was polite | Shortfall |
| 3% within six epochs must say `whole` | 2.4% must if each epoch is answered, and is free after refusals | Shortfall; refusing |
| 30 of 100 come back wiped: `whole` | Either; 70 of 100 keep the label | A wiped router is a new one |
| The label ends 2E after the count is back | 2E after the first answer that shows it | A side need know only its own answers |
| `dwindleCases` | `shortfallCases`: crashes require the label as cuts do, and `usual_count` is the recent most | Shortfall; under half |
| Small meshes compare themselves with their last count (eight of nine, 35 of 37, four of six), and the cases of a minority that is partly back | Dropped for `shortfallCases`, `twice`, `merged` and `grown` | Recent most |
| Growth that nobody counted, and a usual count on a poor line | `grown`, `poorAlone` and `wave` | Own answers; `joining` |
| `TestAPoorLineMayMissOnlyLaterCounts` | `grown`, for both judges; the router must have had no reply | A poor line answers for itself only then |
| `TestAnOutnumberedSideComparesItselfWithMoreThanItCounts`, `TestABlurredReturnThatNobodyAnsweredEndsNoFall` | `four`, `three`, `twice` and `dipSeen` | Both rules are gone |
| The audit's two tests of old disks | `TestASideOfOldDisksKnowsWhatTheyHold`. A copy is held only to what was served 2E before it was taken | What its disks held |
| The audit's lie "each answer said partition" | Told from the first whole epoch on | A side that has never been counted |
| `TestAMinorityMustAnswerByItsThirdID` | Its fourth | A minority's first answer |

## The restated promises, read by a second model

A model's reading, not a person's. The cases that it added are in `internal/lab/cases/edges.go`; [judges.md](judges.md#a-second-reading) has the rules that they changed.

| Change | Verdict | Why |
| --- | --- | --- |
| Cuts, spells, poor lines, `joining`, wiped disks, shortfalls | Kept | Each follows its clause. Both judges were right within 0.001 E of each edge tried, and within one router of each threshold but the next |
| The label follows a side's answers | **Too loose**, and mended | One router with an old disk let a side forget a fall |
| The cases of a poor line, a restart on one, an unanswered return, nine that fall to five, and a minority of one with a joiner | **Dropped without need**; restored | They hold under the restated text, and their stand-ins lacked the restart and the return |
| The audit's two tests of old disks became one | **Weaker**; the second is restored | Disks replaced at different times, and copies taken under the label, had no test. The judge passes them |
| "Each answer said partition" starts later | Kept | The lie must still be caught |
| A minority answers by its fourth id | Kept, looser | The promises name no id, so this is a changed target |
| `scope`'s own tests | Kept | The old outcomes that went (two of four, slow losses, refusing an uncertain count) were restated. The rest have twins in `TestLabels` and the merge's tests |
| `wiped-behind-nat` | Kept | Only its `why` changed. Its label is asserted only by the checker |
| `TestRecordedPacketsAreWorthless` | Kept | Only the proof that the recording arrived counts rejected packets too. What a recording may draw or change is as before |
| `TestALossDatesFromItsGreatestFallAndChurnUnderTheLabelIsNoLoss` | **Reversed, and not by a promise** | Under the label a 2% fall of a region is now a loss. That is a [choice of the product](history-and-losses.md#saying-only-what-the-router-saw), and its new test is as exact. Churn of that size under the label now shows as a loss |

## The mended bound, label and verdict, read by a second model

A model's reading, not a person's. Where a judge was too loose, a made-up history shows it, and is now a test.

| Change | Verdict | Why |
| --- | --- | --- |
| A side knows an answer that most of its routers did not serve | Kept | The recent most is that of the side's answers. One from across a cut still labels nobody |
| Routers without an answer of their own may go by any that was served | **Too loose**, and mended | Two wiped routers could keep a label from a third that had died, or been cut off, before they came up. Word is now followed back through running routers and disks |
| The lightest disk after a power cut | Kept | It only breaks a tie among answers that were already allowed |
| A copied disk knows only its source's addresses, as of the copy | Kept | That is what the disk holds. Seeds still count |
| A variance's range never comes out empty | Kept | It grows by rounding only, and a variance 1e-12 too low still fails |
| Only a long spell bars a router that started behind it | **Too loose**, and mended | In a short blackout it has no neighbour to ask, so the others' answer can only be from its disk |
| Word is followed backward | Kept | A test compares it with the forward search |
| Blocked pairs behind NAT make sides | Kept | Routers that cannot dial each other are separate sides. An open hole or one usable address ends it |
| A router that only dials out is no go-between | **Too loose**, and mended | Hidden for a moment, it let its side fall apart for the whole epoch. It must now last as long as a cut that may be noticed |
| The drop of an uplink with most of the mesh behind it is a cut | Kept | The rules for cuts then hold, and a long drop still bars the others' answer |
| A side may know of a fall in the epochs that it refused, though it is short anyway | Kept | Those are the true counts, and a wipe of two of six still does not keep the label |
| No recovery is due where every peer has blackouts | **Looser**, and narrowed | It followed a failing seed, 26. Any blackout within four epochs excused; now it must come between E/4 before the calm and the deadline. One short blackout of its only peer still excuses a router |
| The swarm counts missing answers apart on lines too slow for the epoch | Kept, looser | It rests on the assumption of 130 round trips, which is older. At 60 s only the newly drawn queues meet it. Wrong answers still fail |
| With over 14 blurred routers, the roll call's judge checks only the outlier | **Too loose**, and mended | Nothing that was served was looked at. Each figure must now lie between the extremes for some one count. Sketches still get only the outlier's check there |
| `replays-fill-a-blackout` is 60 routers with many blackouts | Kept | The old engine fails one of its first six seeds, and it is played under 20. The old file passes too |
| The tests of `Agree`, `Regrouped`, `Away`, `Unsure`, `Vouch` and `Trickled` | Kept | Their rules are gone. `TestJudge` and `TestARouterIsAloneOnlyInAnEpochWithoutAReply` pin those that took their place |

Still loose: once word of one answer can have come, every earlier one is allowed, and one copied disk opens them to a side that has restarted.
A router that starts alone behind a short cut may serve the others' answer, as it always could.

**The fourth id.** Each limit was worked out again from the rule that a minority may refuse three ids.

| Case | Was | Is | The rule gives |
| --- | --- | --- | --- |
| `cut-even`, `cut-one-way`, `cut-region`, `cut-sliver`, `cut-three-ways` | 4 ids | 5 | 3, and 2 for the heal |
| `cut-one-router` | 4 ids | 4; it had been raised to 5 | No more: a router that is alone is not counted |
| `cut-start` | 0.9 | 0.85 | 1,880 of 2,200, or 0.855 |
| `cut-one-mute` | 43 of 45 | 42 | 42 |
| `halved-after-a-small-cut` | 0.95 | 0.7 | 38 of 54, or 0.704 |
| `wiped-behind-nat` | 0.88 | 0.85; it had been lowered to 0.84 | 170 of 200 |
| `joiners-fill-a-former-minority` | 0.88 | 0.77, **which is too low** | 0.81: one more id for each of 16 routers, of 224 answers |

That last case answers 0.806 over 20 seeds and 0.777 at worst, where it used to answer 0.938. At worst, 12 routers refuse the second id of a heal that brings back 4.

## The audit's fourth id, read by another model

| Change | Finding | What was done |
| --- | --- | --- |
| A minority may refuse its third id (`305860a`) | Looser. It is a weakened promise, and no replacement of equal strictness | Kept, and stated in the promises and the changelog |
| Overlapping cuts (`d11c453`) | Cutting one router from a settled minority excused all the rest for three ids | Such a side must now go on unless it loses a quarter of itself and over 1% of the mesh (`eaac0a6`). Nobody else has read that |
| The history is checked from the first epoch that must count all founders (`3385072`) | As strict if they start on time. Earlier points are not checked at all | Kept |
| The harness's time 0 (`a4f3c90`), the folders of `81f6c7e` (`77abadf`) | As strict, and stricter | Kept |

The floor of `joiners-fill-a-former-minority` stayed at 0.77 for a while, since its 64 seeds answered only 79.7%. It is now the 0.81 that the restated promise explains.

## Confirmed writes

| Test | Why it was wrong | Now |
| --- | --- | --- |
| `TestRepeatingARecordWritesOnlyADateThatIsNeeded` | It required that a confirmed date is not written, which is bug 107 | `TestTheDiskHoldsEachConfirmedRecordWithItsDates` also compares the disk after each step. Every step must now write, even a repeated one (bug 106) |
| `TestFileThatMayNotBeReadIsKeptForTheNextStart` | It let a write move an unread file aside, which is bug 104 | The write must be refused |
| `TestDamagedFileIsSetAsideAndReportedUntilRewritten` | The node's own write ended the report, which is bug 111 | An operator's write does |
| `TestFolderIsMadeOnceTheDiskAllows` | It left out the read that a node makes at its start | It makes that read, and asserts the same |

## The shelf of revisions

| Test | Why it went | What stands for it |
| --- | --- | --- |
| `TestAShelfIsBounded` | It required a shelf of the newest six, which is [bug 127](bugs/127-sixth-waiting-revision.md) | `TestAFullShelfKeepsTheRevisionInForceAndOtherSigners`: the same flood, a bound of 24, and the revision in force must stay |
| `TestShelvesAgreeWhateverTheOrder` | The shelf takes no clock now | `TestShelvesAgreeWhateverTheOrderAndWhoeverIsWithdrawn`: the same property over more epochs, more revisions and two signers |

## Clocks

| Test | Why it changed | Now |
| --- | --- | --- |
| Those in `meshtime_test.go` | `Steer` no longer leaps | A helper steers and then takes the leap that the votes favour. Every expected time is the same. Two tests that drop all votes also empty the ballot |
| `TestARouterFollowsItsOnlyPeerBackToItsOwnWallClock` | A peer that has outvoted its own clock now says so | Its vote carries that backing of two clocks |
| `TestUnknownTimesAgeOnceStamped`, `FuzzRecord` | `Stamped` is gone | The same with `Dated` |

## A family that fails

| Test | Why it was wrong | Now |
| --- | --- | --- |
| `TestAFamilyFails` | Its guard against testing nothing wanted a seal within two seeds. The crash of the first who were sent the doubt takes so many mixers that 4 of 12 seeds sealed nothing at `3d43e06`, and 6 of 12 since, so one change in four to nine failed it by chance | It plays the same seeds, and further ones, up to 12, until one has sealed. Each must be right. [Since undone](#the-changes-since-3d43e06-read-by-a-second-model) |

## The label

| Test | Why it changed | Now |
| --- | --- | --- |
| The last check of `TestAMovedRouterForgetsTheSizeOfItsOldMesh` | It required [bug 136](bugs/136-new-key-forgets-label.md) | `TestWhichFoldersKeepTheirLabel` wants the opposite |
| The helpers and the model in `internal/protocol/scope` | A leave and a word are no longer a number and a bit | The same histories, with named leaves and dated words. Every expected label and floor is the same |
| `TestAWrongClockDoesNotMakeALabelLast` | It read a date that is now on the side's calendar | It reads the `since` that is served |

## The ages of values

| Test | Why it was wrong | Now |
| --- | --- | --- |
| "alone with a stale clock, twice" in `TestAValueAgesFromItsWriteWhateverTheClockDoes` | It wanted a lone clock's step across a reboot taken for age, which is bug 264 | The router runs for those 30 minutes. The same time spent off is bug 263, expected to fail |
| `TestAValueAgesOnARouterWithoutALink` | It wanted a lone clock's date on disk | It checks the date that the node serves |

## The changes since `3d43e06`, read by a second model

A model that wrote none of them read each change to an existing test, test file or judge, up to `0809ced`. No file in `scenarios` changed.

| Change | Verdict | Why |
| --- | --- | --- |
| `TestAFamilyFails` plays further seeds until one seals | **Looser**; restored | One seal in 12 seeds would do, where it was one in two. Every case seals within its own two. A redraw can still fail it by chance |
| The shelves' property | **Looser** in one way; restored | The digest followed from the number and the epoch, so two revisions never differed in their questions alone |
| The checker has no floor for `usual_count` after an operator's word, unless a label is required | **A new excuse**; removed | It held for the rest of the run. The label's slice passes without it, as do 178 of that family's scenarios |
| Under another key, a router forgets its size | **Reversed, at the cost of a wrong label** | Bug 136 needs the opposite. But a router from a mesh of 8, moved to a new lone hub of the same mesh name, now makes the two say `partition` of 8, in both runs on real processes. `3d43e06` says `whole`, and the promises let such a router matter only through the count. With an older hub, or two routers there, it stays `whole`. That is [bug 280](bugs/280-moved-router-labels-a-namesake.md), whose fix caused [302](bugs/302-new-key-and-hub-minority-whole.md) and was undone. Its two tests in `labeltest` are now expected to fail. The checks of the disk's mark and the test on real processes went into the patch |
| `TestASilentSeedIsRetriedForEverButNotFlooded`, itself new | **Looser** than its first form | A router among four million could probe a dead seed twice in 1,000 slots, and now does so in each of them. That is what [bug 166](bugs/166-seed-probed-once.md) costs after a restart of all. No promise limits it |
| `TestTheLossOfOneLargeRegionKeepsItsName` | Reversed; kept | A router's own cut must not be a loss (bug 151). The same answers also fit a true outage of the larger region, which `3d43e06` named, so bug 40 has grown |
| A repeated record is not written | Reversed; kept | Confirmed dates must last. Each repeat now wears the flash |
| The other three tests of confirmed writes | Kept | An unread file is now never replaced, and the other assertions are the same |
| `TestAShelfIsBounded`; a digest shows a waiting revision | Kept, looser by design | The bound is 24 for 6, and the revision in force must stay. A mark shows a waiting revision under three salts in four, where the digest always did. No promise names either figure |
| `meshtime_test.go` | Kept | Three tests fail without their added steps. Two empty the ballot, as an epoch's passing does, so those leaps may come that much later. In the third, a peer's bare word no longer outvotes a router's own clock |
| "a short pause" in `TestJudge` | Kept | The old row is back, and in. Only a pause that no link vouches for is out |
| The swarm allows refusals until `set_clock` has reached all | A new excuse; kept | No older scenario has that verb, and wrong answers still fail. It excuses 16 of 892 ids in 116 scenarios |
| Both judges on polite leaves; the audit's on an operator's word; `usual_count` under `whole`; mended clocks | Stricter | A leaver is taken off once and until it is back, and a word covers no later cut |
| The two tests of values' ages, themselves new | Kept, looser | What one of them passed is now expected to fail, as bug 263. No rule is right for both that and bug 264 |
| `scope`, `wire`, `api`, the upgrade tests, the disk images and the simulator's disk | Kept | New signatures, fields and files under the same expectations. The swarm's old seeds draw the same scenarios |
| `nat-95` and `slow-to-find-its-side` | Stricter | No test ran them. The first is held to its floor only in the median of five seeds |
| The marks of known bugs | Kept | None is on a test of `3d43e06`. Those for bugs 40, 57, 58, 65, 66, 80 and 257 were run on it, and the scenarios of 45, 46 and 51 and two of 79: each shows there too. The others were not |

`TestASliceOfAnOperatorsWork` plays 20 small scenarios of the swarm's family of operators' work, none with bridged groups. With new seeds for the same scenarios, it failed 1 of 151 times. That run, of `swarm:2000000000020`, left out a connected router whose line holds packets for up to 600 ms. Its seed was not kept, and it was not traced.

## What a copied disk can know

| Judge | Why it was wrong | Now |
| --- | --- | --- |
| The simulator's address books | A copy of a disk knew all that its router could know, even what came after the last write. Swarm seed 4154133 convicted two pairs that had no address of each other | It knows all that the router could at its last write. Never writing is no excuse, and a router's own disk is judged as before. `TestACopiedDiskKnowsNothingAfterItsLastWrite` has the twins |

A packet still tells all that its sender could know. That seemed as wrong in seed 4220072, but a router can refuse there: it is [bug 11](bugs/011-joiners-count-only-themselves.md).

## The changes since `0809ced`, read by a second model

A model that wrote none of them read each change to an existing test, scenario or judge up to `29e738b`, and those under [the ages of values](#the-ages-of-values).
It ran the old forms of the first two rows against the new code. The other verdicts are from reading. No file in `scenarios` changed.

| Change | Verdict | Why |
| --- | --- | --- |
| Two inputs of `TestNothingIsMisreadInSilence` | **Looser**; since restored | They had been changed to suit the fix of bug 283, under which `All regions,21` and a footnote of three words passed for routers |
| The side that is gone in `TestNoSmallerSideSpeaksWhileTheLargerRefuses` | **Looser**; restored | The case of bug 284 had replaced that of 268. Both now run, and pass |
| The tests of moved routers, themselves new | **Looser**: expected to fail | The fix of bug 280 was undone, and its test on real processes went with it. Unlike other marks, this one is on a fault that `3d43e06` lacks |
| A copied disk knows nothing after its last write | **A new excuse**; kept | No disk can hold more. But a router that saved its contacts too late is now excused in its copies. Its own disk is judged as before |
| `pair-founded-amid-blackouts` must pass | Stricter, but thin | It has 2,000 seeds, where the search for bug 17 was allowed 30,000. So rare a fault could return unseen |
| The three cases of one-way cuts and `joiners-just-before-a-cut` must pass | Stricter | Same events and first seeds, no wrong answer, and a floor on answers |
| The checker binds no side by its own past (`3f3b29c`) | Kept | It only takes standings from those that a side may follow. Its test keeps another side's answer of the same id binding |
| Bug 49 is sought in 80 seeds, for 40 | Kept | The limits are the same, and a wrong answer still fails |
| `TestASilentSeedIsRetriedForEverButNotFlooded` | Stricter | The first limits are back for a seed of the mesh file. One from `--join` keeps the 1,000 probes, in a test of its own |
| Every seed in the simulator is private | Kept, with a gap | It plays what it did. So no scenario has the rarer retries of a mesh file's seed |
| The simulator saves at a new contact | Kept | The daemon does, by the same rule |
| `awaitSaved`, the hubs and keys of `labeltest`, `joinLate`, the wire's examples | Kept | The old cases and assertions are the same |
| "alone with a stale clock, twice" | **Looser**; kept | Time off became time running. The first is bug 263, which `3d43e06` has too, and whose test also forbids bug 264 |
| `TestAValueAgesOnARouterWithoutALink` | **Looser**; kept | The date on disk was wrong to demand, but nothing took its place: this test would pass if the daemon saved no age for a lone router. The lapse is still required |
| The upgrade tests read `Record()` | Kept | The same dates, now as they are served |

Nobody else has read this model's own change to `TestAgesHoldThroughRandomLives`, for [bug 281](bugs/281-wrong-time-overwrites-right-date.md). It plays the same 3,000 lives under a narrower excuse, and 3,000 more.

## A side's own past

The simulator's checker could take an earlier answer of a side for another side's, and then convicted a right `since`: see [bug 36](bugs/036-since-or-joining.md). A side may no longer go on from such an answer.

## The changes since `29e738b`, read by a second model

A model that wrote none of them read each change to an existing test or judge up to `37297f9`, and two earlier ones. It ran the first row's scenario, on this code and on `3d43e06`. The other verdicts are from reading. No file in `scenarios` changed.

| Change | Verdict | Why |
| --- | --- | --- |
| The seed of `overload-passes` is expected to show [bug 49](bugs/049-overload-does-not-drain.md) (`fae90d2`) | **Looser**; allowed, and narrowed | `3d43e06` has the same finding, for the same id and all 600 routers, in seeds 61001 and 61003 of eight. Five forms of a fix were measured, and the seed and limits are untouched. But the mark excused any failure without a wrong answer; it now needs the slow recovery. With that it still excuses the floor, at 7.7% for 30%, so a further fall would go unseen. Unlike the other marks, it is on a test that `3d43e06` had |
| The checker binds no side by its own past (`3f3b29c`) | Kept | It only removes answers that the side's own majority had carried and moved on from, and the latest always binds. As the most lenient duty is followed, fewer choices are no looser for that answer. Its test builds the standings directly, so it would pass if `rule` never set `lead` |
| The wire's example of a `Welcome` has an outvoted clock (`2f5c07a`) | Kept, with a twin | The fixed bytes are the same. The old example had a clock's lead and no clock, which no router sends. But none was left without a clock, so `TestAWelcomeTellsNoClockFromACredibleAndAnOutvotedOne` has all three states |
| `TestALaunchWithNearlyAllBehindNAT` | Kept | No test ran that file at `3d43e06`. It starts at the file's seed, and any finding in five seeds fails it. The floor is looser than the file's: two of the five could answer nothing |
| `TestAMinorityDoesNotEndByRoutersThatJudgedByAnotherMemory` | Kept | The same cases and expectations, which must now survive an exchange too |
| The tests of ballots, couriers and shelves | Stricter | Additions only |

Nobody else has read this model's own two edits, the narrower mark and the twin.

## The record's spare

| Change | Why |
| --- | --- |
| `TestDamagedDiskStillStarts` damages `record.spare` too | It is about a record that is lost, which now takes both. Its assertions are the same |
| `TestADamagedRecordComesBack` became a case of `TestDamageIsReportedThoughTheNodeMendsIt` | That also requires the status |
| Two tests of a disk that dies after a rename set their first record by a request, not `--record` | The node dates that one with a write of its own, whose rename could come first and kill the disk before the write under test |

## Unsure values, outvoted clocks and a process's first stranger

| Change | Why |
| --- | --- |
| Two rows of `TestAValueAgesFromItsWriteWhateverTheClockDoes` moved to `TestAnUnsureValueStillExpiresOnTime` | They wanted a value counted in histories that read like bug 210. It must now be unsure, and still missing on time |
| `TestAgesHoldThroughRandomLives` no longer compares with 3d43e06 | It requires the true age within the bounds, with no excuse for bug 300 on a side that has seen its time go back, and no doubt on any other. It is looser in that two readings of one unset or wrong time need not give the age |
| `TestOutvotedClocksOfPeersNeedAThirdOrAnotherClock` has two clocks that must not leap, where it had four | Four was bug 306 |
| The checker holds an answer without a date to the latest process that fits its window, not the first | That window is so wide that the process before a power cut fitted too, with an older record. For a dated epoch only one can fit |
| The fixed bytes of a half and a candidate in `internal/tally` | Their questions have a `max_age`, and so a twin |
| The envelope's test routers begin in step, and the members in `TestAPacketIsAcceptedOnceAfterAnyNumberOfOthers` and `TestStatusNamesAnotherFormatWhileItLasts` introduce themselves | They needed a stranger's first packet bound at a new process, which is bug 65. Their assertions are the same |
| `TestARetryReachesARestartedPeer` expects a greeting first, and restarts the peer again for its second half | The same. The greeting tells the new id, which would make that half trivial |

## The answered share

| Change | Why |
| --- | --- |
| `TestOpenMissingAnswer/45-` became a floor of 99% on the mean of 16 seeds, in `TestAnsweredShare` | It took one lost id in 580 for the bug. The target is a share of 99%. The scenario, size and first seed are the same |
| `TestOpenABlackoutAfterAFallCostsLittle` became `TestAnsweredShare/blackout-after-a-fall` | It took one slow recovery in 2,000 seeds for the regression, and `3d43e06` has three. The new scenario has the cause in every seed |

## Routers that count only themselves

| Change | Why |
| --- | --- |
| `nearly-all-packets-lost` may have no wrong seed of 100, where it could have 40. `TestOpenWrongAnswer/13-` plays a pair instead | Eight routers no longer show bug 13 |
| `TestHardFiguresDoNotSpoilTheirClass` wants its tiny variance served, and has a smaller one that is refused. Its mean of ±π, and `TestFiguresNearZeroAreServed`, use a fine candidate, the latter after 50 rounds in place of 20 | [57](bugs/057-figures-near-zero.md): mixers now go on for such a mean. The latter test also checks the bound, which it used to assume |

## The label's judges

| Change | Why |
| --- | --- |
| The lab's two tests of the word became `wordCases` | The same histories, now for both judges, and the label must end sooner |
| `TestAContactThatEchoesFoundsNoMesh` moved to `internal/daemon` | The fix needs a real socket |
| The expected failure of bug 33 became `TestEachOfManyFallsEndsAfterItsOwnDay` | The fix needs the router's own list. It plays 300 such histories |
| **Looser:** a word covers routers that had gone before an answer showed it | The promise covers those missing when it was given. A later cut is still convicted |
| **Looser:** a merged side keeps the other's `since` though its `usual_count` moves on | Each may be that of any of the sides. The count is still graded |
| **Looser:** `usual_count` may be the size in an answer that wrong clocks misdated | In `swarm:1500000101220` the side had served 16 and 2 joining a day behind, and was convicted for 18 |
| **Looser:** a label may rest on a misdated answer ([403](bugs/403-checker-forgets-misdated-answers.md)) | A side knows its own answers, whatever their ids |
| **Looser:** `usual_count`, `since` and the end of the label may follow any past that the side may have gone on from ([621](bugs/621-checker-follows-one-past.md)). The expected failure of 36 became a case of 20 seeds | They may be those of any merged side or disk. The case fails under the old checker |
| **Looser:** a router that answers for itself may name joiners once its line is back ([622](bugs/622-checker-misses-joiners.md)) | They were connected for the last quarter |
| **Looser:** a router that came while its side held half is not new to a later fall ([623](bugs/623-checker-dates-a-slow-fall-early.md)) | The count is back to half without any router that came after the fall |
| Three tests of a word after a restart call `ResumeWord` | That is now the daemon's call for a word from the disk |

## Recovery from overload

| Change | Why |
| --- | --- |
| `TestScenario/overload-passes` must pass again. `TestOpenMissingAnswer/49-` became a floor of 42% on the mean of eight seeds | [49](bugs/049-overload-does-not-drain.md) shows in none of those. The old search went up to 80 seeds, which were not all played, so a rare slow recovery may be left |

## The check of the changes since `f2d43e0`

A second model, which wrote none of them, read each change to an existing test or judge up to `d5ada62`.

| Change | Verdict | Ground, or what was done |
| --- | --- | --- |
| A word covers routers that had already gone | Required, but too wide. **Narrowed** | If the word's router had just restarted, the lab let a later cut say `whole`. `wordCases` has that history now. An older hole, after a refused id, is an expected failure of [78](bugs/078-judges-loose-on-label.md) |
| A merged side keeps the other's `since` | Looser, as the promises allow | Only after a borrowed label, and the size is still graded |
| `usual_count` from a misdated answer | Looser, and required | It raises only the ceiling, and only in runs with wrong clocks |
| A word across a cut, later disks, and an undated answer's process | Some verdicts move each way, as the promises require | By reading, and by the judges' cases |
| Two rows of ages moved to the unsure values | Needless. **Restored** | They pass, and the moved ones stay |
| The random lives, and 210's test | Looser on unset or wrong times, stricter on right ones | Nothing measures an age there. The tests set `WentBack` by hand, and 210's old one still fails without it: a side must remember a date |
| 41: a floor on a mean, then the old expected failure again | As before | The floor went red at 98.7%, and the bug is open. No floor now holds that run of 900 routers |
| 45: a floor on a mean | Looser than each seed, and what promise 6 says | It has 16 of the 20 seeds. Not rerun |
| 49: a floor on a mean | **Looser, and not required** | It plays 8 of 80 seeds, and a slow recovery alone fails only the scenario's own seed. Too heavy to rerun here, so "fixed" rests on those eight |
| 291: another scenario | Looser on slow recovery, sharper on the cause | The old scenario recovered slowly in 1 of 1,750 seeds: 450 from its own, and 451 to 1750. So the regression is gone, but not the symptom |
| 13: a pair in place of eight | Stricter | The old scenario stays, with no wrong seed allowed where 40 were. The bug stays open |
| 5 and 15 became cases with 300 and 20 seeds | Looser. **Restored** to 5,000 and 40 | They pass. 300 would miss 5's last form two times in five |
| 3, 16, 240 and 51 have fewer seeds, or a sharper scenario | Enough for their former rates | 3's old scenario has no wrong seed in 200, but answers 24.8% where it answered 40%. Its floor is 25%, so a redraw may fail it. The others were not rerun |
| 57: 50 rounds and a fine candidate | Looser in rounds, as the fix requires | It now checks the truth and the bound too |
| New expected failures: 1, 3, 35, 36, 37, 41, 65, 77, 338, 340, 403, 420, 423, 500, 502 | None hides a test that passed | Each is a new history |
| The rest | As strict, or stricter | The assertions stay or grow |

Nobody else has read the second model's own edits.

## Runs of mesh time

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `TestAValueAgesWhileAllAreOffForAsLongAsTheTimeWasAhead` | An expected failure became a plain test | Its two histories now differ in what the peers say, and both must come out right. A case of the simulator plays the peers |
| `TestAValueThatOnlyAWrongTimeHasDatedIsNotDropped` | Its histories name their runs, as after a power cut of all | The assertions stay |
| `restart-beside-a-slow-clock` | An expected failure became a case, with a floor | Its seed and events stay |

## The last word (bug 660)

`TestALastWordIsRepeatedUntilItsOwnPassHasNotedIt` had a router whose probes all went unanswered, and required it to stop at the second acknowledgement of its silent doubt. That is [the bug](bugs/660-vain-probes-pass-for-a-poor-line.md).
Its probes are now answered, and the assertions stay. `TestASilentDoubtThatIsSoonNotedIsGivenAloud` has the unanswered router, which must still stop if the acknowledgements were slow to come.

## Bugs 1, 342 and 502

| Expected failure | What took its place |
| --- | --- |
| `TestOpenWrongAnswer/1-links-die-amid-nat` | It was `full-hubs` under other seeds, and 200 new ones no longer show the bug. That case's floor rose from 0.25 to 0.85. A history in `mixing` now shows what is left of bug 1 |
| `TestOpenScenariosThatHaveNotBeenTraced` | A test of the traced cause, in `saving` |
| `TestOpenTheOnlyHoldersOfARecordFailAmidHeavyLoss` | The same two histories, as cases of `TestAFamilyFails` |

## The judges' coverage (bug 77)

| Change | Why |
| --- | --- |
| In `TestAMissingRouterCannotHideAmongManyBlurredOnes` the blurred routers' uplinks are rounded | Some had the missing router's very record, so the answer was right, and no judge could have ended the expected failure. Now no set gives its mean |
| The audit wants 99% on uneven lines, may not pass by its stalls, and upgrades from `3d43e06`. The lab times chains of short cuts | [Stricter](bugs/077-judges-loose-on-coverage.md), but for the upgrade, which follows the last release |
| New expected failures of 44, 50, 56 and 681 | Each is a new history |

## A check of the changes since `d0d032c`

A model that wrote none of them read each change to an existing test or judge up to `feb0f57`. Its new seeds begin at 770000.

| Change | Verdict | Ground, or what was done |
| --- | --- | --- |
| The checker's rules of 403, 621, 622 and 623 | Looser, as the promises require | By reading. A side need know only its own answers or disks, and `joining` needs only the last quarter. Each has a twin that is still convicted |
| The checker's rules of 77 and 78, the audit's stalls and its 99% | Stricter | The audit's memos change no verdict |
| The audit upgrades from `3d43e06` | Another workload | No audit now upgrades a running mesh of `afe30fa` unless given that program. Its folder is still opened in CI |
| 502: two seeds for 100 | Looser. **Restored** | Without the fix, one history fails in 1 of 20 seeds, and passed under its two. The other fails in all, and keeps two. Both pass 100 |
| 36: 20 seeds for 300 | Looser. **Restored** | They pass, and so do 100 new ones |
| 338: three seeds for 40, and no answer required | Looser. **Restored** | The core must now have answered. A chain is refused, which is bug 604 |
| 423: 20 seeds for 600 | Enough | Its two races show it in most seeds |
| 1, 342, 660 and 77's rounded records | Replaced with cause | The old history was redrawn, or asked for the wrong thing |
| 362: a floor of 25% became an expected failure and 12.5% | **Looser**, for an older fault | 300 new seeds answer 26.4%, and 25.0% at `d0d032c`. `3d43e06` answers 58%, with 106 seeds wrong |
| 49: the scenario's own seed is expected to be slow | **Looser**, for an older fault | The mark is narrow, but most redraws will end it. The rate is 7 of 30, where 1 in 40 was claimed |
| The rest | As strict, or stricter | The assertions stay or grow |

| New expected failure | New seeds that show it |
| --- | --- |
| 300, 420 | 20 of 20 each, and none without the clock faults |
| 44, 56 | 10 of 10, and 6 of 6 |
| 49 on slower machines | 6 of 10 |
| 642 | 40 of 400, so its 80 all miss once in 4,000 redraws |

The others were only read. The history of 607 has no recorded rate: at the 3 in 40 of a like one, its 60 seeds all miss once in 100 redraws.

| Fix | On new seeds, before and after |
| --- | --- |
| 423 | 11 and 0 of 200 wrong |
| 661 | 56 and 0 of 60 wrong |
| 700 | 3 and 0 of 1,000 wrong, which is weak evidence |
| 43, 701 | 82.2% and 86.7% answered; 84.9% and 86.9% |
| 50 | 90% answered afterwards |

The reproductions of 343, 344, 345 and 357 pass on real processes; that of 344 had to allow a status without keys. 342 and 660 rest on the seeds that guided them, and on a test of the cause.

Nobody else has read this model's own edits.

A model that did not write it read the change to `TestAMissingRouterCannotHideAmongManyBlurredOnes`, and agrees: a blurred router with the missing one's record made the old answer right.

## A loss's date across a gap (bug 772)

The last step of `TestEachLaterFallHasItsOwnRegionAndTime` demanded "missing since 11" after an hour without answers. A region that came back and failed again in that hour gives the same answers,
so it now demands `undated`. `TestAFurtherFallDuringAShortAbsenceHasNoTime` has the old expectation, after a gap of two epochs.

## Tests that failed by chance

| Test | Change | What it still requires |
| --- | --- | --- |
| `TestMemberCommands` | **Looser in time:** the third link may come up to an epoch after the first answer, [since no promise ties the two](bugs/760-test-wants-every-link-at-once.md) | Three links, and now their addresses too. The rest of the status is checked both then and at the first answer |
| `TestClonedDisksAreCountedOnceEach`, `TestFullDiskKeepsTheOldRecordAndTheNodeRunning` | Their setup [allows for a write that is under way](bugs/762-tests-race-with-a-write.md) | The assertions stay |
| All meshes of `cmd/tidepool` | Their epochs [differ, and are up to 1.6% shorter](bugs/763-test-meshes-starve-each-other.md). `TestRecordedPacketsAreWorthless` runs by itself | The faults, limits and assertions stay |
| `TestPortsAreDistinct` | It became [`TestAddressesAreDistinctEvenBetweenProcesses`](bugs/761-fleets-share-ports.md) | 256 distinct addresses for 100, and none shared with a second process |
| Two tests of the checker's witness | Their shuffles have a seed. Neither was seen to fail | The assertions stay |

## The Debian folder's move, undone (bug 790)

`TestADebianUpgradeKeepsADynamicUsersFolder` went with [the move that it tested](bugs/790-debian-keeps-unmounted-disk.md), which was never released.
`TestUnitsAvoidSettingsThatFailWithTheDisk` became `TestUnitsNeedNoWritableDiskToStart`, as strict for bug 791, and an expected failure for 790.

## A second reading of the changes since `53b04de`

A model that wrote none of them read each change to an existing test or scenario up to `356fb1f`. No rule of the checker changed, and no floor was lowered.

| Change | Verdict | Ground, or what was done |
| --- | --- | --- |
| 760: the third link | The old test was wrong. The new one was looser than needed. **Tightened** | It allowed four epochs from the start, where 3,000 starts needed 1.6. It now allows one after the first answer |
| 763: an epoch for each mesh, and the replay test by itself | As strict in what it asserts, **under a lighter load**. Kept | This is a change of timing after failures. But the shared peaks and the starved tap were the harness's, and no fault that these tests set. It mends nothing in the product: refusals on a busy machine stay open as [44](bugs/044-refusals-on-a-busy-machine.md), with their own test |
| 762: the clone and the full disk | As strict | Only the setup changed. The disk must still give `ENOSPC` |
| 761: ports | Stricter | The other tests only call the new function |
| The witness's seeded shuffles | As strict in one run | Later runs no longer try other orders |
| 772: `undated` after an hour's gap | The old test was wrong | Two outages give the same answers. A new test now pins the limit from both sides, for a gap and for a cut |
| `TestLossesStateOnlyWhatHappened` | Stricter | The old 200 histories are drawn as before. It adds 200 rougher ones and three checks |
| 626: a lone router's word | The old count of 12 was wrong. The new test was looser than needed. **Tightened** | The word covers the two routers that the side already lacked. The test took 10, 11 or 12 for six epochs. It must now also hold 10 for three more |
| 601 and 625: the bench and the visit | More histories, but watched for five epochs instead of eight. **Restored** | Both old histories are among the new. The rest of 601 has its own expected failure |
| 364 and 607 | Stricter | The same scenarios and seeds must now pass |
| 609: 5,000 seeds for up to 70,000 | Enough for now | The old test stopped at its first find. Without the fix, the new one fails in its first seed alone, so a redraw may blind it |
| `TestScenario/overload-passes` | Stricter | It passes by its seed, and 49 keeps another expected failure |
| The wire's examples | As strict | They follow the new fields |

Nobody else has read this model's own edits.

## A reading of the changes from `953640f` to `2f4d7d6`

A model that wrote none of them read each change to an existing test, scenario or judge. It ran only the expected failures that it restored.

| Change | Verdict | Ground, or what was done |
| --- | --- | --- |
| 44, 48, 56: expected failures at 0.97 a seed became means of 0.87 to 0.90 | **Looser**, with the bugs open. **Restored** | 48 has its expected failure again, which showed in the fifth seed. 44 and 56 met 0.97 in 24 of 24 seeds, and must now do so in four |
| 42: no refusal in 30 seeds became at most two seeds in eight | **Looser.** Kept | What remains is a doubt on a small side, for which 41 and 681 have expected failures |
| 370: an expected failure over 40 seeds became a test of eight | The same limit, on fewer seeds | It would miss a rate of one in 20 more often than not |
| 730, 732: two expected failures became one that is built, and a limit of six wrong runs in 30 | **Looser** | A passing test allows wrong answers, 732 has no expected failure of its own, and the site of 40 in 120 is no longer played. Both need a test that allows none when they are closed. Those 30 runs now allow none |
| 369: one seed in 16 may overlook a router | New, and allows no wrong answer | The bug is open, and this is no expected failure |
| 600: its expected failure went | Replaced with cause | It dropped by kind, which no network does. `narrow_test.go` takes its place |
| 49: 16 seeds of an expected failure became three that must pass; 12 and 642 must pass | Stricter | 12 went from 36 wrong runs in 200 to none |
| The audit's 448 writes of the state, once 22 | Only renamed here. **It shows little** | The ration is now in bytes, and no audit runs long enough to spend it. `TestACrashLoopEarnsNoWrites` and `TestACalmRouterLeavesItsStateAlone` test it on the program |
| The rig's excuse for a starved process | Unchanged here, but now counted. **Looser in time, stricter in length** | It blurs the whole half epoch around a stall, and so can reach one id too many. But the promises blur a pause of any length, and it asks for one of E/32 ([920](bugs/920-three-left-out-in-a-starved-reboot-wave.md)) |
| Both judges' poor lines, the checker's unknown ages | Stricter | A spell that most lines share is no excuse, nor is a cut elsewhere |
| The checker's count of an uplink's routers, and of heals | The old ones were wrong | They counted empty places, and heals that ended nothing |
| The bad days, and the floors of some 40 cases | Stricter | Promise 7 now binds them, and the floors were 0 |
| The table of writes | Stricter | It adds `found`. Its spent disk had passed for an image, whose budget starts afresh |
| The rations, the jams, and one row of the judge's signs | Gone with their rules | `backoff_test.go` and `falls_test.go` test what replaced them |
| The rest | As strict | Renames, the step `found`, and faults that now drop a message's pieces too |

## A reading of the changes from `2f4d7d6` to `72ace4d6`

A model that wrote none of them read each change to an existing test. None is looser.

| Change | Verdict | Ground |
| --- | --- | --- |
| Backups are tested through the commands | Stricter | Each system call now fails or kills, where only each `cp` failed. A success must leave every file |
| `TestARestoreDoesNotRestOnHowTheShellListsFiles` went | Gone with its subject | No shell is used |
| 892's expected failure must pass | Stricter | The same history |
| Metrics, ranks and `richQuestions` use groups of three, or `min_group = 1` | As strict | Smaller groups are now hidden, and the audit convicts an answer that shows one |
| `percentiles` without a histogram is no longer an error | Gone with its rule | Two new errors take its row |
| The rest | Stricter | They add cases, or the privacy file |

## A reading of the changes from `305140b2` to `6bc4af18`

A model that wrote none of them read each change to an existing test or judge. It ran the two expected failures that went, and changed nothing.

| Change | Verdict | Ground |
| --- | --- | --- |
| Three payloads became `\xe0a message cut short` | As strict | An unknown kind is now ignored by design. The new bytes have a false length, and the counts of `malformed` stay |
| 1021: a counted router is no company behind a short cut | Looser, as the promises require | A blurred router that is wholly in was not cut off. One that is left out too still convicts. The audit's judge keeps the old rule, so it can convict a right answer |
| 1022: nor is a stranger | Looser, as the promises require | Routers that know no address of each other are separate sides. Two twins are still convicted |
| 1080: a router that a side of half counted is not new | **Looser, and the promise gained a sentence to match** | A fair reading, since such a side may already say either label. But both judges go by a disk's date, so they also excuse a router that was never counted |
| 1081, 1082: a gateway's flows and a dropped uplink part routers | Looser, as the promises require | Those routers cannot dial each other. Each test also has a case that stays joined |
| 1083: a result is held to each side that it has routers of | Looser | That list fails no run |
| `swarm/rare_test.go` went | Replaced with cause | It passed while any of eight seeds was wrong. None is now, though some were redrawn. Each cause has its own test |
| Bug 1's expected failure has a new history | Stricter | The old one must now pass, and did so in 100 new seeds from 27000 |
| A blackout of E/32 now leaves a silent doubt | **Reversed**, with cause | It now lasts for 80 asks, and a cut of any length is a blur. A new row of E/100 must still doubt aloud |
| `TestASilentDoubtThatIsSoonNotedIsGivenAloud` went | Gone with its rule; stricter | 16 lost probes made a doubt silent. Now 75 lost asks must not, and late replies must undo a proof |
| A poor line takes two late replies, not one | As strict | It follows a rule that excuses less. That table has no row for a single late reply |
| The other tests of `submit`, `phase_test.go`, and 732's | As strict | Only their setup changed |
| `world_test.go` decodes a fine piece | Stricter | Fixed offsets had let dropped kinds through |
| The rig excuses a starved process from E/64, not E/30 | **Looser**, within the promises | They blur a pause of any length. But the kernel's wait is a sum over threads and over the time between two looks, so on busy cores it confirms little. Read a run's count of such excuses beside its wrong answers |
| The watchdog's test | Stricter | The five rows keep their results, and one is added |
| `testenv.Long` | As strict in CI. **Plain `go test` runs less**, and says so | By reading, `.ci/run` gives every package `-run .`, and `compare` has no long test. It adds `-race`. Unlike other skips, this one does not fail in CI, so a step that lost the flag would stay green |
| The rest | As strict, or stricter | They add cases |

The open bugs 1083 and 1200 have no expected failure.

The tests of `submit` that changed with the firm proof went back with it. Nobody else has read `TestOpenARouterWhoseLinePassesOnlyBeatsIsNotLeftOut`, which is new.

## A reading of the changes after `916c244a`

A model that wrote none of them read each change to an existing test or judge, and each new expected failure. No seed or limit of a fault test was changed, and no test that a redraw had turned red was marked.

| Change | Ruling |
| --- | --- |
| The expected failures of 502, 732, 2288, 2562, 2892, 2911, 2918, and forms of 135, 210 and 2780, became ordinary tests | As strict. Those of 732 and 2562 at first had 12 seeds and 20 trials, and have their 40 again. That of 2562 now also takes the rosters out of the earlier release's packets, as the fix needs |
| Three tests wanted a number of an earlier release to count by its date | **They now want it withheld.** The same disks gave wrong units in [2780](bugs/2780-late-revision-looks-older.md) and [3172](bugs/3172-upgrade-after-a-stale-boot.md). The loss is [2781](bugs/2781-upgrade-withholds-older-numbers.md), with an expected failure |
| A joiner's status need no longer name the unit that it supposes | Looser in that wording only. The number must still be missing |
| The row "put right after a reboot" went with the fix of [3066](bugs/3066-value-lost-when-clocks-are-set.md) | Its expected failure plays that history |
| A refused CSV row `-,-,` became `-,-,-` | Not accepted, since it let 2261 back. The row is restored |
| The checker grades percentiles, and usual counts under wrong clocks | Stricter |
| `TestAgesHoldThroughRandomLives` plays the time off and the stopwatch. It allows an age to be too high by the lead of a later boot's mesh time, if that showed the value as fresh | Looser in that history, which is the cost of [3350](bugs/3350-set-back-after-a-power-cut-of-all.md). No age may be too low |
| New expected failures of 135, 502, 732, 2302, 2329, 2781, 3000, 3021, 3022, 3066, 3068, 3160, 3161 and 3200 | Each is a new test, and loosens none. Those of 3021, 3068, 3161 and 2781 are costs of fixes of wrong answers. Nothing was tried for what is left of 3000, 3021, 3160 or 3161 |

`TestAnsweredShare/stalling-mixers-600` fell to 45% with the fix of 920. With that of 3020 it answered 77.5%, for its unchanged floor of 75%, which is a margin of one id.

## A reading of the changes after `6d5c357c`

A model that wrote none of them read each change to a test, judge or promise, and tried mutants where the table says so. It reported what was looser to the authors, and read their repairs without running them.

### Stalls of the machine

**After this reading all these changes to tests were taken out again:** see [763](bugs/763-test-meshes-starve-each-other.md). Only the demo's own "Not checked" stays, and its tests fail if they see that. The rest of this section describes the patch.

**A stall is common.** One wake-up that is 30 ms late, on any core, excuses every id whose epoch or pass it touches: three at an epoch of 4 s. On two shared cores of a machine with a load of about 160, that was 393 of 540 ids in 20 minutes, and from none to all of a minute's. A quiet machine was not measured, and more cores give more stalls.
The witness cannot tell whose load delayed it, so the routers' own may excuse them. On a busy machine, then, only the simulations show that no id is lost.

| Change | Ruling |
| --- | --- |
| `servedEveryEpoch`, and the ids around a revision | **Looser**, within the promises. It excuses any error and any low count of such an id, though one core's stall need not have paused the missing routers. A count that is too high, or a wrong revision, still fails |
| `ask`'s tables and `stats --all` were read again after any wrong text | Not accepted, since a false figure in a complete answer passed. Such an answer now fails at once |
| The audit's look at a minority's `/metrics` | Not accepted, since it excused a false `whole`. That now fails, as does too high a count in `moved-router` |
| Any stall switched off all checks of the audit's judge | Not accepted. **Up to 5 of the 16 are still excused** |
| The audit's refusals | Looser, within the promises. Each answer is judged as before |
| The rig and `tidepool-lab run` | Looser, within the promises. A stall counts as a short pause of every router, so each may be in or out of that id |
| The demo leaves an epoch unchecked if a node says `overloaded` | **Looser, on the node's own word.** Its tests now also want a stall that they saw themselves |
| The packaged demo stops at its first table | Looser with no stall: one epoch is judged, not two |
| A stand-in waits 60 s for a datagram, not 4 s | A changed limit, with no stall. No caller expects silence, and none tests a time |
| Tests of a first unit wait until each router has an answer | A changed set-up, with no stall. The manual promises no more |
| The MIPS node is compared in an id that all have answered | As strict in the figures. It no longer notices that one refused an id |

### Expected failures

| Change | Ruling |
| --- | --- |
| 732 in a large mesh became ordinary, with the default `turn` for 2, and 3 seeds for 20 | **Not accepted: the bug is still there.** Of those 20 seeds, 1 and 18 are wrong with a `turn` of 2, and 9 with the default. The expected failure is back, and so is the known issue |
| 3160 at a small site became ordinary | As strict, once its control was back. It fails on the earlier code, in both directions |
| 3200 and a form of 135 became ordinary | As strict. They look after four epochs, not eight. Both fail on the earlier code, and the bugs no longer show after eight either |
| 3066, 3068 and 3231 | Only their comments changed, and they still fail |
| A form of 3173 became ordinary | Stricter: three lineages, and a number that must count. It fails if no revision is known to have begun |
| A line that recovers just before an epoch was put under [3](bugs/003-poor-line-before-the-epoch.md) | **Not accepted.** No blur covers it, and one ask in the epoch's first E/30 would tell it from a blackout. It became bug 3440 |
| What is left of [3173](bugs/3173-dates-of-an-earlier-release-under-stale-clocks.md) is a limit | Accepted. The disks can be alike in both histories, and the wrong one needs a signer's untrue statement. A signer may not know that it is untrue |

### The rest

| Change | Ruling |
| --- | --- |
| The relay of [3400](bugs/3400-a-test-needed-a-punctual-relay.md) steps in the node's pauses | As strict. It fails with two knocks, with no time between them, and without the wait for a close |
| The manual now excludes a relay that stalls for over 30 ms | **A weaker promise**, for behaviour that has not changed. It has an expected failure under 2220 |
| Tests of `internal/api` run in turn | As strict in limits and loads. They no longer load each other by chance |
| The faulty disk answers a sync itself | As strict. It still decides each sync's fate, and what lasts. With the folder's sync taken out, the test of a founding waited in vain after its power cut |
| The durability tests share out their cases | As strict. Every call up to the first that is not reached is still struck |
| The record's spare is unreadable too in one test | A changed fault. `TestAFileThatCannotBeReadIsNotTakenForAnEmptyOne` keeps the former one |
| The two tests of [3305](bugs/3305-two-tests-assumed-no-stall.md) | As strict, by reading. The dates are now compared without the node's loop |
| The random lives allow an age that is too high by a later boot's lead | **Looser.** 37 of 8,000 fail the former rule. It is the cost of [3350](bugs/3350-set-back-after-a-power-cut-of-all.md), and now has an expected failure. A lone router's time is unbacked there, as in the daemon |
| `outvotedLater` runs for three minutes after its leap, not one | As strict. It passes with one too |
| The tests of ages save the time off in their own helper | As strict, but the daemon's quick tests passed without its own call. `TestTheKeeperSavesTheTimeOffThatTheStopwatchShows` was added for that |
| 115 more simulations are long tests, and CI gives a package 40 minutes for 20 | As strict in CI. Plain `go test` runs fewer |

## The newest expected failures, read by a model that wrote none of them

Each ran and showed its bug. Those of 3414, 3350 and 2220 also passed 30 times with `-race`, beside a busy loop on the same core.

| Bug | Ruling |
| --- | --- |
| 3431 | Accepted. Its time is simulated, the step and the stop are placed by hand, and both seeds show it |
| 3432 | Accepted. Its time is simulated, and both seeds show two usual counts under one id and side. It needs the leading mixer to stay in one of three steps, which a redraw could undo |
| 3414 | Accepted. The stamps and the length of the pause are given, so no clock decides. It shows the lane's rule, not a whole server |
| 3350 | Accepted. Every reading of a clock is given |
| 2220, the stalled relay | **Mended.** By reading, the node rightly refuses the late write if it comes within 20 ms of the other and the node stalls for a tick. 115 runs did not show that. The test now waits 40 ms first, and tries up to ten times |
| 732 | Accepted, but not by construction. All four are simulated, so a run repeats. Three search their seeds, and stop at 0, 1 and 52. The one with the default `turn` has only seed 9, so a redraw will probably turn it red with the bug still there |

## The seats' histories and labels, read by a model that wrote none of them

| Change | Ruling |
| --- | --- |
| A lone router's word, and one more router comes: `whole 2` was allowed | **Restored.** The reason given was that the router had answered `whole` by then. In the 6 of 12 runs that end in `whole 2`, it had not. The promise can be read either way, so the test is as for the mixers, with an expected failure of 4104 |
| A router that moves before the first answer may say 2 beside 6 | The promise allows it. But 12 of 12 seeds said 2, so nothing tested that a router is heard of once. **A second form** demands 6 |
| A lone word's test expects a usual count of 19, not 20 | Accepted. The word covers the lone router itself, which that side was missing, and the later loss is still labeled |
| The test of a minority's old disks has a new seed | Accepted, and not picked. With one seed for both meshes, two of five routers drew the marks of others, and were copies. 200 of 200 other pairs of seeds pass |
| The restart on tight machines only logged wrong answers | **Mended.** Its one wrong seed is an expected failure, and the others must be right |
| Eleven histories of 4101 were held only to their floors | **Mended.** Seven must be right in their own seed. The other four may have only that bug's symptoms |
| The histories' floors | None is below its file's, but for one expected failure. They are measurements, since no promise gives a share for these meshes and faults |
| Floors of 0.1 | The ids before the fault meet them. The three with families **must now answer again**. In `all-clocks-leap` the share sees no id after the leap, under either engine |
| Three calm epochs more in two histories | Their faults are the same, but the floors see only the calm. **The p99 age** must now be under E/2 on seats |
| `testenv.Punctual` | Accepted: no limit or assertion moved. These tests no longer show what a router at the usual priority does on a busy machine |
| The script of a withheld value | Accepted by reading. Its verdict is the same, and it goes on where the original gave up |

## A keeper's crowd is seeded

`TestAKeepersCrowdCostsNoGreetingAndNoDrop` failed in one CI run, and then in 7 of 800 repeats, each time as "received before". Its crowd overflows the exact marks, and the filter has a stated rate of false repeats, which random process ids decide.
The ids are now seeded, with the first seed tried, and the assertion is the same. So it no longer shows that about one such crowd in 100 loses one of its 72,000 datagrams. Nobody else has read this change.

## Three floors that nobody was eligible for

The answered share had been 1 where no router was eligible. Once it was 0, three tests of the mixers failed that had never tested their floors.

| Test | Now |
| --- | --- |
| `races/moves-at-once`, and 4 of the 64 seeds of `joiners-outlive-the-open` | Nobody is eligible at any length. In such a run two routers must serve the last id, in place of the floor |
| `cases/blackouts-as-passes-start` | Two calm epochs more. Its floor sees only those, and its answers amid the blackouts are checked as before |

Nobody else has read this change.
