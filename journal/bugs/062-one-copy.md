# 062: the record and the keys could be lost with their only copy

Status: fixed. What is left is a limit: both copies are damaged, or nothing is left of a record that an earlier release may have written last.

**Found by** reading the guides, which admitted three ways.

**A second `sysupgrade`** without the package lost the data folder, since the list of what to keep went with the package. The list now names itself. The test of the OpenWrt package checks the list; no real `sysupgrade` was run.
Removing the package, as the guide advises for a small flash, still took the list away, as a model testing the fix pointed out. The removal now leaves a copy, until the next install: `TestASysupgradeKeepsTheDataOfARemovedPackage` runs the hooks.

**A damaged `keys`** brought back the mesh file's keys, and with them a retired one. Each step now also writes `keys.spare`, which is used when `keys` is damaged or gone.
`TestDamageIsReportedThoughTheNodeMendsIt` in `internal/daemon/durability` shows it. It costs a second write for each step.

**A damaged `record`** was missing until it was set again. Each write now also leaves `record.spare`, which takes its place.

A spare like the keys' was first turned down: one that is a write behind, after a full disk, would bring back a value that its owner had replaced, and confirming two copies as one seemed to need a commit across files.
It does not. The old spare is unlinked between the record's rename and the folder's sync, so the sync that confirms the write also ends it. The new spare follows, and is owed if it fails. So a spare is the last confirmed record, or absent.

- Unlinking the spare first was simpler, but a write that a full disk then refused would have cost the spare.
- Two copies in one file need no order at all, but share a page of flash, and 3d43e06 could not read them.
- The spare serves only for a record that is found damaged, never for one that is gone. Disk images are prepared by removing `record`, and an old `record.damaged` in one must not bring the original's back.

`TestEitherCopyOfTheRecordMendsTheOther`, `TestARecordThatWasRemovedStaysAway` and `TestTheSpareNeverBringsBackAReplacedValue` in `internal/daemon/durability` run the program.
It costs a second write and two more syncs for each write of the record. Damage to both copies still loses it, and the status says so.

**Since then** a confirmed change is in both copies of the record and of the keys, and a router that has lost both copies of its keys waits for `key settle file`; see [twins and stated facts](../twins-and-facts.md). So no damage undoes a confirmed key step.

## An emptied record

It waited for `tidepool record spare --restore`, since nothing in the spare could show that no earlier release had written the record since. The folder can: see [a mark that earlier releases remove](../a-mark-that-releases-remove.md).

**Tests.** `TestARecordOfWhichNothingIsLeftComesBackUnaided` and `TestASpareThatADiskLeftBehindAtTheUpgradeIsTrustedOnlyOnceItIsMended`. On real processes a zeroed record came back, and was only offered after a run of `afe30fa`, `3d43e06`, `612102d` or `b1624841`.

**Cost.** One empty file, made once.

**The limit.** An earlier release ran last, and the record is then emptied. In one history that release left the record alone, and in the other it confirmed a new one without a spare. The folders are the same, and only in the first may the spare's values count. `TestOpenARecordThatIsEmptiedBeforeAnUpgradeComesBackUnaided` is expected to fail.
