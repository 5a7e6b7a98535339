# 367: a router that boots as the time arrives erases what the side learned on wrong clocks

Status: fixed.

**Found by** a model testing the core on real processes. After a power cut a side ran on unset clocks. Just as they were set, a router booted with a disk from when the mesh had four, and 4 of 12 said `whole`. A word was undone likewise. `3d43e06` has it too.

**Cause.** Memories were ordered by mesh time, so any disk from before the power cut was newer than an answer of 1970.

**First mended** in three places, each by the side's calendar.

- A memory that is about a year old by mesh time is as old as its date.
- A router that has seen mesh time leap hands its memory in as that recent. This covers clocks that were only days behind.
- While mesh time is behind, old disks of a smaller size no longer outvote the side.

**Test.** `unset_test.go` in `internal/protocol/labeltest`. The finder's three cases pass on real processes.

**On the way.** Going by whichever of epoch and date is nearer to the present is one rule for all. It was dropped on paper: a calendar stays ahead after fast clocks, and a disk of about that age would then beat its own successor.

**That left** clocks which were behind the disks by under a million ids, if the whole side rebooted with right ones together with the old disk.

**Fix.** [The term](../label-by-terms.md) orders those disks without a clock, and the three mends are deleted. `TestDisksFromStaleClocksPrevailOverAnEarlierOne` was the expected failure. It was shown, and seen mended, on real processes.

**Cost.** No bytes. Afterwards no label was wrong in 775 scenarios of the label's swarm, 614 of the clocks' and 349 of the dates'.
