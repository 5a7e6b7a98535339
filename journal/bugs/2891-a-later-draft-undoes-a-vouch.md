# 2891: a later draft from an older router undid `--same-units`

Status: fixed where this release's program asks the router. The rest is a form of [2781](2781-upgrade-withholds-older-numbers.md).

**Found by** a model testing the rebuilt rules of units, on real processes. A signer vouched, half of the mesh was upgraded, and one more revision was made from a router of `b1624841`. Routers that were upgraded after that counted all their numbers as missing.

**Cause.** That release's status has no lineage, so the revision told nothing of those before it.

**Fix.** The router does serve its newest signed text. `revision show` and `revision sign` now work the word about units out from that.

**What failed.** Each revision was first given the word for its successor too, on the belief that an older router passes a lineage on. It prints none.

**What is left.** A draft that the program of `b1624841` has printed, signed away from a node. It has only the number of its parent. Refusing it would break that release's manual, so `sign` says what to do instead. Numbers are missing, never wrong, and another `--same-units` brings them back. `TestOpenAVouchOutlastsADraftThatTheLastReleaseHasPrinted` in `cli` is the expected failure.

**Tests.** `TestAVouchOutlastsADraftFromAnOlderNode` in `cli`, and the finder's script with this release's `show`.
