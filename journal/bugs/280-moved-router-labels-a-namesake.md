# 280: a moved router labeled a young mesh of the same name

Status: fixed. What is left: a move between two meshes of one name whose files have no `id`, as all made by `612102d` and earlier.

**Fix.** `init` writes an id, and what a folder holds under another is dropped. Two files of one name that both lack an id are one mesh by definition. See [stated-founding](../stated-founding.md).

**Test.** `TestOnlyTheIDTellsAMeshFromItsNamesake` in `internal/daemon`, and `TestMovedRoutersLabelNoYoungMeshOfTheSameName` in `internal/protocol/labeltest`.

`TestARouterThatIsMovedToANamesakeWithoutAnIDLabelsNothingThere` shows what is left, and is expected to fail.

## Before that fix

**Found by** a model checking the replaced tests. A router of a mesh of 8 was moved to a new lone hub, with the same mesh name and another key. The two said `partition` of 8.

**Cause.** Since the fix of [136](136-new-key-forgets-label.md) it kept its memory under any key, and since that of [253](253-whole-first-up-overrides-disks.md) a young hub yields to such a memory.

**Mended where the mesh files have signers,** as all that `tidepool init` makes do. Earlier tries looked for the difference in the packets, and it lies in the file. The state now holds the key's fingerprint, the signers and the seeds. If all three are new, the router forgets its counts, as `3d43e06` did under any new key. Any two may change within one mesh: key and hub after the hub's theft, key and signer after that of the operator's laptop. It costs one write when any of them changes.
`TestOnlyAMeshWithNothingInCommonButTheNameIsAnother` in `internal/daemon` shows it. The finder's script passes on real processes with files from `init`, and still fails with its own, which have no signers.

The first form also marked the month, `--join` and the word as a former mesh's, and a model testing it lost the month by one start with the wrong file. A mark that could be taken back failed too, since a wrong file without contacts is taken for the own, and the own then for another. So the guess now costs only what peers can tell again: `TestOneStartWithANamesakesFileLosesNothing`. A key that steps had retired hid a move: `TestARetiredKeyDoesNotHideAMove`.

An operator who replaces all three at once has begun a new mesh, in which a few of the old routers say `whole`.

**Why the rest is open.** Without signers, with one in common, or with a state that an earlier program wrote, this is from inside the history of [302](302-new-key-and-hub-minority-whole.md), where `partition` is right. An empty data folder or another mesh name avoids it, and `accept-losses` ends it.

**Tried**, and undone since it caused 302: [seed-tells-a-move.patch](../patches/seed-tells-a-move.patch), against `1e6d892`. The disk cannot tell a move from a new key, so it is only marked as in doubt, and the peers decide. A router gets into another mesh by a seed. So it becomes a new router if a seed that is none of its saved contacts remembers under half of its size, or nothing.
Until it has been counted, it takes that back if a seed that it knew answers under the new key, or most of its side, or eight of its contacts. The mark outlasts restarts, since the new hub may not be up yet.

**Test.** `TestMovedRoutersLabelNoYoungMeshOfTheSameName` and `TestARouterThatIsMovedBeforeItsHubIsUpLabelsNothingThere` in `internal/protocol/labeltest` were expected to fail. They pass with the patch, which also has a test on real processes.

**On the way.**

- With a [number for each founding](../label-by-founding.md), [foreign-disks.patch](../patches/foreign-disks.patch) lets no disk of another mesh correct a side. That mends the move, and again makes a minority with a new key and hub say `whole`. Asking whether the old mesh still runs would not help: it also does halfway through a change of key.
- Taking two files without signers for two meshes would pass the finder's script. It was rejected on paper, since 302 would then return for such files, and that errs toward `whole`.
- Taking the first peer's memory was rejected on paper. A wiped hub would end a true label after a key change.
- Three that moved together gave each other their old memory back, and their old contacts, by which a mesh that has never been counted guesses its size.
- One that had been answering alone got its memory back from the pass under way.

**The patch's cost.** One write after a key that came by the mesh file. Some histories look the same from inside:

- If most of a side moves together, or the new hub has a former contact's address, they keep their size and say `partition` until `accept-losses`.
- If a mesh gets a new key and a new, empty hub at once, and its routers come one by one, it is taken for a new mesh, as by `3d43e06`. So is one with a wiped hub that was not among the saved contacts.
