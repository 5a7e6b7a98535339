# 2304: single wrong simulations that nobody traced

Status: traced. The question's convictions came from the list of records that the grader was given, which is fixed, and the scenario's was [2721](2721-a-joiner-drops-the-mixers-it-met.md).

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

## The traces

The question's grader holds an answer to exactly the records that the mixers say they held. Two of 200 seeds were convicted at `fdfe50d1`, and in both the standing count differed from that list too.

| Seed | Served, and listed | Why |
| --- | --- | --- |
| 21 | 57, and 56 | A mixer was in the seal by its executors' consents, but never learnt that, so nobody listed its records |
| 50 | 5, and 6 | A record in a blur reached a mixer eight seconds after the end, when the others had sealed, and was listed all the same |

Executors now list the records of such a mixer, and a record that comes after the audit is listed only as covered. No packet changes, and both seeds are right.

`swarm:3401794` had one wrong seed in 100 from 5500000, which is [2721](2721-a-joiner-drops-the-mixers-it-met.md). `swarm:8000000022143` had none in 150, before that fix.

**Test.** `TestAnAuditorIsToldOfTheRecordsOfAMixerThatFailsOnceItHasPledged` in `mixing`. The late record has none but that replay.

**Not kept.** A second mend let the grader take a set that was one router nearer to the standing count, whether or not that router was blurred. An independent reader found it more lenient and not needed, so the grader is as it was.
