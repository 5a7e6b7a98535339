# Where the time goes

The main job is one answer for the whole mesh: from an epoch's end until every router serves it. **It takes 25 to 48 times what the network needs, and routers wait for nearly all of that.**
Nothing was changed to make it faster.

All figures are of `916c244a`, on the real day at the 48 s epoch, with one seed. There was no cluster, only one virtual machine of 32 EPYC cores and 125 GB, shared with other work.
**The full size of 4 million was not reached:** the simulator ran 4% of it, and real processes 0.06%. Times are seconds after the epoch's end. Records are fixed 1.2 s before it, so the work takes that much longer.

| | Simulated: 160,000 routers, 5 passes | Real: 2,400 processes on 11 cores, 9 passes |
| --- | --- | --- |
| **Time until 90% serve,** median pass (range) | **8.6** (5.6 to 12.8) | **11.2** (7.2 to 12.2) |
| The work that this is, from the fixing | 9.8 | 12.4 |
| [Limit](#the-limits) of the network, and the work as a multiple | 0.39; 25 times | 0.26; 48 times |
| Limit of gossip with a bound, likewise | 3.0; 3.3 times | 2.0; 6 times |
| Age that a client sees: median, p99 | 20.9, 36.1 | 22.2, 35.2 |
| The same if a pass took the network's limit | 12.4, 24.2 | 12.3, 24.0 |
| Answered; wrong answers | 99.97%; 0 of 1,113,706 | 99.995%; 0 of 30,937 |
| **Phases:** when 50%, 90% and the last had finished, each the median over the passes | | |
| The record is acknowledged | −0.71, −0.45, 5.7 | −0.67, −0.49, 1.9 |
| A mixer's count and means stay within 1% of where they end | 0.46, 0.74, 2.2 | 0.88, 1.29, 1.4 |
| It has the first candidate | 2.50, 2.57, 8.0 | 2.02, 2.08, 2.1 |
| It has cleared its roll call | 2.86, 3.15, 4.0 | 2.79, 3.08, 3.1 |
| The audit's deadline has passed, if the attempt goes on | 4.88, 4.89, 22.6 | 7.53, 7.54, 7.5 |
| It has sealed that attempt | 5.64, 5.67, 22.6 | 8.47, 8.56, 8.6 |
| It has the last attempt's candidate | 5.01, 5.06, 8.0 | 5.60, 5.65, 5.8 |
| A router has a result | 8.19, 8.22, 23.2 | 11.04, 11.15, 21.3 |
| It serves one | 8.52, 8.56, 23.2 | 11.04, 11.15, 21.3 |
| The long tail, from 90% to the last; to 99% | 14.7; 1.9 | 10.2; 1.2 |
| Routers that never serve the id, nearly all on dark or lossy lines | 0.3 to 0.9% | 0.3 to 1.8%, lines not probed |
| **Single requests,** in ms: median, p99 | | |
| A record, until its receipt | 262, 849 | 273, 824 |
| An offer, until its reply; the share without one | 84, 118; 2.4% | 84, 465; 0.8% |
| `GET /v1/stats`, on a new connection | Not simulated | 1.1, 22 |
| **Shares of the time** of the first 90%, from the fixing until they serve: mixers; others | | |
| Computing | Not simulated | 0.7%; 0.10% |
| Sending | 0.9%; 0.005%, as bytes over 18 Mbit/s | 0.24%; 0.008%, in the system call |
| On disk | Not simulated | Under 0.001% |
| Waiting for a core | Not simulated | 3.9%; 2.8%, summed over threads |
| Waiting for the mesh | The rest | The rest |
| **For what,** by the state of the router's mixer | | |
| Its own receipt | 5% | 4% |
| The mixing, to within 1% | 12% | 14% |
| More mixing, until there is a candidate | 18% | 12% |
| The roll call's replies | 4% | 8% |
| The roll call's deadlines | 15% | 26% |
| The first seal's swaps | 1% | 4% |
| **Further attempts** | **44%** | **32%** |
| The result's way to the router | 0.4% | 0.8% |
| **Why the last were last:** share of the last 1%, and of all | | |
| The router's line was blacked out or dropped | 38%, 1.2% | Lines not probed. Missed the result and fetched it from a link: 79%, 1.4% |
| It loses over 2% | 26%, 11% | |
| It has a queue | 13%, 1.5% | |
| Its mixer was dark, queued or out of the seal | 14%, 0.4% | 10%, 0.5% |
| Its mixer's line is lossy, or another cause | 10%, 86% | 11%, 98% |

Routers that are odd, or started during the epoch, are left out. The probe stops 24 s after the end. In each simulated pass the last three to serve had been blacked out or dropped. So the tail is faults, not work.
The mixers that seal after 22 s are a few that come back and finish by themselves.
The rows of the audit and the seal are of the two simulated and four real passes that got so far.

The real processes' lines are played by the lab. Their cores were 59% idle, and the host took 13%. Their age is of 3,518 requests at random moments; the lab, which polls every 3.2 s, gave 25 and 47 s.

## The limits

Both are calculated, for paths of 20 to 60 ms each way, the median uplink of 18 Mbit/s, and no loss.

- **The network.** Records of 78 bytes go up a tree, and a result of 340 comes down. Each level costs the slowest path and its packets on one line. Three levels of 55 take 3 × (62 + 68) ms, or 0.39 s. Two of 49 take 0.26 s, and three of 159, for 4 million, 0.45 s. Such a tree survives no fault and gives no bound.
- **Gossip with a bound,** in trips of 40 ms among the 1,500 mixers of the simulation: 1 to hand in, 37 to mix, 7 to flood the candidate, 6 for the roll call, 22 for the sketch and 1 for the result. That is 74, or 3.0 s. The 37 is the measured median of exchanges until a mixer is within 1%, and the 22 is 11 doublings of a round trip each. Among the 40 real mixers it is 1 + 27 + 4 + 6 + 12 + 1 trips, or 2.0 s.
- **The age** is the pass and up to 24 s more, since an epoch ends only that often.

## What stands between this and twice the limit

Twice the network's limit, 0.8 s, is out of this design's reach: the mixing alone takes 1.7 s to come within 1%. Twice that of gossip is 6 s of work, or serving at 4.8 s. Worst first:

1. **Most passes of a large mesh need a further attempt,** of about 3 s. Four of five did among 160,000, and four of five among 100,000. The one that did not was served at 5.6 s, and those with two and three at 8.2 to 9.4 and 12.7 s.
   A few records cause it. In the four first attempts, 9 to 44 reports of stray records or 8 of silent wards were most of the terms in three. In the other, late records, stray ones and unfinished mixing were about equal.
2. **The deadlines wait for mixers that may have failed.** Half had cleared by 2.9 s, and the audit ended at 4.9 s, for every mixer by a timer.
3. **The candidate comes 2 s after half of the mixers are within 1%,** since five partners in a row must agree on every figure to within 0.3 of its tolerance. Its flood is quick: 90% have it 0.1 s after half do.
4. **Real mixers went by a hop of 240 ms in every pass,** where simulated ones took about 130 ms for the same round trips, and each deadline is a number of hops. 240 ms is what [late timers](../docs/protocol.md) make of the hop; that cause was not traced. Five of the nine real passes took a second attempt.

Without the first, a simulated pass is 2.3 times the limit of gossip, so one of the others must give too. Faster code or wider lines could gain about 1% directly. No pass can bring the p99 age under 24 s at this epoch.

## Under faults

1,000 unpatched processes on five cores, on the real day's lines: a tenth crash at 1.2 epochs and again at 3, and the largest region is cut off from 4.7 to 9.7. The lab's forwarder fell behind in both runs, so the network was worse than the scenario's.

| The cores | Packets that it dropped | Wrong answers | Ids that the majority lost to 4 faults; most running | The region, from its fourth | Age: median, p99 |
| --- | --- | --- | --- | --- | --- |
| Had nothing else to do | 18,888 | 0 of 16,774 | 3; 2 | 0 | 23, 167 |
| Also ran a simulation, and lost 5 to 29% to the host | 104,345 | 0 of 13,274 | **13; 7** | 0 | 48, 198 |

The first keeps [promise 7](../docs/promises.md#what-you-can-rely-on). The second does not, as in [2336](bugs/2336-crashes-on-busy-cores-cost-several-ids.md).

## Making the table again

[The probe](patches/stopwatch.patch) writes a line for each router and pass. A simulation of 300 gave the same report with it and without. In a real process it reads `getrusage` and each thread's `schedstat`, and times the sends and the writes.

    git checkout 916c244a && git apply stopwatch.patch && CGO_ENABLED=0 go build -o bin/ ./cmd/...
    TIDEPOOL_LAPS=$PWD/sim.laps GOGC=300 bin/tidepool-lab sim scenarios/real-day.json --epoch 48s --nodes 160000 --epochs 3 --seed 3080 --json
    python3 internal/stopwatch/table.py sim.laps 75000002 75000006
    TIDEPOOL_LAPS=$PWD/real.laps GOMAXPROCS=12 bin/tidepool-lab run scenarios/real-day.json --epoch 48s --nodes 2400 --epochs 5 --polls 15 --seed 3080 --json
    nsenter -t NODE_PID -n python3 internal/stopwatch/requests.py 2400 192    # meanwhile
    python3 internal/stopwatch/table.py real.laps FIRST_ID LAST_ID            # the report's

The simulation takes 13 minutes on five cores, and 28 GB. The run under faults is `scenarios/bad-days/crash.json` with those events and `--nodes 1000 --epochs 12`.
