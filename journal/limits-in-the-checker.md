# How does the checker grant a limit without hiding a bug?

**The problem.** Bugs 1, 3, 12, 13, 730 and 732 have forms in which two histories look the same from inside, and refusing in both would refuse an ordinary day. The promises now name those forms. Each is an excuse, and a loose excuse hides real omissions.

| Limit | As judged | Where it is stricter than the words allow |
| --- | --- | --- |
| Unlucky | The simulator keeps each router's probes since its last reply, to routers that were up, awake and dialable. A reply carries the time of its request, so a late one breaks a run afterwards | Only probes count as asks, and any reply ends a run. Real processes have no trace, so never get it |
| A poor spell is timed in full | It must last E/12 and end after the epoch's start | A pause gets E/30 more at the edge; this does not |
| Very few pairs | A possible cut, from the blocking until the first reply crosses to a request sent since. The usual E/4 follows | Only the groups of a `block_pairs` are tried |
| Back from a blackout | See [its entry](back-from-a-blackout.md). The mark itself is graded too | |

**Counting the need.** Blurring every unlucky router would have been three lines, but could not say how often that mattered. So each view has a lenient twin, which is tried only after the plain ones fail.
None of 290,000 answers in 638 scenarios of the swarm needed it. Overlooked routers go by the same views.

**Each side by itself.** A silent tenth moves the answered share by only 10 points, so the bad days' floors passed with a minority that never answered. `check.Outages` counts the ids that each side lost.
It does not try to say which fault cost which id: every id from the first fault on is put down to the faults, so a calm id that is lost by chance counts against the promise too.
