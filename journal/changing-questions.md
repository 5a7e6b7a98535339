# When a revision is in force

A revision names its first epoch, and epoch ids come from clocks that may be wrong by decades in either direction. Routers must agree on the questions of each pass, or they do not count each other.

| Rule | Outcome |
| --- | --- |
| By the epoch's id, and prune by the clock | The last release. One wrong clock at boot destroys questions for good: [118](bugs/118-wrong-clock-moves-a-revision.md) |
| By the id, and never prune | Built first. All agree, but after a power cut the mesh asks its first questions until the time arrives |
| The newest revision while the time is unknown | Not built. It applies a waiting one early, and a clock that boots at the firmware's date does not look unknown |
| Keep whatever this router has once applied | Not built. One fast clock would put its router out until the date, or the whole mesh ahead if that were passed on |
| Put the time of signing in the document, and distrust any earlier clock | Not built. It tells a corrected fast mesh from a slow one, which nothing else does, but no existing document has it |
| **Keep what a side of over half has answered under** | Kept. It is a fact about the mesh and not about a clock, it only grows, and so it can be passed on and merged in any order |

The same fact is the only thing that lets a router forget a signer's older revisions, apart from a better one that begins no later.

Routers can still differ: one lacks the signer, or the revision is on its way. The first case lasts, so the two kinds keep apart before the pass ([126](bugs/126-mixer-with-other-questions.md)). The second passes, so that pass is refused ([125](bugs/125-late-revision-splits-a-pass.md)).
