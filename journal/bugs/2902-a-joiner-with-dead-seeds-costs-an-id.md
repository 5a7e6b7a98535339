# 2902: a joiner with mostly dead seeds and a late line costs a small mesh an id

Status: open, not tried. It came with the fix of [1540](1540-joiners-weak-proof.md), and is the lesser bug: no answer is wrong.

**Found by** a model testing the last fixes, on real processes. A router with five dead seeds of six joined a mesh of eight, and its line came up late. Three of six such joins cost an id, and none with `fdfe50d1`. Each is one run.

**Cause.** Until its first reply a process asks enough for a proof if one seed in three is up (`upOneIn` in `presence/silence.go`). With fewer it cannot show that it was cut off, and one router in doubt is too many for a count of eight.
Ten constructed seeds of ten lose the id with five dead seeds, and none of ten with two.

**Not tried.** Asking enough for one live seed of all. Each router that nobody answers would then send that many more probes, also in a crowd that a full seed ignores.

**Test.** `TestOpenAJoinerWithFiveDeadSeedsWhoseLineComesUpLateCostsNoAnswer` in `internal/protocol/mixing` is expected to fail.
