# Routers that slept through their search for a mixer

**The problem.** Since the fix of [1430](bugs/1430-stalled-strays-hide-a-site.md), `sick-machines` answered about a third ([1240](bugs/1240-doubts-outlast-the-attempts.md)). All figures are simulated, at a 48 s epoch.

A model built `7dd1ba56` to print each term and doubt. Seeds 37800 and 43000 to 43003 lost 32 of 45 ids:

| Ids | Cause |
| --- | --- |
| 26 | Doubts of stalled routers without a mixer stood in a further attempt, in some beside other trouble |
| 4 | No candidate: an election had filled all machines, and the mixers were strained or missing |
| 2 | Mixers stalled in the second attempt |

A router that wakes after the reservations gave its doubt at once, before any mixer could reply. Such a doubt is a term and is never listed. Others without a mixer spread it over their links, where its withdrawal often failed to follow.
Once those were gone, the late records of stalled routers still spoiled first attempts, and each further attempt is another chance for a mixer to stall.

## Options

| On five seeds, which guided it | Seeds from | Answered |
| --- | --- | --- |
| Before | Those above | 28% |
| **A stalled router owes its doubt only after six rounds of its search, and gets a grant however late** | 43000 | 75% |
| That, and its record is refused after the first candidate | 43000 | 71% |
| The same, and it takes a grant under any winner | 43000 | 73% |
| The second of these | 43002 | 84% |
| **Its record is refused 14 hops into the pass,** since one just before the candidate is left unmixed | 43002 | 97% |

A mixer that has stalled itself still takes late records, so that a stall of all does not lower the count. The cost is that a stalled router is out more often, which the promises allow.

## On seeds that guided nothing

With both, and the fix of [1560](bugs/1560-rival-winners-behind-queues.md). No answer was wrong.

| Answered | Seeds | `7dd1ba56` | With them |
| --- | --- | --- | --- |
| `sick-machines` | 10 from 43700 | 39.4% | 94.4%, and 66% at least |
| The same with 50,000 routers, and six machines of 250 sick at a time | 43040 | Not run | 99.996% of nine ids, at a p99 age of 39 s |
| `full-machines` | 10 from 43720 | 96.7% | 85.7% |
| The same | 20 from 43800 | 85.6%, and two overlook routers | 86.8% |
| `stalling-mixers` | 10 from 43730 | 90.0% | 88.0%, one id fewer |
| The swarm, up to 150 routers | 388 from 4500000 | 86.0% | 86.0% |

The second set of `full-machines` was played because the first looked worse. Together they give 89.3% and 86.4%, four ids of 150 apart, with 3% more bytes. The old build's two sets differ by more, so that may be chance, but a small cost is not ruled out.
The rule of 1560 never fired in the four bad days (seed 43760). With two of 20 shared machines cut off and healed, the majority lost one id to ten faults (five seeds from 43770, the new build only).

**1430 again,** with a site of six among 20, of which five pause in each of three ids:

| Runs that leave out the sixth, from seed 43100 | Before | With them |
| --- | --- | --- |
| It is the gateway, and the pause comes E/4 or E/20 before the end: 400 each | 0, 5 | 1, 6 |
| The gateway pauses too, at four timings: 2,400, with a draft | 291 | 296 |

In the second row the pause cuts the sixth off, which is a blur. The first row's were not traced; they may be [730](bugs/730-large-site-left-out.md) or a rest of 1430.

## Left

- `full-machines` loses its ids to mixers that stay out, whose estates and lines are not settled in three attempts. That was six of the seven lost from 43720. The other was lost to strays that had not stalled.
- A stalled mixer with under four executors still gives its doubt, or calls its routers strays. The latter is an infinite term only in a mesh of up to 15,000.
- Among 50,000, at most four doubts stood in an attempt and no term was infinite, so the list's limit was far off. 200,000 were not run.
