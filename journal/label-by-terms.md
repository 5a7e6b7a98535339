# A term orders the label's memories

**The problem.** After a power cut, the first routers up answer from their own disks, and later ones may know better. A side kept the *gap* in which it had been off, and took a disk that was dated within it.
Wrong clocks hide that gap, and each way in which they did got a rule: bugs 133, 301, 367, 620, 625 and 721. Two stayed open.

## Options

| Option | Outcome |
| --- | --- |
| A counter that each answer raises | The first router up outruns every disk by answering alone. Run on `labeltest`'s histories of disks, it fails four tests that the term passes |
| The same, with no clock in it at all | On paper: a disk is not written while the count stays the same, so a side restarts from an old value, and a router that wrote later undoes its word |
| Merge all sizes, and forget only by a word | On paper: a smaller side that returns would label a whole one |
| **A term that moves only when the side settles on another size** | Built. That is also when disks are written. A side that waits for its missing stands still, as a minority does in dynamic voting |

The term's value is the date of that answer, and each answer raises the date. So a memory is later than all of its past under any clocks, and with right clocks two branches compare too.
Clocks still measure the hours of a fall and of fading, and `Merge` still weighs running sides by mesh time, which they share.

**The word.** One that is about an answer names it by its date, and needs no clock. The first router up has no answer, and its word names a term instead.
Naming the falls themselves does not serve: that router has seen none. A word without an answer that meets a running side is still placed by mesh time.

**Wrong guess.** At first any rise of the usual count moved the term. A trace showed a labeled side's going from 13 to 14 with each polite restart, which would outrank the other side's word. Only more routers move it now.

## What it replaces

The gap and its six fields, three corrections of dates, the count at which a side met another's routers, the guess that most had restarted (a memory now says that it is from a disk), and the rules between foundings ([601](bugs/601-bench-outweighs-an-old-minority.md)).
The books of polite leaves, a quarter of the package, were left as they are.

## Measured

| | `612102d` | With terms |
| --- | --- | --- |
| Forms of the first router's word that fail | 18 of 24 | 4, which [no rule can mend](bugs/620-lone-word-undone.md) |
| Scenarios of the label's swarm with a wrong label | 2 of 702 | 0 of 1,235 new ones, under stricter judges |

On the way, 3 of 3,525 had one: two were older faults ([840](bugs/840-usual-count-never-had.md), [841](bugs/841-late-word-misses-a-fall.md)), and one the checker's. Each had a word in it, so expect more there.
Of the two at `612102d`, one was 840. In `swarm:9000000000106` the label looks right by the counts, and why the checker refused it was not traced. No label was wrong in 922 scenarios with wrong clocks.

The bad days and the real day at 10,000 routers sent the same, to within the seeds' noise: 234 and 240 B/s on the real day, before and after.
