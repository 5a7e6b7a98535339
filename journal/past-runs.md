# Past runs

"The tree" is the engine of `afe30fa`, in which each router passed its sums up to one parent. "Today" is the engine of `7d73c8b`.

## The even day, and earlier engines

    tidepool-lab sim scenarios/lanternmesh.json --epoch 40s --nodes 100000 --epochs 3

| Run | Engine | Wrong answers | Answered | Age p99 | B/s: mean, busiest |
| --- | --- | --- | --- | --- | --- |
| Even day, 200, 399 ids | Today's | 0 | 99.75% | 23.8 s | 871, 1,300 |
| Even day, 100,000, 5 ids | Today's | 0 | 100% | 24.5 s | 212, 1,927 |
| | The tree, `afe30fa`, at 42 s | 0 | 100% | 25.0 s | 272, 970 |
| Even day, 10,000, `turn = 1`, 3 ids | Today's | 0 | 100% | 24.9 s | 3,130, 3,710 |
| | The first gossip, `779ba78`, at 42 s | 0 | 100% | 26.2 s | 2,756, 4,153 |

On even lines the tree is as fresh, and its busiest router sends half as much. On [the real day](real-day.md) it gives no answer, and nor does the first gossip at 3,000 routers.

## One router

| Range of three alternating runs, on an AMD EPYC | Today | The tree |
| --- | --- | --- |
| `GET /v1/stats`, without the socket | 3.7 to 4.2 µs | 3.7 to 4.2 µs |
| `GET /metrics` | 36 to 39 µs | 189 to 217 µs |
| `tidepool stats` | 11.7 to 13.1 ms | 9.2 to 11.0 ms |
| `tidepool record set` | 10.5 to 11.3 ms | 9.4 to 11.8 ms |
| A joiner's first answer, on loopback | 31 ms | 30 to 31 ms |

## The audit at 23acaa9

All 41 scenarios ran once at `23acaa9`, with seed 736387048, on 16 cores. **40 passed and one failed, by refusing. No answer was wrong.** [The journal](audit.md) has earlier runs, some of which had wrong answers.

| Routers | Scenarios | Replies | Answers | Epoch ids | Wrong | Answered when calm |
| --- | --- | --- | --- | --- | --- | --- |
| Under 100 | 34 | 1,230,701 | 36,818 | 2,054 | 0 | 14,497 of 14,510 |
| 105 to 150 | 3 | 457,027 | 14,435 | 124 | 0 | 4,140 of 4,140 |
| 700 to 900 | 4 | 878,308 | 104,787 | 139 | 0 | 47,722 of 47,961 |
| All | 41 | 2,566,036 | 156,040 | 2,317 | 0 | 66,359 of 66,611 |

- **`labels-9` failed.** A router restarted behind a one-way cut, and then its only companion died. It refused until the cut healed, 4.7 E later, instead of counting itself; four of those ids were calm.
  Probably the probes that still reach it keep it from thinking itself alone.
- `large-cuts` passed, but 239 routers had no complete answer for one id of a one-way cut.
- `large-upgrade` proves little: the machine stalled 8 times in it and dropped 710,252 packets, and five ids of its second wave had no answer. Other scenarios had 5 stalls, and `thresholds` dropped 89,327 packets.
- 2,053 answers of `real-day` and `large-cuts` were checked only figure by figure.

## The real day and the swarm at 7d73c8b

The real day had a 40 s epoch. The swarm (`--max-nodes 60 --seed 97000000 --epochs 50000`) had 5 wrong figures, 2 wrong labels and 1 slow recovery in 3,933 scenarios, under the older judge.

| Routers | Mixing | Ids | Wrong answers | Answered | Age p50, p99 | B/s: mean, busiest |
| --- | --- | --- | --- | --- | --- | --- |
| 200 | Default turns | 399 | 0 | 99.98% | 13.8, 25.1 s | 554, 1,365 |
| 1,000 |  | 99 | 0 | 99.98% | 14.7, 38.0 s | 272, 1,179 |
| 3,000 |  | 99 | 0 | 97.93% | 14.9, 43.5 s | 227, 1,152 |
| 10,000 |  | 39 | 0 | 99.97% | 15.5, 31.3 s | 227, 1,511 |
| 100,000 |  | 19 | 0 | 99.96% | 15.9, 31.2 s | 235, 1,924 |
| 1,000,000 |  | 7 | 0 | 99.97% | 17.0, 34.7 s | 321, 3,295 |
| **4,000,000**, at `03d0fd6` |  | 5 | **2 of 31.7 million** | 99.97% | 18.1, 33.1 s | 354, 4,671 |
| 200 | Every able router | 39 | 0 | 99.99% | 14.3, 25.3 s | 1,559, 2,610 |
| 1,000 |  | 19 | 0 | 99.99% | 15.9, 41.5 s | 2,415, 4,071 |
| 10,000 |  | 7 | 0 | 99.98% | 19.1, 35.2 s | 4,228, 7,374 |

## The real day and the swarm at 81f6c7e

The swarm had 30 scenarios with wrong figures, 82 with a wrong label or `joining` and 44 slow ones in 22,654. It then drew no bursts of loss, poor lines, heavy NAT or double faults.
With those, the same protocol had 88 wrong scenarios in 6,870.

| Routers | Epoch | Ids | Wrong answers | Answered | Age p50, p99 | B/s: mean, busiest |
| --- | --- | --- | --- | --- | --- | --- |
| 25 | 48 s | 399 | 0 | 99.99% | 15.4, 27.2 s | 1,096, 1,475 |
| 200 | 48 s | 399 | 0 | 99.73% | 15.7, 29.1 s | 451, 1,071 |
| 3,000 | 48 s | 199 | 0 | 99.47% | 16.6, 42.1 s | 188, 1,228 |
| 100,000 | 48 s | 15 | 0 | 99.96% | 17.6, 31.9 s | 194, 1,607 |
| 10,000 | 40 s | 39 | 0 | 99.97% | 15.4, 31.3 s | 229, 1,569 |
| 300,000 | 40 s | 7 | 0 | 99.97% | 16.0, 30.2 s | 265, 2,922 |
| 10,000, every able router | 40 s | 7 | 0 | 99.97% | 18.5, 34.8 s | 4,538, 8,497 |

The audit at `5fade94`, with seed 418270113, had no wrong answer among 129,517 in 40 scenarios, and 51,343 of 52,261 calm answers. `real-day`, `uneven-random` and `labels-40` failed by refusing.

# At a 40 s epoch, up to `5c5109e`

| Routers | Mixing | Epoch | Ids | Wrong answers | Answered | Age p50, p99 | B/s: mean, busiest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | Default turns | 48 s | 399 | 0 | 100% | 16.3, 30.0 s | 1,319, 1,767 |
| 200, seeds 10500 and 10501 | | 40 s | 398 | 0 | 100%, 98.5% | p99 27.8, 44.0 s | 773, 1,851 |
| 10,000, likewise | | 40 s | 38 | 0 | 100% | p99 33.3 s | 238, 1,776 |
| 100,000, at `5c5109e`, seed 9310 | | 40 s | 7 | 0 | 99.98% | 16.8, 28.5 s | 262, 3,133 |
| 1,000,000 | | 40 s | 5 | 0 | 99.98% | 15.9, 30.2 s | 260, 3,756 |
| **4,000,000**, at `03d0fd6` | | 40 s | 5 | **2 of 31.7 million** | 99.97% | 18.1, 33.1 s | 354, 4,671 |
| 10,000 | Every able router | 40 s | 7 | 0 | 99.90% | 20.8, 39.4 s | 5,878, 10,652 |

| Day | Answered | Age p99 | Mean B/s |
| --- | --- | --- | --- |
| A tenth crash at once | 100%, 100% | 26.8, 32.7 s | 252, 253 |
| A quarter reboot within 5 minutes | 100%, 100% | 34.7, 40.4 s | 290, 281 |
| A scattered tenth is cut off for five epochs | 97.1%, 97.1% | 60.2, 63.1 s | 262, 266 |
| So is a region of 36% | 85.4%, 85.5% | 79.0, 79.5 s | 284, 288 |

| `tidepool-lab swarm`, on seeds that guided no fix | Scenarios, epochs | With wrong figures or times | With a wrong `scope` | Slow, refused or withheld |
| --- | --- | --- | --- | --- |
| At `5c5109e`: `--max-nodes 200 --epochs 10000 --seed 9400000` | 782, 10,004 | 0 | 0 | 0 |
| At `4934208`, all sizes: 50 runs of `--epochs 2550`, with `--seed` 7575000000, 7575002000 and so on | 10,031, 127,845 | 0 | 0 | 31 |
| The same with dates and revisions: 10 runs of `--max-nodes 50 --epochs 5040`, with `--seed` 1500008000000, 1500008010000 and so on | 3,538, 50,450 | 0 | 0 | 0 |
| Likewise at `386668f`, with seeds from 1500005000000 | 3,522, 50,004 | 1 | 0 | Not counted |
| At `3d43e06`, all sizes: 120 runs of `--epochs 2550`, with `--seed` 4000000, 4002000 and so on | 24,025, 306,813 | 24 | 3 | 66 |
