# 1582: a building that returns during a hand-in costs two ids

Status: fixed, but for the cases at the end. It cost answers, against promises 6 and 7.

**Found by** `TestASliceOfTheSwarm`, when the fix of [1581](1581-vigils-start-a-storm.md) redrew its luck: `swarm:3`, with 1,290 routers, has no answer two epochs after its last event.

**Cause.** Six routers share an uplink, which is down from before 6.8 until 7.016. Some of them are linked with each other, so they have company and replies, and no proof by silence.
They find no mixer. Once the uplink is back, the doubts of four reach the mixers as those of strays, and are not withdrawn. In the next pass, judges doubt five of them. Both ids are refused.

**It is older than that fix.** `7dd1ba56` passes that seed, but fails it for the same 1,130 routers in two of six redraws: the file of `swarm --seed 3 --dump` with a `jitter_ms` of 40.1 to 40.6, of which 40.2 and 40.6 fail. Those two were not traced.
Six other seeds of that file, from 44300, answered 90.0% before the fix and 90.9% after, and none was late.

**The mend.** A router that has lost its winner and half of its links, while somebody still answers it, takes a *sounding* (`coverage/sounding.go`, `presence/island.go`).
It asks the last 16 to 24 routers that answered it, in turn, and sets aside each that does. Every eighth ask goes to one that answers.
A cut is shown if at most a third answer, 80 asks to the rest are in vain, and two in three of those controls are answered. Loss alone does not give both: none of 800,000 soundings did, on lines outside a blur.
The spell then counts as a silence. A crash of many would show the same, so a fall voids it, by a weight of at most 12 probes.
Such a router gives no loud doubt, does not volunteer, and gives up a turn on which nobody relies. As a judge it does not take its own spell for loss in the whole mesh.

| Step, each on top of the last | Ids lost to 11 drops of 0.21 E, six of 200 routers, seed 50106 |
| --- | --- |
| Before | About two a drop |
| The sounding, voided by any fall. The building's own 3% is often measured as over 5% | 8 |
| With a weight. Judges from the same building now doubt each other | 9 |
| Such judges accept the proof, nobody volunteers, and a reply no longer starts the count afresh | 2 |
| Replies to the search do not end a sounding early, and an idle mixer gives up its turn | 2 |

Making the island's winner firm was not built: two slots of that are voided only by a fall of over half, and a crash of 45% can forge a sounding.

| Runs | Before | After |
| --- | --- | --- |
| 55 such drops of 0.15 to 0.6 E, which guided the work: ids lost | 60 | 3 |
| `swarm:3` with a `jitter_ms` of 40.1 to 40.8: runs that fail, and answered share | 4 of 8, 77.3% | 0 of 8, 91.1% |
| The real day at 200 routers and 48 s, seeds 50000 to 50023: ids lost of 936 | 7 | 5 |
| 88 meshes of 30 to 100 with mass crashes, pauses, loss, blocked pairs, new NAT and cuts, seeds from 50200: answered share | 80.2% | 83.5% |
| 200 scenarios of the swarm from 5000000, up to 250 routers | Not run | 86.4% answered |

None of these had a wrong answer or overlooked a router. The real day's difference is chance: a sounding showed a cut in only one of those runs.

**The cost.** About 100 probes for each sounding that runs to its end. When a third of 1,500 routers were cut off, soundings took 21 probes a router, and the busiest half epoch had 146 packets a router against 103 (one seed).
For a tenth they took 14, and it had 97 against 115. On `full-machines.json` no sounding ran.

A scattered tenth passes the test of a building too, and then sends many doubts: `random-cut` at 4,000 routers takes 303 B/s for 248 (seed 48300) and 302 for 238 (48301), together with the mends of omissions. The fix stays.

A failure of others could forge a sounding that no fall voided. That left routers out: see [369](369-the-few-open-routers-fail.md#a-forged-sounding).

**What still costs an id.** A drop that begins after the last flood, if the building has mixers, which are then another circle. One that heals before a sounding ends.
A building that holds the winner, or over a third of those that a router last heard from. A router behind a queue takes no sounding.

**Not tried.** A stricter rule for giving up early, which should lower the cost at a large cut. A group that keeps one path, by a router that the sounding does not ask or that counts as near, looks cut off until it finds that path, as a router alone does.

**Test.** `TestABuildingThatDropsBrieflySeldomCostsAnID`: 20 drops lose 2 ids, and may lose 6. Before, the first 12 of those scenarios lost 10. `TestABuildingThatDropsBrieflyCostsNoID` in `mixing` was an expected failure.

**Measured again,** 48 drops of six among 150 routers lost four ids. Three drops began in the epoch's last slot, so the routers were judged before a sounding could end. In the fourth, a judge from the same building doubted a router that took itself for in.
No mend was built. Giving the sounding in every such testimony would leave out routers that are now counted, and any fall would turn those into doubts. `TestOpenBriefCutsCostNoID/1582-` in `internal/lab/sim` is expected to fail.
