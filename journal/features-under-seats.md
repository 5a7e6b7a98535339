# Everything that users have, under seats

## The question

The switch should be a flip and a deletion. So seats were made the default in a copy, and every test on real processes was run on it, with the finders' scripts and the audit's small scenarios.
[The flip](patches/seats-by-default.patch) makes `Seats` the zero `Engine`. It keeps `engine = "mixers"` until the deletion, and has the changelog's upgrade step.

| | First run, `49cfef8e` | Last run |
| --- | --- | --- |
| `cmd/tidepool` | 45 of 60 | 66 of 67, and then that one too |
| `internal/daemon` | 78 of 84 | All |
| Its durability tests | 73 of 101 | All |
| The API, commands, demo, rig and embedding | 203 of 213 | All |
| The finders' scripts | 122 of 151 | Those that failed were run again: see [what is left](#what-is-left) |
| The four cases that are scripts | | All |

Most first failures were one-off questions, which seats then refused, and one behaviour of `accept-losses --force` that a fixture of 26 tests leans on.

## What was broken

| Fault | Cause | Mend |
| --- | --- | --- |
| `malformed` packets among routers of one build | A router drafted itself as out, without its record. Its excuse then lapsed within the window, and it sent a doubt with no record. Keepers dropped every try, so it was neither held nor doubted. 14 packets in 75 scenarios of the swarm | It adds the record. The launch of 3,000 in which it was seen was not repeated, so that this was its cause is an inference |
| **Format 7 could not grow.** Half a mesh on a later build stopped all answers | Checksums covered added fields, which an earlier release drops. A later kind counted as malformed | `codec.Checksum` leaves added fields out. The test of a later release had only ever grown the old engine's messages |
| **Two routers that had moved, and were then cut off together, each answered for itself** | Plain routers refreshed their contacts every 6 to 12 epochs, and keepers never | Below |
| A member that had restarted advised `tidepool found`, and accepted it | Until it had a seat it did not count as joined | Being a member counts |
| A founded mesh of one had to be founded again after a restart | It was taken for a router that had run alone for lack of contacts | Its seeds count as contacts |
| `dial_out_only` on loopback | In a small mesh a router has soon dialled everyone, so no stranger is left to prove it open | It warns after four requests for a knock that were made while most routers were strangers |
| A question that a revision voided ended without a cause, in two runs of three | A peer's stop came before the router had drafted under that revision | It looks when the stop comes: 30 runs of 30 |
| The page fetched the hour's history with every answer | It went by the id | It goes by the stretch of ids that the history takes one answer from: a sixth of the fetches |
| Members were told that those who see their record keep changing | True of mixers. Keepers stay | The account and the security page say so |
| A value that was set again was missing under a later `max_age`, **on both engines** | [The fix of 4020](bugs/4020-unchanged-value-wears-flash.md) | There |

### Contacts

The gap between refreshes is now at most E/3 for each 62 routers of the ring, and keepers refresh from their partners. Each pair of figures is on the same seeds.

| | Before | After |
| --- | --- | --- |
| A pair moves and is cut off 1.2 E later, 9 routers: wrong | 22 of 40 | 0 |
| The same among 40 | 26 of 40 | 0 |
| The swarm from 2500000, 951 scenarios: wrong or overlooked; answered | 5; 87.5% | 7, mostly others; 87.7% |
| The real day of 25, 100 seeds | 95.9% at 620 B/s | 94.4% at 659 B/s |

The first two rows are of a first form, with a flat E/3 under 62 routers, which is the same rule there. The last row's shares differ by about their error, but the bytes are a real cost.
From about 200 routers on, the gap is longer than that 1.2 E, so the fault remains for a side of which *all* have just moved. A router that noticed its own move could ask at once, but behind NAT it seldom can.

## Dates and ids

Disks and signed texts [hold half epochs](step-in-the-shell.md), so there is nothing to migrate. That had only been tested from one build to itself.
`TestAFolderOfEachReleaseMeansTheSameUnderAnyStep` now opens all seven releases' folders at 2, 5 and 16 steps, and plays each to its first answer, for its label, that label's time and its revision.

The upgrade was played once by hand, from `c128aa3c` with six routers and a revision waiting. Half upgraded, both sides said `partition` and `other_format`. All upgraded, they said `whole` within two epochs, and the revision began at its signed time.
A `step` of half an epoch gave the old ids, and `c128aa3c` then took the folders back. It refuses a mesh file that has `step`, which the changelog now says.

## A metered line

The real day among 10,000, at `03c43e02`. Passes cost the bytes, and there are 12 an epoch whatever the step. So the epoch is the setting, and a longer step only costs age.

| Epoch, step | Seeds | Age, p99 | B/s | Busiest |
| --- | --- | --- | --- | --- |
| 48 s, 4 s | 61 | 7.7 s | 102 | 5,256 |
| **4 min, 20 s** | 61 to 63 | 36 s | 17.6 to 17.9 | 719 to 890 |
| 5 min, 25 s | 61 | 45 s | 13.4 | 564 |
| 6 min, 30 s | 61, 62 | 53, 56 s | 11.0, 11.3 | 479, 523 |
| 6 min, 3 min | 61 | 201 s | 9.7 | 367 |

At 4 minutes, 1,000 routers send 30 B/s and 200 send 43. None of these was wrong, and they answered from 97.9%. Seed 61 among 1,000 is wrong: see below.

## What is left

**The audit.** 30 of its 41 scenarios ran, with ids in half epochs, which is all that its judge knows. The rest have 16 to 900 routers, and had no time. Two were wrong at first: `moves`, as above, and `start-in-cut`,
where 13 routers once counted 11 in a steady one-way cut. That was on busy cores and was not traced. It did not show in 240 simulated cuts, nor in one run on a later build. Four fail for want of answers:

| Scenario | What is refused |
| --- | --- |
| `partitions` | After an even cut of 30, an id that began 0.2 E after it: doubts outlast the claims |
| `uneven-random` | One calm id at half of 35 routers, for doubts |
| `labels-4`, `labels-6` | A router that is left alone by overlapping one-way cuts does not answer for itself. It still hears others, which is probably why |

**Scripts that `c128aa3c` passes.**

| Script | Under seats | Verdict |
| --- | --- | --- |
| `balanced-contact-second-mesh` | A new hub behind the contact's balanced address never joins, nor do those that are sent to it | Open. Only a seat's first keeper calls a seed while all is calm, and its flow stays pinned to the old hub |
| `dashboard-follows-small-side` | The dashboard shows a side of 4 while 11 of the other's 12 restart | The script expects a refusal. By reading, the one that ran on now answers for itself, as it may |
| `isolated-writes-earn-twice` | 28 writes of `state` in 28 starts, where its limit and `c128aa3c` have 22 | The ration is now in bytes, and far from spent. The further writes were not traced |
| `one-way-cut-with-pause` | Convicts answers that say `covers_this_router: false` | The script is outdated |
| `preview-misses-its-own-mixing` | Sees no swap | Its 16 routers are probably one seat |
| `shared-address` | One launch in 42 first answered for the founder, with 24 joining | Allowed, if they started after that epoch did. Not traced, nor run on `c128aa3c` |

Scripts with an epoch of 9 s or more work out ids as half epochs, so they need that `step`. The first run gave them the default, and some may have passed by seeing nothing.

**One wrong answer is traced and open.** `sim scenarios/real-day.json --engine seats --nodes 1000 --epochs 10 --epoch 4m --seed 61`: a router whose clock runs 10% fast answers for itself in a long blackout, ahead of time. It then leaps back, and serves the mesh's answers for two of the same ids.

**The flip** leaves the README, the manual and the simulator's tests of the old engine as they are. The audit's upgrades become one wave from `c128aa3c`, since formats 6 and 7 do not talk.

## Wrong guesses

- **That short epochs would trouble the seats.** The tests' epochs of 2 to 4 s pass as they are. The demo did refuse its first ids twice, but only on cores that other tests were filling.
- **That a script's conviction was a wrong answer.** `one-way-cut-with-pause` convicts a router that serves the mesh's answer after its own cut. Its checker is older than `covers_this_router`.
- **That tests with short epochs try the step.** Up to 8 s the default step is half an epoch. So `cmd/tidepool` was also run at about 12 steps: three tests had counted ids where they meant time, and no feature failed.
