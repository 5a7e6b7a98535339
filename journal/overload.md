> History: this is about the tree engine, whose last commit is `cd93c17`. [The index](README.md) lists what is current.

# What the rig showed: retries are load

**The problem.** The first run on the customer's rig (2c16673; 8 machines, 200 nodes each, 48 s epochs) answered correctly until
one machine lost power for 8 s. After that no answer was served again. A *healthy* machine was at 100% CPU with 290,000
receive-buffer errors, and two machines were so busy that their histories stopped, so the run cannot be graded
(`results/rig/8-machines-failed.txt` at `81f6c7e`).

**Why the simulator had missed it.** Its network had no capacity. The protocol bought certainty with tries: 96 asks of a silent
ward, 96 pings and 48 knocks when nobody answered, 2,000 knocks for a search. For one router that is a few seconds of traffic. A rig
machine carries about 3,500 packets a second each way for 200 nodes, and all of them react at once. Once its queue overflowed, all
its nodes saw all their links dark, and tried harder. The simulator now has a `machines` section, which reproduces the collapse
(about 1,000 packets an answer against 75), though it tips over sooner than the rig did.

| Change | Answered share on `shared-machines.json`, 60 s |
| --- | --- |
| Fewer tries, rationed searches, a timeout that doubles while nobody answers | 0.09, no recovery |
| The timeout follows the slowest recent reply, and beats pass it on to neighbours; silent wards are never dropped | 0.72 |
| Look for new links as soon as nearly all are dark; stretch the vigil's tries past a burst | 0.83 to 0.90 over four seeds |
| Not adopted: a floor of E/60 on the timeout in large meshes | 0.80 on the second row, but it puts the 30 s goal out of reach |

**Wrong guess.** That fewer packets would be enough. The mean round trip is measured between bursts and says nothing about them,
so every flood was retried before its replies could arrive. Knowing the peak mattered more than all the rationing.

**The price** is that a mesh on crowded machines is slower: answers come 15 to 20 s after the end, not 6.

## The runs

`results/rig/` at `81f6c7e` has the graded summaries and fault logs. Two attempts to get machines
failed outright, and requests for 100 and 1,000 brought 84 and 818. The second run on 8 machines had its faults so close together
that only one epoch counts as outside them, and that one, inside the cut, was refused: nodes that had lost every link missed a
flood and were in doubt. That led to the third row above.

On 818 machines nothing new went wrong in the numbers, but the cut-off tenth raised the straggler alarm in each of its passes. The
cut took 17 s to reach all machines and lasted only a minute; we have not found whether a longer one would have settled. Getting those
machines took 22 minutes, so the run had 11 epoch ids.

## Traffic at 4 million

The first run at that size sent 333 B/s where 30,000 nodes sent 261, all of the excess in beats. Counting beats by slot showed a
second flood in slots that should have one. A joiner that had heard nobody yet took itself for the last winner and started at once;
at 4 million there is always one. Requiring a confirmed win, and walking in one pass of three, brought it to 257.
