# 1222: amid refusals, a word by the silent hides one about an answer

Status: open. The label errs toward `partition`, and giving the word again ends it.

**Found by** a model reading the fix of [1221](1221-word-by-the-silent-hides-another.md). No scenario has shown it.

**What happens.** A side refuses an id. Meanwhile one word is given at a router that still has the answer before, and another at a router that has none. The second is dated later, and is the only one that a pass takes, though it may cover fewer routers.

**Tried.** [A patch](../patches/1222-two-words-in-a-pass.patch) carries both, and takes the one that leaves less of a label. It mends the test. It changes the bytes of a candidate, so the wire's examples need `-update`, and it has not been through the swarm.

**Test.** `TestOpenAWordByTheSilentHidesAnEarlierOneAmidRefusals` in `scope`, expected to fail.
