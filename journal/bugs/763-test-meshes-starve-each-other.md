# 763: The tests' meshes starved each other at each pass

Status: fixed. What is left: a machine that stays too slow for its meshes still fails them, so CI runs these tests alone.

**Found** by a model that ran two copies of `cmd/tidepool` beside other packages on four cores. Ids were refused, most often in `TestRecordedPacketsAreWorthless`, and routers said that they were overloaded.

**Cause.** Some 20 meshes had epochs of exactly 4 s, so all began each pass in the same instant. A mixer whose first copy is not confirmed within five hops, here 50 ms, is strained, and one of two is enough to refuse the id.
Traces of refused passes had such delays at the start, and then no candidate. That test's two routers also talk through a tap in the test's own busy process.

**Fix.** Each mesh has an epoch of its own, 2 to 64 ms under 4 s, as in the audit. Under about the same load 5 of 20 runs then failed, where 11 of 20 had. Three of the five were the test with the tap, which now runs by itself, for 18 s more.

**A wrong guess.** Jitter alone does not do it. In the simulator, meshes of two to four lost none of 3,600 ids to frequent pauses of up to half a hop on average, and none to one pause of three hops. One of six costs the id only at the pass's start.

## Stalls of the machine

The tests also wanted every id answered and no `overloaded` while the machine kept their routers waiting, which is not promised. A model stopped all processes of a package now and then, on five shared cores of a virtual machine whose host took up to 44% of its time.

**Fix.** `testenv.WatchMachine` keeps a thread on each core, and notes each sleep of 10 ms that takes over 40. That is no word of the routers'. Where it saw no stall, each test asks what it did before, but for the three changes below the table and one more: the packaged demo is stopped at its first table. The demo's word that nodes were paused needs a stall too, and never excuses a count above the truth.

| Tests | What a stall excuses | What is still asked |
| --- | --- | --- |
| `servedEveryEpoch`, and the two ids around a revision, in `cmd/tidepool` | A refusal or a low count, of an id whose epoch or pass it touches | Three further ids with the exact count. No count above it, and no wrong revision |
| There, commands that exit with 3, `ask`'s tables, `Problems none` and `--watch` | A failure within two epochs of it, and a question's time or its number of answers | The same text, within a minute, and at once from a table that covers every router |
| The log in `TestMemberCommands` | Lines on four kinds of problem, at any time | No other line |
| The rig's and `tidepool-lab run`'s verdicts | What the rig's own rules excuse for a pause in its fault log | The same floors on the other ids, and every other check |
| The demo's first table, also in `packaging` | That it comes late | The same table. `TestDemoEndsAfterItsAnswers` now tests `--answers` |
| The audit's two quick scenarios | A refusal in an id that it touches, and the three direct looks at such an id. A run with no calm id but some answers. Up to 5 of the 16 checks of the judge by false histories, if an id that it touches lacks an answer, and none of the 7 that any answer would show | Every answer is judged as before |

Three changes need no witness. The MIPS node is compared in an id that all three have answered. Tests of a first unit across a gap wait until each router has an answer, since [the manual](../../docs/operations.md#units) promises nothing to one that does not see the revision come. A stand-in waits for a datagram for a minute, not 4 s.

| Stalls | Before | After |
| --- | --- | --- |
| `cmd/tidepool`, up to 0.2 s every 5 to 8 s, one run | 8 tests failed, beside other packages | None, by itself |
| The demo, up to 0.9 s every 7 s | 3 runs of 4 failed | None of 3 |
| The audit, up to 2 s every 12 s | 4 of 4 | None of 2 |

It also turned up [3320](3320-demo-convicts-a-blur.md) and [3321](3321-wider-date-of-a-loss-stays.md).

**Cost.** On a machine that stalls in every epoch these tests no longer notice lost ids: there, three of them passed though only their routers were paused. On a quieter one the test of key rotation failed for that. `-v` shows each excuse.

**Left.** With stalls of up to 3 s and two busy loops on those cores, the 60 routers of `TestThreeQuestionsLeadFromASlowMeshToTheRoutersAtFault` did not answer its last question in a minute. 24 nodes of `tidepool-lab run` once answered nothing beside three other packages.
