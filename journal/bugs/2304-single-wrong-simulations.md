# 2304: single wrong simulations that nobody traced

Status: open, not traced.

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

Nothing records that their causes are gone. Three other leads had been closed because their seeds no longer showed them, and all three were still wrong on other seeds.

**Test.** None.
