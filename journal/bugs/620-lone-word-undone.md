# 620: later disks undid the word of the first router up

Status: fixed, but for one history with a reboot, which looks like another.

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

**That left** a word to be repeated if its router had the oldest disk and restarted, or answered alone by a wrong clock.

**Second fix.** Such a word [names a term](../label-by-terms.md), and forgives any disk of that term, whatever its date. It stays on the disk until its router has been counted with others.
`TestTheFirstRoutersWordActsWhateverItsClockSays` has 24 forms, of which 18 failed before and 4 do now. One was shown, and seen mended, on real processes.

**No rule can mend those four.** The router's clock is unset or behind, its disk is from before the mesh grew, and it restarts between the word and its first company.
The mesh grew either before the word, which then covers the new routers, or while that router was off after it, and then it must not. Its own disk and clock are the same in both, and the others' disks hold nothing of the word.
The side says `partition`, and the word must be repeated. `TestTheFirstRoutersWordCoversNoneThatJoinedAfterIt` plays the other history.

**Cost.** Up to ten bytes in such a word.

## An independent reading

A model that wrote none of this agrees only for a reboot. If just the process restarts, as in an upgrade, the system's uptime tells the two histories apart.

**Third fix.** The file holds the boot and the uptime of the word. Within that boot the word's term follows mesh time, as the date of that moment. The same rule mends [975](975-lone-word-covers-later-growth.md).
On real processes the side said `partition` before and `whole` after, and `partition` where the mesh had grown after the word. `TestWithinOneBootTheUptimeTellsWhetherTheMeshGrewBeforeTheWord` plays both.

**No fix is possible for the rest:** the mesh grew while the router was off, its clock was behind at the word, and it rebooted before others came. Or all clocks are stale by just so much that the growth seems to lie between the word and the present.
No clock, uptime or disk then orders the word and the growth. Covering the growth would say `whole` of a real loss in the other history. Refusing a word by an unset clock would miss stale ones, and leave a sole survivor without one.
The label errs toward `partition`, as promised, and a second word ends it.
