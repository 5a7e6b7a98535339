# Which unit is a stored number in?

This is the design of `c128aa3c`. [One unit for a name](one-unit-for-a-name.md) has replaced it.

## The problem

A revision can change a field's unit, and routers forget a revision once a later one has begun. Most numbers are stored with their unit. Three kinds are not: one that was set while its field had none, a `--record` from before its router joined, and one that an earlier release stored.

For those, seven rules had been added one find at a time ([2140](bugs/2140-units-of-a-write.md) to [2664](bugs/2664-a-unit-never-in-force-empties-a-field.md)). Each looked for a sign that the unit had changed, and counted the number if it found none. So each way of losing the sign was a wrong figure, and each added sign emptied some field needlessly.

## The invariant

**A number is served only in the unit in which it was set. Where that is in doubt it is withheld, and the user is told.** A number that is set before its field has had any is in the first under which the mesh answers.

`TestANumberCountsOnlyInItsUnitAndWheneverThatIsProved` plays random histories against that, with real signed revisions and shelves. Revisions are signed from the newest draft, from an old one, with a skipped number or with no lineage; they wait, overtake, come late and carry true vouches. The router is away, restarts, reboots, is upgraded, joins late, gets an old record back, or answers under a rival revision in a cut.
A loss is needless if the router had the unit named, or saw each revision come, or all revisions told of each other and named one unit.

| Design | Histories with a wrong number | With a needless loss |
| --- | --- | --- |
| Signs of a change | 98 of 3,000 | 22 |
| **Proof of none** | 0 of 60,000 | 0 |
| The same, without the router's own witness | 0 of 3,000 | 25 |

With vouches and reigns, 30,000 histories pass. Of 6,000, a false `--same-units` makes 29 wrong, a false `--on-time` 4, trusting an earlier release's date 25, and ignoring the reign 129. The histories play no leap of the clocks.

## The design

1. Such a number is stored as being in doubt, with the unit that it has if none ever changed. Only [an answer in the unit from before it was set](bugs/3060-first-record-and-set-clocks.md) settles it at once.
2. Each lineage has one word with the units of the revision that it follows, and for each field the last revision that named another. `revision show` prints it, so signing needs no node. The reader compares, so the signer needs no rule. A revision without that word, or that is not the next by number, tells nothing of those before it.
3. The number counts if that shows that its field has never had another unit. This is decided from the number and the field alone, so it no longer matters when the keeper runs.
4. A router that has a present answer of most of its mesh, and is in step with its peers, knows that only the revisions which it holds can come next. It stores that with the number.

Gone are the notes that `sign` wrote, the list of revisions held, the limit of six ids, the rule of consecutive answers, and the moment at which a new router took its peer's questions for the mesh's ([2789](bugs/2789-joiners-behind-a-joiner.md)).

## Not chosen

All on paper.

| Option | Why not |
| --- | --- |
| Routers pass on the units that they have seen | It would also help a router that was away across a skipped number. But it needs new messages, and routers of `b1624841` have seen nothing |
| Routers keep every revision | Up to 24 KiB each, and those of `b1624841` are gone already |
| An upgrade goes by the units in its history | That has eight fields for a month, one point to a step, so it proves nothing about a unit that was soon undone. Its dates [may be stale too](bugs/3172-upgrade-after-a-stale-boot.md) |

## On the way

At first a number was in doubt only about the revisions after its own. That let [a rival and an undoing](bugs/2782-numbers-that-no-rule-looked-at.md) through, and needed a write of the record at each revision. Doubting the field's whole past is simpler, and ends both.

That form passed the random histories and failed on real processes. A pass reads records through a layout that is cached by the questions' digest, so a revision that restored the mesh file's questions was read with the file's past. The cache now goes by both, and the histories go through it.

The histories first excused late revisions. Without that excuse they found one more fault: an older revision settled a number that may have been set under a later one. The figures of the first and third rows are from before that.

The tests of 2447, 2460, 2480 and 2482 had never been run without their fixes. With each taken out of the code before this change, its test failed.

## The cost

[2781](bugs/2781-upgrade-withholds-older-numbers.md): in a mesh with two or more revisions of `b1624841`, all numbers are missing after the upgrade. The doubt is stored, and not its outcome, so one revision with `--same-units` brings them all back.

A unit that revision 1 changed can be in doubt too, until one is signed with `--on-time` ([2780](bugs/2780-late-revision-looks-older.md)).

A skipped number, or a revision of an earlier release, also leaves a later first unit in doubt, with the same way out. A revision grows by about 30 bytes for each field with a unit.
