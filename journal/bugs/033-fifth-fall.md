# 033: a label outlasts its 24 hours after over four falls

Status: fixed.

**Known from** the project's own records. Two falls were joined, and ended with the later.

**Cause.** Each fall ends at its own count and hour, and a memory holds four.

**Fix.** A longer list in every swap would only move the limit. But each router has seen the falls, so it keeps its own list, without limit and with its state. The mixer that moves the memory on parts the joined falls by that list.

**Test.** `TestEachOfManyFallsEndsAfterItsOwnDay` in `internal/protocol/scope` holds up to 14 falls to the promise's model. `TestTheFirstOfFiveFallsEndsAfterItsOwnDay` in `internal/protocol/labeltest` goes through power cuts. Not seen on real processes, where it takes a day.

**Cost.** No bytes and no writes. A mixer that missed the answer in which a fall began cannot part it, so the label lasts until one that saw it has its turn.

**Since then** each mixer that seals an answer labels it ([803](803-estimate-in-the-memory.md)), so lists of their own would make them differ. The memory now holds up to 80 falls, more than the slowest steady fall to half shows, at about four bytes each.
