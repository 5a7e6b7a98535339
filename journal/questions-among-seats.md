# One-off questions among seats

The seats refused them. Now all of [the guide](../docs/ask.md) works under either engine.
The code is `engine/{asks,riding}.go`, `engine/agenda`, `engine/overlay/pacer.go`, and `rider/{sum,census,table}.go`.
It reuses `query`, `tally.Sum`, and the shapes, entries and lists of `rider`. It came to 1,500 lines, 900 of them in the engine, where a few hundred were hoped for.
With the mixers go `protocol/agenda`, and `rider`'s `claim`, `figures`, `half`, `held` and `vector`, but for a few constants and `dropLargest`.

## Choices

| Chosen | Instead of | Why |
| --- | --- | --- |
| A second `halves.Pass`, begun once the first has answered | Replies in the same halves | They may take 55 datagrams. At 2% loss two thirds of such halves lack one, and the pass would wait |
| That pass has the whole mass again, and gives its own count | Pulling replies from the very partners of the first | Those are one keeper of every seat, and any one could fail the answer. With its own mass it may ask any keeper |
| | Asking for the same routers as the first | Keepers' totals differ within the blurs, so among millions they would never match |
| Every router fetches the findings | Only the one that asked | The guide promises the answer on every page, and after a restart of that router |
| Doubts have a sum and lists in each group | Counting them as missed | No list would ever be exact among thousands |
| A string has a row only if no half has dropped it, and the 64 heaviest are pinned for the next pass | Bounds on what was dropped | Those bound a count, but no mean or maximum |
| The second pass is final | A third, if a figure is refused | Among 10,000 on the real day, 0 of 72 answers were complete. The wait went from 13.6 s (17.1 at most) to 10.8 (13.1), on another seed |
| A leap moves runs by whole half epochs | Dates from before the leap in every message | Routers still ask in the same passes, and a stop is a flag |

## Figures

Simulated at epochs of 48 s, with `--asks groups,strings,top,rest` at 1e9b1e90. The four are asked together, so 28 questions are 7 moments.

| 10,000 routers, 8 epochs | Mean; longest wait | B/s | Graded; wrong |
| --- | --- | --- | --- |
| The even day, seed 230003 | 8.2 s; 10.7 s | 394 | 48; 0 |
| The real day, seed 230001 | 12.9 s; **32.0 s** | 477 | 93; 0 |
| The real day, seed 230002 | 11.8 s; 13.6 s | 461 | 88; 0 |

I did not trace the 32 s. Among 2,000 on the real day, half of all routers have the findings 3.8 s after the epoch's end, 99% after 5.5 s, and the last after up to 26 s. So an asker on a bad line is the likely cause.
The rides end 2.0 to 2.6 s after the epoch's end. The real day nearly always needs the second pass: 1 to 4 of 2,000 routers are dark during the flood, and learn of the question only as they submit.

The aim of 6 s is out of reach of this design. A second to spread, two to the next window, 1.2 to the end and 3.2 until a router has the result make 7.4.

| Swarm | Without questions | With |
| --- | --- | --- |
| From 230000, 311 scenarios | 2 wrong, 84.75% answered | 2 wrong, 84.72%. None of 8,758 answers to questions was wrong |
| From 2000000234000, 506 scenarios | 12 wrong, 92.81% | 10 wrong, 92.61%. None by a question |

On 60 real processes, at epochs of 4 s and steps of 1 s, the guide's questions took 0.9 to 1.1 s. Behind one hub, 480 of 480 samples among 240 routers had a 10 kB answer, where 87 had before the pacer.

## Slow lines

100 whole routers that all keep seats, with two questions whose halves take 20 kB, every half epoch:

| | 100 kbit/s | 300 kbit/s |
| --- | --- | --- |
| An allowance of 256 datagrams a pass | 71% of the ids lost | None lost |
| Bursts that wait for an echo, and rest on a slow line | None lost, and the questions are refused | None lost, and they are answered |

The replies in the entries are not paced. With one keeper in eleven, a mesh on 150 kbit/s has queues of 0.6 s without any question, and two small ones stopped it. At 200 kbit/s they cost nothing.

## What went wrong first

- **Keepers stopped riding once they had the answer themselves.** An asker that had missed it never got one.
- **Doubted routers counted toward the commonest strings,** so one with 7 sure routers had a row and one with 8 had none. The checker found it among 10,000.
- **The pacer tested a length against `maxCargo`,** which another change had made 300 times as large. I added three rules for a queue that this had caused, before printing the size of a burst. Two are out again.
- **Revisions went through the pacer for a while.** It took jitter for a queue, a document took over half an epoch, and its router was left out.

## Open

- A router that learns of a question from its keeper's reply could enter again in the same window. That would make most first passes complete.
- Nothing was run above 10,000, or on shared machines. A ride must end within 1.2 steps, so the largest questions will be refused in the largest meshes.
- Findings go whole to every router. They are most of the 300 B/s that four questions an epoch cost.
