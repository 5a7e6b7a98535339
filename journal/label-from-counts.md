> History: this is the gossip engine's first label, which [label-two-reasons](label-two-reasons.md) replaced.

# The label, from counts alone

The gossip engine has no roster. A side carries a small memory (`wire.Memory`), `scope.Next` moves it on by one count, and
`scope.Better` chooses when two memories meet. This entry lists how the first version failed, and what is left.
Seeds are the swarm's; later changes to the engine move them.

## What failed, and what mended it

| Failure | Cause | Rule now |
| --- | --- | --- |
| A new mesh said `partition` for ever (seed 927; also 100 real processes) | One router was alone in the first pass and took its 37 contacts for the usual count. Its memory was the only one, so all took it, and all were then newcomers on a minority | A guessed memory yields to any real one, is not given to joiners, and ends at half whoever is counted. It needs a silent contact, so a mesh that is only starting makes no guess |
| Wiped routers came back and the label stayed (292, 900) | They were told that they were no newcomers only in their first epoch, and only if a labeled peer had missed them twice. A short wipe is over before the label | A contact has a bit for "known when we were last counted on no minority". Any probe tells it, at any time |
| 5 newcomers were read as 3 to 11 | Their number was averaged in each exchange, which loses and makes mass when exchanges overlap | It moves with the ledger's lines, like the token |
| `since` moved on a cut-off 10% of 1,500 | A router that had been off since before the cut mixed with the whole mesh's memory, which was larger. The side fell again. In a large mesh there is always such a router | A fall outranks the memory that it fell from |
| A label for 12, no answer for three ids, 10, 9 (1106, 2441) | The older of the two counts had no age | It is dropped after two or more refused ids |
| `whole` or a low usual count after a power cut (399, 1176) | A count was written only once it had settled | A rise of one or two routers, or by half, is written at once |
| The real day at 200 was labeled in 7% and 30% of its ids (two seeds, 100 epochs each) | 1.5% is three routers, which the blurs alone can give. The margin is for a count's error, and under 400 there is none | 2% there. Now 1.5% and 9%, each a real fall of four routers, which the contract requires |

Found by reading, and held by unit tests:

- Each dip renewed the 24 hours, so a noisy mesh of 200 would have kept the label of one real loss for ever. A later fall now has its own day, and is forgotten when it comes back.
- A side that had once held under half kept the label for ever, even at 70%. It now has its 24 hours from when it has half.
- The label came from the candidate, before its bound was known, and a count may be 5% out. The result now says how far the count may be out, in spare bits of
  a byte that it had. The refusals end after four ids, or slow churn would pile up against the old memory.
- The label ended at 1.06% short, to allow for error. That is the wrong way round: the end cannot be undone, and there are two epochs to see it twice.

## Whose memory

Half of the swarm's wrong labels had one cause. After a heal, or a restart, routers that the epoch does not cover still mix, and their memory is the larger side's or an old disk's.

| Rule | Outcome |
| --- | --- |
| The larger and newer memory | 14 of 64 runs of `minority-meets-a-remnant` say `whole` |
| A covered mixer's memory outranks any other, for one bit in each swap | Mended about half of the seeds. On a tiny side no mixer may be covered |
| Also refuse if every mixer has strayed | Missed mixers that had restarted (seed 79), and costs an id |
| Built: the bit, and routers hand in their memory on a minority or a side of under 64 | None of 64 |

Handing it in had failed before (below), when it only competed with the mixers' own.

At a launch of 800 real processes the first epoch covered 58, and one mixer took its 213 contacts for a usual count. The count is now scaled by the share of its
clients that are too young to be counted. We did not reproduce this in the simulator.

## Tried and taken out

- **A minority's memory adds to a tiny side's.** It went in with hand-ins, and a router refused a result that had missed its fall. On the seeds
  that guided it, 13 failures against 15. On 1,254 others, 7 against 4. It only trades `unlabeled` for `mislabeled` and `scope`.
- **Letting the checker follow either of two sides that gave as many routers.** I guessed that ties were the main cause. Of the failures that I had put down to ties, none went.
- **Letting the checker date an uncounted loss anywhere between two answers.** It let through three wrong cases of the table, and the audit's judge disagreed.

One change to the checker stayed: it demanded the label of a former minority whose own routers were back within two of the usual count, though the contract ends it there.

## Numbers

Scenarios with a wrong label, in `swarm --max-nodes 60 --seed 60000000`, which guided no fix. The rest of the engine changed in between too.

| | Scenarios | Epochs | Failed |
| --- | --- | --- | --- |
| Before | 1,175 | 15,009 | 7 |
| After, the same seeds | 1,175 | 15,009 | 0 |
| After, twice as many | 2,344 | 30,016 | 3 (3, 6 and 17 routers) |
| After, up to 650 routers from seed 61,000,000 | 713 | 9,011 | 2 (3 and 8 routers) |
| At 64d34f1, the first row's seeds | 1,175 | 15,009 | 2 (8 routers each) |

Meshes of up to 14 alone, on seeds that I did look at: 12 of 2,359. Of 60 to 650 routers, 0 of 202; of 700 to 6,000, 0 of 101.
The real day stayed `whole` at 1,000 (two seeds, 25 epochs each) and at 30,000 (7 ids). With 6 of 30 killed, the label ended 2,884 ids later.

## Histories that look the same

1. **Wipes behind NAT.** 90% come back with empty disks, or they stay cut off and as many new routers join. No peer keeps the address of a router behind NAT,
   and it keeps nothing itself. The label stays unless those left and the dialable ones make half; 70% wiped of 1,000 on real lines ended it.
   In a large mesh the dialable ones are told only as fast as silent contacts are probed.
2. **Joiners before the label.** 200% join just before or after a cut, or 70% are wiped for a fifth of an epoch. Both are routers with empty disks that were
   given a whole mesh's memory. At first they counted as members, so a minority that they filled said `whole` (20835).
   Since e4ead80 they are newcomers unless their address was known; 70% of 400 wiped on real lines still ended the label.
3. **A loss while nothing is answered.** 12, 12, 12, 10, 9 needs the label, and 12, 10, 10, 10, 9 must lose it; both show 12, 10, 9. After one refused id the first is
   assumed, since a crash spoils the pass of an epoch that still covers it, and after more the second (21494).
4. **A disk that is behind.** The count changes and all lose power before it is written, or it never changed. So too a router that wakes alone, in a mesh of 3 that has shrunk or has not (22240).

## A second round, on tiny meshes

Nearly all wrong labels are in meshes of up to 12, so we drew only those, with five or more events: 27 scenarios had one in 100,000 epochs from seed 71,000,000.
For each we listed the memories of the routers that the wrong answer covered. Most of these rules are too rare to move a rate by themselves, so the evidence is the trace.

| Failure | Cause | Rule now |
| --- | --- | --- |
| A label from a count of long ago (70001521, 70003227) | Restarted routers refused a side that had shrunk by a quarter, kept their disks' memory, and it passed for a larger side's | They take the memory of a result that they may not serve. Both seeds pass |
| Newcomers ended a former minority's label (70001052, 70005652, 71016589) | They stopped being newcomers once it had half | They stay so under that label. Only under 64 routers and if dialable: they may be wiped members (the first history above), and at 380 ordinary churn kept the label on (77002348). Two tiny meshes whose own routers had been wiped or never counted kept it too, so the gain is small |
| Four went to two and then to one as `whole` (the audit's `labels-4`) | No step was to under half | A fall to just half is labeled, which the contract leaves free. Every way down to one router now is |
| A saved label was lost (71013834) | After a restart a link offered the result before it, which overwrote the disk | A memory never goes back |
| A fall from 11 though the count had been 9 (70005421) | One router had missed a result, and its older memory was larger | A memory outranks the one that it follows |
| `whole` on a minority full of joiners (74043492) | The fall was from the older of the two counts, so it did not outrank the memory before it | Either count will do |
| A usual count of 7 for 10 (71003083) | The first count after a gap seemed to be on the move, and was not written | It is written at once |

The first three took the scenarios with the wrong `kind` from 14 to 4 on those seeds. On 100,000 epochs from seed 72,000,000, with the fourth and the last too, there were 14,
and 20 with a wrong `usual_count` or `since`. So the first figure flatters them.

**Our own bugs.** A router that took the memory of a result then believed that result at its second offer, and five routers served a loner's count of 1 (73012688).
And the first survey, below, labeled one new mesh in 450: it read the replies before they could have come, and took one silent contact of two for a sample.

A router whose record was held in one pass could also serve another pass's count of a minority, if that was no smaller than its last (78001054). Only a witness of the whole epoch now serves a minority's.

| `swarm --max-nodes 60` | Scenarios | Epochs | Wrong `kind` | Wrong `usual_count` or `since` | Wrong routers or side | Slow or refused |
| --- | --- | --- | --- | --- | --- | --- |
| Before, seed 70,000,000 | 1,570 | 20,004 | 5 | 0 | 6 | 3 |
| After, the same seeds | 1,570 | 20,004 | 3 | 0 | 4 | 2 |
| After, seed 78,000,000, which guided only the last rule | 3,136 | 40,012 | 1 | 5 | 7 | 4 |

The checker grew stricter in between, and the rest of the engine changed too. The audit's `labels-4`, `labels-6` and `labels-9` pass under the seed that they failed.

### When tiny sides merge

One router from a side of three that says `whole` meets one that has been alone, short of five. The checker follows either, by its tie rule.

| Rule | Outcome |
| --- | --- |
| The memory with the higher usual count prevails among sides of under 8 | Mended 11 of 34 seeds, but wrong values of `since` rose from 4 to 23 and three other labels stayed on |
| Keep the better memory, and carry the other's usual count in case the side is under half of it | On 50,000 epochs with three or more cuts: 16 missing labels for 19, 5 that stayed for 1, 19 wrong scopes for 22. No gain for a field on the wire |
| A vote of the covered routers | Not built. Of 24 failures it had a clear majority to follow in one or two |

### A side that has never been counted

It took its number of contacts for the usual count, and so could only tell that it was a minority if it had under 128 routers.
The share of contacts that answer says so at any size. The owner of a first candidate now probes 24, which is enough in a calm launch, and otherwise all of them twice.

| Cut 0.2 to 0.5 E before the first epoch's end | Before | Now |
| --- | --- | --- |
| 300 of 1,000 | `whole` | `partition`, of 786 |
| 450 of 1,000 | `whole` | `partition`, of 818 |
| The 700 and the 550 | `whole` | `whole` |

The guess is low on purpose, by three deviations, since a usual count that never existed would be wrong. A majority of up to 60% may be labeled, and with few contacts a side of just under half may not be.
Growth of a seventh or more can end a guessed label. A cut that comes before the sides have each other's addresses looks like two meshes.

### Too small to believe

Three checks refused a small count, each with its own measure: an overloaded mixer's, a router's that had not been counted, and one on results at second hand. They are now one test, `believes`, with the
share of the last count as its argument. `foundAll` stays apart: it asks whether a side has finished searching, and must accept any count once it has.

## A third round: small steps, and wipes behind NAT

We drew meshes of up to 14 with four or more events from seed 90,000,000, listed every router's memory in each failure, and wrote a scenario for each cause. They are in `testdata/races`.

| Scenario | Cause | Wrong runs of 64, before | After |
| --- | --- | --- | --- |
| `cut-down-one-by-one` | Five go to two, and no step is a fall | 64 | 0 |
| `halved-after-a-small-cut` (82000244, 82002003) | Six go to four and to two, which was taken for half of four | 64 | 0 |
| `loner-joins-a-minority` (90000072, 92001598) | The loner fell from nine and the rest from eight. The side gave eight | 29 | 0 |
| `wiped-behind-nat` (92000129, 92002657) | The label stayed on after over half were wiped | 37 | 0 |

### Small steps

Cuts that take one router at a time require the label once under half are left. Crashes at the same moments send the same packets, and we had called them churn.
But `whole` is required only while under 1% leave an epoch, and one router of under 100 is always more. So the two histories need not get different labels.

| Rule | Outcome |
| --- | --- |
| Remember a side that is just halved (what we had) | Catches 4, 2, 1, but not 3, 2, 1 or 6, 4, 2 |
| Count polite leaves, and label only silent losses | Not built. Only links hear a leave, so it needs another sum in the pass, and crashes stay ambiguous |
| Compare with the day's largest count | Not built. A mesh whose routers are switched off one by one each evening is plain churn |
| Built: compare with a peak, for as long as the loss since then averages 1% an epoch | The label is then free on any reading. It ends at half, since there has been no fall |

The peak is kept only up to 200 routers, so a large mesh sends no byte more. It replaced the memory of a halved side.
Our first version let a label end at 3 of 5 though the peak was 7 (90011018). The price is that a small mesh which loses over half within about 50 epochs for good needs the operator's word, however politely they left.

### Whose usual count

The second round found no gain in carrying another side's usual count, because that changed when labels end. It is now only stated, only by a minority, and decides nothing.
A router keeps it until it is counted again, since it may hear the majority's counts in between (92002935).

### Wipes behind NAT

The swarm met this twice in 3,122 scenarios, but a scenario aimed at it failed a quarter to a half of its runs. A former minority keeps its label while dialable newcomers make up its number, since a dialable member would have been known.
In a mesh of 30 to 60, though, routers behind NAT pass for dialable once everyone has probed everyone.

| Rule | Wrong runs of 16: 60% of 40 wiped when young, the same later, and 55% of 34 |
| --- | --- |
| None | 5, 4, 9 |
| A member with no silent contact vouches for all | 1, 4, 1. It passed both seeds, but a port for each peer leaves half of the contacts silent |
| Built: a wiped router that peers knew vouches for all | 0, 0, 0 |

Joiners that fill a former minority still keep its label (`joiners-fill-a-former-minority`), unless a member was wiped as well.
The last 4 of 64 were wiped before the mesh's second count, when no address was known yet. The first count now marks them all.

A restart under the label used to mark every saved contact, so a joiner passed for a wiped member and vouched for the next (93001177). It now marks none.

### On other seeds

Both columns of each pair are graded by the new checker, on meshes of up to 60. Seed 93,000,000 guided only the rule for restarts, and is measured without it. Seed 94,000,000 guided nothing.

| Failed scenarios | 93,000,000, before | After | 94,000,000, before | After |
| --- | --- | --- | --- | --- |
| Of scenarios, and epochs | 2,944 and 37,724 | | 1,998 and 25,482 | |
| `whole` where the label is required | 13 | 2 | 3 | 0 |
| Of those, by the checker's new rule for sides of under half | 8 | 0 | 3 | 0 |
| The label stayed on | 2 | 2 | 1 | 1 |
| Wrong `usual_count` or `since` | 3 | 4 | 1 | 0 |
| Answered share | 91.9% | 91.9% | 90.5% | 90.4% |

Three of the missing labels became a wrong `since` or a label that stayed on. The real day at 2,000 routers, under two seeds, sent 226 and 227 B/s for 227 and 228, at an age of 14.3 and 14.8 s for 14.6 and 15.1.

## What is left

Most remaining failures are sides of one to five routers made from parts of others by several overlapping cuts. The contract does not say whose past such a side has.
The engine takes the larger and newer side's among the covered routers, the lab's checker that of most of its routers, and the audit's judge each router's own.
They differ mostly on `since` (90002085, 90005673). A joiner that is cut off at once may also be vouched for by a peer that never noticed its silence, and then fills up a minority (90000015, 90003202).
And the lab's checker takes a blurred joiner from a count that may not hold it, so it wants the label of 6 of 8 in 90000682.
A router that guesses before its first count, and then hears no result, keeps a guess that may be a tenth too low.

Two more pairs of histories look the same:

- **Slow steps.** Ten routers go to four, one every 15 epochs. If the others are behind cuts, the four hold under half and need the label. If they have crashed, under 1% left an epoch, and the four must say `whole`. They do.
- **Growth that one part missed.** A side is cut while it counts 9 after 7, and only one part gets that result. The other compares itself with 7, as it would if the two had never joined.
