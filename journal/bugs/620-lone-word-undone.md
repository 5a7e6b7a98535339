# 620: later disks undid the word of the first router up

Status: open, tried.

**Found by** a model running the swarm, in `swarm:9000000001403`, one of the scenarios of bug 342. After a power cut, the first router up got a forced `accept-losses`. The side said `whole`, and then `partition` for good once more routers had come.

**Cause.** Three things let a disk from before the word pass for later news. None was the suspected fix of 401 or 402.

- A lone router dated the word by its own disk, since its clock may be fast (331).
- Any word without an answer was dated an id early, so that a pass under way would not drop it. That was this seed's.
- Disks are compared by rank, and a larger side's outranks the word though it is older.

**Fix.** Such a word keeps the moment at which it was given, on the monotonic clock. It is dated by whatever mesh time is, until an answer has counted its router. And a gap that begins with a word holds no disk that is as old.

**Test.** `TestALoneRoutersWordActsThoughItsDiskIsTheOldest` in `internal/protocol/labeltest` has ten forms, which all failed before. Each also wants a later loss labeled. Two of them were shown, and seen mended, on real processes.

**On the way.** After an unset boot all ids have one date until the first answer, so the word was never earlier than a pass. `TestALoneRoutersWordActsAfterAnUnsetBoot` guards that.

A model testing the fix gave the word to a rebooted router before its line was up. Its count of 1, now of the present date, replaced the running side's 11, and a cut just after said `whole`, as in `3d43e06`. A lone router that hears of an answer from before its word, even one that it may not serve, now takes the word to be about that: `TestAWordBeforeTheLineIsUpCoversNoLaterCutOfASideThatRanOn`.

The same model found the word undone if its router first answered alone by an unset clock. The others take no memory from 1970, and the word had been dropped with the lone `whole`. Before the fix it survived at some moments, only because it failed to act. Such a router now keeps it until it is counted with others: `TestALoneRoutersWordActsThoughItAnswersByAnUnsetClockFirst`.

**Left.** The disk holds the cautious date, since nothing could correct a fast clock's after a restart (251). So the word must be repeated if its router has the oldest disk, and either restarts before any answer, or answers under a mesh time that is behind the others' disks. So it must if the router answers alone by a clock that is hours fast. That errs toward `partition`. `TestALoneRoutersWordOutlastsARestartThoughItsDiskIsTheOldest` is expected to fail.

**Cost.** One byte in a memory while it has a gap. Such a word can act one id later.
