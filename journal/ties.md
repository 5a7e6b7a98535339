# Ties in place of the flood

**Not on main.** [patches/ties.patch](patches/ties.patch) is the whole engine, as one diff against `5968619`. It also holds a packet format that can grow, and [the first rooms](rooms.md).

## The decision: ties do not ship as they are

| Criterion | Flood | Ties |
| --- | --- | --- |
| Wrong in the same 10,000 new scenarios, with the limits since `612102d` switched off | 8 | 9 |
| Answered in those | 85.7% | 87.2% |
| Reboots at 10,000 | 100% | 95.6% |
| `starved` recovers in time | 6 of 6 seeds | 0 |
| The flood's tests | Pass | [At least eight fail](ties-suite.md), four of them [under load](ties-under-load.md) |
| Borderline routers counted, at 4,000 | 86% | 89% |
| The real day at 10,000 | 238 B/s | 176 before [the survey](bridges.md) and [the firm proof](proof-of-out.md), which add about 8% |
| [300 real machines](rig.md#300-machines-with-ties) | 71%, at `612102d` | **0%** |

So the flood stays. But its beats alone are 2,140 of the 2,816 bytes that an answer may cost at 128 B/s and a 44 s epoch, so as it is it cannot reach the target. Either ties are mended, or the flood is thinned.
Making ties right began to repeat the flood's history: each rule that ended a wrong count let a few routers refuse for all. Bugs 940 to 945 were found with ties, and the flood proved to have [941](bugs/941-router-still-fetching-a-revision.md) too. The sections below describe the patch before those rules, except where they say otherwise.

## The problem

The flood decides who is counted. It is 45% of all bytes, and its verdict is made and then revoked by exceptions. After a tenth of 10,000 routers crashed, `612102d` answered 28% of ids.
A first trial of ties answered them all, with 30% fewer bytes. But it was wrong in 14 of 730 small scenarios, mostly where few routers join two groups. It failed at 95% NAT, and its busiest router sent 31 to 38 kB/s at 100,000.

## The design

"Who is covered", in the patch's `docs/protocol.md`, has it in a diagram and under 700 words. No rule of the verdict switches on size. Two rates of searching are shares of a side's total, so they fall with size.

| Room | Holds |
| --- | --- |
| `coverage/` | Spans and `Judge`, a pure function. A table of 17 histories, and a property test that no span overlaps a long cut |
| `overlay/ties.go`, `homes.go`, `search.go` | The overlay: a router asks one home, and a hub six hubs |
| `overlay/claims.go` | Spans to the root, which prove "in" |
| `overlay/silence.go` | Unanswered asks, which prove "out" |
| `overlay/bridge.go` | Indirect probes, and bridges |
| `overlay/invariants.go` | What the simulator asserts of every node at each poll |

Four rules are new since the trial.

1. **Silence proves nothing until the silent peer says that it was calm.** A router logs its unanswered asks. When replies come again, it asks those peers since when they have run without trouble of their own. It takes 24 such asks to be out. That closes bugs 369 and 1, where the peers had paused.
2. **A cut is tested by indirect probes.** A router that has lost a hub and about half of its contacts asks the rest to try that hub. If one gets through, both become hubs and keep their tie. The group that reaches fewer stops mixing, and its records are carried hop by hop. The same rule serves 95% NAT and chains (604).
3. **A new process takes its first peer's past.** Both are on one side of any cut in force, so its spans stay true, and it can mix and judge at once. No stand-ins are needed.
4. **A side that has met a larger one refuses the epochs that ended afterwards.** That was the wrong minority of the random cut at seed 6101, and the wrong `joining` after cuts.

Guests are spread by one rule: a hub with a fifth more than its ties' mean, plus four, sends askers on to the least loaded of four.

## Options, and wrong guesses

| Tried | Result | Now |
| --- | --- | --- |
| The trial's 16-bit names of sides | Two sides share one, once in 32,768 | 48-bit ranks, 32-bit names |
| 24 asks in vain are proof, as in the trial | Wrongly out whenever the asked had paused (369) | Calm witnesses: 0 wrong in 12 seeds |
| Three distinct witnesses | Routers behind one hub were doubted after each blackout | Asks are counted, not peers |
| Log every probe alike | Sweeps flushed the log: 4 to 18 doubts an id at 4,000, and 16% answered | Asks to strangers are dropped first: 0.5 doubts in 10,000 |
| Any silence marks a line as flapping | Good lines looked faulty after a crash, and mixers ran short | Only a proven one |
| Each hub of a smaller side gives way | A healed minority dissolved, with 290 doubts | Only one that is alone, or among few on a bad line |
| Volunteer unless a hint names a mixer | Stale hints went round in loops, and left no mixer | Only a tie's own word counts |
| Reach is the count of live contacts | Healthy routers took themselves for remote | A gateway must surely reach 1.5 times what the router may |
| A hub stands in for a guest that is stuck | More rules, and no more answers | The record is carried |
| A stuck mixer objects in its own circle | Every id refused after a crash | It only answers a canvass so |
| Young routers do not mix | 10% answered after the hub of an all-NAT mesh restarted | Rule 3: 100% |
| Young routers' claims stand for a record | A storm at launch | They must have run for the epoch |
| Results are stamped by whoever forwards them | Another side's answer was served | Only by a router that agrees with the stamp |
| Back off on one slow round trip | The proof of a blackout was throttled | Only if no quicker one overtook it |
| Blame a line by its last round trips | A pass's queue made all lines look slow: four overload scenarios answered nothing | The least over four slots, against the peers' |
| Invite guests without telling them their wave | All submitted at once: `storm` answered 69%, `slow-passes` 67% | 96% and 89% |
| The usual turn after a queue | Twice the flood's mixers, whose passes brought the overload back: 8 to 38% on slower machines | About 24 mixers for 16 epochs: 38%. One epoch was too short, and oscillated |
| Hubs end their terms in an overload, and asks wait for the budget | Spans broke, and cost two more ids | Hubs stay, and one ask in E/30 is owed: 46% |
| Forget loss whenever replies are late | A slow line that lost 50% reckoned 2%: `ten-slow-and-lossy` answered 84% | Only if its peers are slow too: 92%. Asking without waiting: 100% |
| A proof may be as short as E/60 | A line that loses 50% loses such a burst by chance, and the contract asks for E/12 | E/12 on a weak line. The contract's three peers are still not required |
| News rides on replies only | A router behind NAT never heard of two joiners: 2 seeds in 100 wrong | Guests are told: 0 |
| Routers that boot together are a side like any other | They left out older ones met E/30 later: 7 seeds in 100 wrong | One that young belongs to both, and both refuse: 0 |
| Any peer that answers is a tie | Routers with another mesh file joined the overlay, and were never told so. Only a test on real sockets found it | A beat has a byte of the file's digest |
| Witnesses for every proof | One line that lost nearly everything seldom heard any, and its doubts cost the real day of 200 routers 5% of ids | On a line that has long lost a quarter, 48 asks over E/12 do without: 99.5% answered. It came last, so only the cases have tested it |
| Terms of six passes | The busiest of 8,000 sent 6.3 kB/s at turn 64 | Four, and 24 passes between starts |

## Results

The runs at size, and most under overload, came before the last few small fixes. "Flood" is main of the same day, with its mends and the paced hand-in. It is far better than `612102d`, and is the one to beat.

**The scorecard,** at `--epoch 40s`. Ids answered in %, then mean B/s. No run of ties was wrong.

| Day | `612102d`, seeds 8100 and 8101 | Trial, the same | Ties, 8100 | Ties, 8200 | Flood, 8200 |
| --- | --- | --- | --- | --- | --- |
| Real, 10,000 | 100, 94.7; 246 | 100, 100; 181 | 100; 183 | 100; 176 | 100; 237 |
| Real, 200 | 98.5, 99; 685 | 99, 99.5; 650 | | 99.5; 578 | 99.5; 709 |
| Crash | 28, 28 | 100, 100 | 100; 199 | 100; 185 | 100; 268 |
| Random cut | 35, 35 | 98.2, 97.6 | 97; 195 | 97.1; 194 | 97.1; 265 |
| Region cut | 46, 42 | 93.6, 93.6 | 89.3; 214 | 85.6; 190 | 85.6; 299 |
| Reboots | 12, 24 | 100, 100 | 94.3; 233 | **94.2**; 208 | 100; 281 |

Reboots gave 94, 83 and 100% on seeds 8201 to 8203. They gave 100% twice before the paced hand-in was merged.

**The real day at 100,000,** three epochs of seed 8100. The flood was not run again: at `612102d` it sent 252 to 279 B/s, and its busiest router 15 kB/s.

| | Answered | B/s | Busiest, kB/s | Age p99, s | Borderline counted |
| --- | --- | --- | --- | --- | --- |
| Trial | 100% | 196 | 30.9 | 36.4 | 93% |
| After the four rules | 100% | 190 | 16.6 | 28.3 | 93% |
| With the paced hand-in | 100% | 207 | 16.7 | 30.8 | 87% |

At 10,000 the busiest sends 2.6 to 5.1 kB/s, against the flood's 1.5 to 1.8. That is a mean over a short run, into which a whole term falls.

**The swarm,** up to 60 routers, the same 1,349 fresh scenarios of five families from offset 60,000:

| | Ties | Flood |
| --- | --- | --- |
| A wrong count | 1, since fixed | 0 |
| Another side's answer served | 1 (60219) | 1, the same |
| Slow to recover | 5 | 3 |
| Answered, by family | 88.3, 88.7, 86.3, 85.5, 82.5% | 86.0, 85.5, 85.7, 85.1, 78.3% |

The last state played 911 more from offset 70,000, without the flood. None was wrong, and five of the 78 with LANs were slow to recover.
About 2,450 scenarios before all those had four wrong counts and two wrong `joining`. In all, 8 of 4,700 were wrong. Four of those six no longer show, though a fix moves a seed's packets, and none of the four is a case yet.
Two are left. In 2000000050175 a line that loses 50% misses a revision, and its router is not doubted. In 8000000050027 two routers of one LAN have no tie, and never find each other after a cut.

**Cases and scenarios,** 209 files and 990 runs: none wrong, and 87.1% answered. The flood answered 84.0% on 203 of them. Ties are far behind in `links-die`, with 0% against 67% on its first seed.

**Overload,** answered in %. Most are from one to four seeds.

| Scenario | Ties | Flood |
| --- | --- | --- |
| `storm`, `election`, `all-restart-on-one-machine` | 96, 90, 100 | 93, 90, 100 |
| `overload-passes`, and on slower machines | 46 | 54, 50 |
| `slow-passes` | 67 to 100 | 100 |
| `starved` | 0, and slow to recover | 18 |

Seed 2 of each of the last two had a wrong answer, because a full queue passed for a blackout. A router now neither counts itself alone nor serves as uncovered for two epochs after a queue. Neither seed is wrong since.

## Against the criteria for shipping

**Ties do not win yet.**

| Criterion | State |
| --- | --- |
| No more wrong in 10,000 of the swarm, and none by a traced cause | Not met: see above. The checker of `612102d` has not been tried |
| Every case that the flood passes | Not met: see below |
| No bad day wrong in ten seeds | None in five seeds each, nor the random cut at 6101 |
| Scorecard no worse in answers | Not met for reboots |
| Better in bytes | Met: 26 to 36% fewer at 10,000, and 18% at 200. Where nearly all mix, ties send a quarter more |
| No smaller a share of borderline routers | 87 to 92% from 10,000 up, and 65% at 200. The flood's was 84% at `612102d`; main lacks that measure |
| The rooms | `Judge` is pure, invariants are asserted, and the text is written. Nobody has tested it by predicting ten histories. The mixing still needs the overlay to be tested, and the label's counts still feed back, as into the turn and `foundAll` |
| 12,000 lines | Not met: 18,051 without tests, against main's 18,812. Overlay and coverage are 2,300. Mixing has 4,300, the root 3,050, wire 1,800, and scope, sampling and submit 1,500 each |

Tests that fail with the patch:

- (Since mended: see [bridges](bridges.md).) **Wrong counts,** in `mixing`, one seed each of 24 to 60: `TestASiteThatStillHearsTheRestIsNotLeftOut`, `TestTheSearchForALastPathDoesNotPassForACut`, `TestASiteWithOneMixerIsNotLeftOutAmidLoss`, and the chain in `TestNoRouterOnTheOutskirtsIsLeftOut`. Bugs 730 and 732 still show.
- Too few answers: `TestAJoinerWhoseLineComesUpLateCostsNoAnswer` (one seed), the cases `a-side-returns-during-the-pass` and `lines-turn-lossy`, and `starved` in `TestTroubleDoesNotMultiply`. `TestAnsweredShare` had `turn-1-on-shared-machines` at 75% when last run.
- The open tests of bugs 60 and 642, which no longer showed.

The simulator's own tests have not been run whole on the last state.

## What is next

1. **Make the search for a last path safe.** In the one such seed that was traced, the gateway found its only path E/5 after the fault, when the rest had sealed. Once it has any home it stops hurrying. The flood's outlets make the rest refuse meanwhile, and ties have nothing like them.
2. Find why reboots lose ids. In seed 8100 one mixer named a second circle, with a count of 15,119 for 9,012, and all refused.
3. Let a router that was counted by a minority name that side in its doubt before it has proof of the cut (`a-side-returns-during-the-pass`).
4. Let a guest notice that its machine is nearly full, which its few round trips do not show. `slow-passes` lost an id when 8 of 40 mixers fell on one machine. After `starved`, hundreds of hubs volunteer at once.
5. For 4 kB/s at 100,000, measure over many terms first. Spreading guests alone will not do it.
6. Groups of like size that a bridge joins both mix, and mostly refuse, as with the flood.

```sh
git checkout -b ties 5968619 && git show main:journal/patches/ties.patch | git apply --index
go build -o lab ./cmd/tidepool-lab
./lab swarm --max-nodes 60 --epochs 8800 --seed 60000   # the other families add 1e12, 1.5e12, 2e12, 8e12 or 9e12; offsets from 80000 are unused
./lab sim swarm:8000000050027 --trace decisions         # each router's decisions, spans and ties
./lab sim scenarios/real-day.json --nodes 100000 --epochs 3 --epoch 40s   # five minutes on four cores, and 5 GB
go test ./internal/protocol/mixing -run 'Site|LastPath|Outskirts' -skip Open   # -v -decisions traces
go test ./internal/protocol/wire -update                # after a change to a message
```
