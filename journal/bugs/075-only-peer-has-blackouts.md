# 075: the checker excuses a slow recovery if every peer had a blackout

Status: open, tried.

**Found by** a model reviewing loosened tests ([replaced-tests](../replaced-tests.md)).

**Rate.** It showed in the twelfth seed of a pair, where a line is down a fifth of the time in spells of 5 s.

**Cause.** A router cannot tell its only peer's blackout from its own.

In 1,000 seeds, these were the ids of pairs with one such line. Each has a 60 s epoch.

| Longest blackout in the history | Refused, with none from 8 s before the end to 6 s after | Refused, with blackouts both before and after the pass's start in that time |
| --- | --- | --- |
| Under 4 s | 0 of 273 | 12 of 41 |
| 4 to 8 s | 18 of 330 | 97 of 150 |
| 8 to 15 s | 146 of 285 | 267 of 304 |
| Over 15 s | 96 of 104 | 182 of 184 |

So no state lingers: each refused id has a blackout of its own. One that covers two slots may be over E/4, which forbids a count of 2, and it lies in two or three histories.

**Tried.** I took away two guards against a count of 1: the proof of solitude, and a weak line's doubt of silence. 400 seeds answered 80.2% for 79.9%, so those are not what refuses.

A second look traced the last id of the 36 stranded runs in 300 seeds. In 27 a router's history was in doubt, and the other nine had no mixer, strain, or a missing record. The changes of [54](054-slow-recovery-in-tiny-meshes.md) answered 79.1% for 79.3%.
I see no safe way out of the 27. A blackout of over E/4 forbids a count of 2. The sound router sees the same packets as if its own line were the poor one, and a poor line that got a reply in the epoch may not count 1.

**Test.** The checker now counts whom it excuses, as `stranded`. `TestOpenStrictLimit/75-` in `internal/lab/sim`, expected to fail. The looser test still runs.

[362](362-very-poor-lines-stop-a-small-mesh.md) has a lead on uplinks with epochs of jitter.
