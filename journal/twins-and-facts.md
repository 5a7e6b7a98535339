# Twins, and facts that are written down

Bugs [2005](bugs/2005-refused-write-destroys-spare.md), [2006](bugs/2006-new-token-erases-settings.md), [2008](bugs/2008-unwritten-spare-revives-key.md), [2009](bugs/2009-second-damage-overwrites-offer.md), [2023](bugs/2023-tidying-ends-lost-privacy.md) and [2053](bugs/2053-clone-or-restore-founds-again.md) have two causes. A second copy was a side effect of the first one's write, and a missing file was read as a statement.

## Two files in one write

| Option | Outcome |
| --- | --- |
| The spare follows, and is owed if it fails | What there was. It can be any number of steps behind |
| Write the spare first | Not built. If the other then fails on a full disk, taking the spare back needs room, and the outcome is unknown where it should be a refusal |
| Number the versions | Not built. The number is lost with the damaged file |
| **Replace each in turn, and keep the old ones under second names until both are synced** | Taken. Taking back is a rename, which needs no room |

After a crash between the two, they differ only by a change that nobody confirmed, so either may serve. A restore is the same routine over all files. The record and the keys take two writes, as before; a privacy change takes two where it took one.

## What absence means

| Fact | Was guessed from | Is now stated by |
| --- | --- | --- |
| This folder is no image | A token or a record | Those, or an empty `record.spare` |
| There are privacy settings | `privacy` or `privacy.damaged` | `privacy.chosen` |
| The key steps are lost | Nothing | A damaged file, left in its place |
| A restore is under way | Nothing | `restoring` |
| These settings are an image's | Nothing | `of_image` in them |

The three markers are empty, so that a disk without a free block can usually take them, and nothing in them can be damaged. A command to prepare an image would be plainer than any inference, but images that are made by the guide's present words must keep working.

A full second copy of the privacy settings was turned down: the guide promises that damaged settings withhold everything, and that needs no proof of a version.

I first took `keys.damaged` for the mark of lost keys. Such a file can be years old, and stopped a sound router ([2126](bugs/2126-old-keys-damage-stops-the-start.md)).

## Order

A clone must shed its original before it has a token, and a spare must be offered before it is overwritten. On a full disk these writes wait, and retries ran in any order. Keeping the node out of the mesh meanwhile would cost its values. So the store has a short queue of writes that come first: any other write tries those, and fails with them.

## The check

`TestEveryOperationAgainstEveryInterruptionAtEachSystemCall` interrupts 11 operations at each call, by a kill, an error, an error after the call's work, a dead disk and a full one. It starts a node on each distinct disk that a crash or a power cut could then leave: about 4,200 runs and 600 disks. It found one fault in the new code, where a failed read noted a file as lost in a backup.
