# 2304: single wrong simulations that nobody traced

Status: traced. What is still wrong in the scenarios is 1380 and 2306. The question was the grader's fault.

**Found by** models running the swarm, on earlier protocols.

| Scenario | What was wrong | At `b1624841` |
| --- | --- | --- |
| `swarm:3401794`, seed 3401817 | Inconsistent figures | Right in 40 seeds |
| `swarm:2000000022049` | Another side's answer | Right in 20 |
| `swarm:2000000000020` | A slow line was left out, in 1 run of 151 | Right in 16 |
| `swarm:8000000093570` | Two routers that had moved each counted only itself | Right in 200 |
| `swarm:8000000098449` | `scope.joining` | Its own seed is right |
| `swarm:8000000022143`, seed 8000000022327 | `scope.joining` | Wrong with the trial of [2306](2306-a-joiner-drops-the-last-address.md) |

One count of a one-off question was wrong too, in seed 23 of `real-day` with `--nodes 100 --epochs 6 --asks groups,strings,top`, before the last changes to questions.

Each was played again on 200 seeds from 5500000, before the mends of [2306](2306-a-joiner-drops-the-last-address.md):

| Scenario | Wrong seeds |
| --- | --- |
| `swarm:2000000022049`, `2000000000020`, `8000000093570`, `8000000098449` | None |
| `swarm:3401794` | 2. In the one that was traced, a joiner is paused 0.05 E after its start, and afterwards knows only seven contacts, none of which answers. That is [1380](1380-joiner-behind-nat-loses-its-contacts.md) |
| `swarm:8000000022143` | 3, each leaving out joiners behind gateways, which is 2306 |
| The question, in 60 seeds | 1: an exact 57 for a group of 58. It could not be replayed ([2520](2520-runs-with-questions-do-not-repeat.md)) |

**The question** was played again at `fdfe50d1`, where seeds repeat: 2 of seeds 1 to 90 were convicted. Its grader held an answer to exactly the records that the mixers say they held.

| Seed | Held | Standing count | The question |
| --- | --- | --- | --- |
| 21 | 93, and one more that the bound covered | Exactly 94 | One more in one group |
| 50 | 96 | Exactly 95 | One fewer in one group |

Both were in a run's last id, whose standing answer is not graded. With one more epoch the same convictions came, and the standing answers were graded as right. So the mixers' word was off by a blurred router, and each question agreed with its standing answer.

**Fix.** If the standing count rules out the mixers' word by one router, the question must be right for a set that is so much nearer. Both seeds then pass. The grader does not check that this router is the blurred one.

**Test.** `TestAWitnessYieldsOnlyToTheStandingCountAndByOneRouter` in `lab/check`.
