# Bytes, age and memory of the seats

**Question.** Where do a router's bytes, an answer's age and a simulated router's memory go, and what can be saved without a new rule?

**Method.** `tidepool-lab sim scenarios/real-day.json --engine seats --epoch 48s --nodes N`, with a step of 4 s, one run for each figure.
Runs have `--epochs 2` unless they say otherwise. Those overstate the busiest router, whose limit is for ten epochs.

## Where it stands

| 100,000 routers | B/s | Busiest | Age, p99 | Wrong |
| --- | --- | --- | --- | --- |
| Before (seed 1, which refused 2 ids) | 110 | 8,038 | 9.9 s | 0 |
| After (seed 4, 5 epochs) | 95 | 4,953 | 7.4 s | 11, of one router |
| After, with every record changing (seed 6) | 123 | 7,379 | 7.5 s | 0 |

The wrong answers are open. Router 63334 has a lossy line, and was down for 13 s of the launch. It then said that epochs which covered it did not.
The same seed had none before the last change, which moves every lossy router's tries. The cause was not traced.
Both runs are of a build just before the tries were merged with the rules for queues.

In the changing run every uplink moves in every step, nine in twenty by 12% each way, and a tenth of the routers get a new loss. Regions stay.
A third of its acknowledgements still had small changes, for a reason not found. If all had 130 bytes, it would take about 132 B/s.

Bytes of a router in one step, after: submit 100, acknowledgement 104, half and offer 60, sync 44, searches 33, probes 18, contacts 16, the rest 6. Each datagram has 55 of overhead.

**4 million was not run.** Its seats would have 122 routers and 15 levels. A swap takes about 420 bytes and hedges add a tenth, so halves
would cost 42 B/s where they cost 15. That gives about 124 B/s, which is within the estimate's error of the 128 that are allowed.

## What each change gains

| Change | Routers | Before | After |
| --- | --- | --- | --- |
| A batch says only how it differs from the last roster | 10,000 | Sync 133 B a step | 93 |
| The same, in large seats | 100,000 | 89 | 47, or 64 if records change |
| A half leaves out a history that the offer names | | | 10 B less for a swap in a young ring, and by count up to 30 in an old one |
| A seat's size also follows its own roll | 10,000 | 256 seats, 156 B/s | 64 seats, 99 B/s |
| A bucket's oldest entry gives way | 8,000, turn 5 | Most halves from one keeper 2,137 B/s | 842, with a median of 560 |
| The third try waits for the second, and goes either way round | 100,000, 5 epochs | 99 B/s, busiest 5,936 | 95, 4,953 |
| Seats split at 216 routers, not 288 | | Busiest 5,984 with seats of 266 | 5,687 with 188, and 3,489 with 122 |

- **Brief batches** rest on nothing: one that misses its checksum counts as lost, and every later copy is whole.
- **Seat size.** A launch split seats by a ring's size that was two passes old, and seats never merge.
- **Buckets.** Answers kept an entry, and new ones evicted each other. So the first keepers stayed everybody's partners for over six epochs.
- **Third tries.** Nine in ten second tries were followed by a third before any reply could come. Both fellows of a slow keeper thus took all of its routers.
  There are still 36 tries in the window, and the first three go to three keepers.

Wrong scenarios in swarms of up to 60 routers, old beside new: 37 and 42 of 1,893 for the first three changes with the memory's, and 55 and 52 of 1,268 for the tries.
Most of the seeds differ from build to build. The bucket and the limit of 216 do not touch meshes so small.
At 3,000 routers the first three changes took the bad days from 201, 226, 263 and 277 B/s to 143, 170, 191 and 204, with as many answers.
The tries' final form was not played on the bad days. The heavy replay failed before and after, at 33 to 70% answered, and was wrong in three runs of four.

## Age

A seat closes 1.41 s after the end. A level takes about 65 ms, and at 9 levels 99% of halves have left by 2.16 s.
The outcome then waits for the next acknowledgement, from 3.0 to 3.4 s, and is served until the one after. So 15 levels, at about 2.6 s, should cost no age.

| Step, at 12,000 routers and 6 levels | p50 | p99 | B/s | Busiest |
| --- | --- | --- | --- | --- |
| 2 s | 2.8 s | 4.1 s | 199 | 10,303 |
| 3 s | 3.7 s | 5.4 s | 124 | 6,200 |
| **4 s** | 5.2 s | 7.4 s | 99 | 5,687 |
| 6 s | 5.2 s | 8.3 s | 115 | 5,475 |

At 2 s every outcome misses its acknowledgement and needs another datagram. At 3 s that begins at about 9 levels, and would add 20 B/s at 15.
A step of 6 s has a pass every 3 s, so it is worse than 4 s in both.

## Memory

The simulator's live heap went from 23 kB a router to 12.5. The engine has about 8 of those, and 7 above 200,000 routers, where it keeps two results and not seven.

| Change | Before | After |
| --- | --- | --- |
| IPv4 contacts in 7 bytes | 5.2 kB | 1.5 |
| Equal outcomes in one process are one | 5.4 kB | under 0.8 |
| A draft goes once it is held | 0.65 kB | 0.2 |

The aim of 6 is not met. The largest parts left are contacts, keepers' desks (1.5 kB) and the rooms' own structs (2.1 kB).
The CPU has no peak: the codec has 15%, the collector 11%, and a launch's searches about 15%. Traces cost nothing that shows.

## Not done, and wrong guesses

- **Acknowledgements seldom carry whole outcomes.** Their changes take 16 to 47 bytes, not 5, since routers in blackouts come and go in every step.
  A changed verdict adds about 40, in a third of the steps at 10,000 and in few at 100,000.
- **Batches that wait 200 ms for the first tries** save 2 B/s in seats of 122, for one more timer (`patches/longer-first-batches.patch`).
- **Halves as changes** need the same partner in each pass, and by estimate save a fifth of the halves, and nothing when records change. Not built.
- **Dark routers** cost about 10 B/s of the mean: 17 B a step in calls after a step of silence, 13 in late tries, and most of the probes.
  Their proof of a fault counts those calls, so they were left.
- **The label's news** takes 30 to 40 bytes of each half, which is about 3.5 B/s among 4 million.
- **A keeper that is late now and then stays,** as one prompt pass clears its count. Its fellows are the busiest routers.
