# 062: the record and the keys could be lost with their only copy

Status: open, not tried.

**Found by** reading the guides, which admitted three ways. Two are fixed.

**A second `sysupgrade`** without the package lost the data folder, since the list of what to keep went with the package. The list now names itself. The test of the OpenWrt package checks the list; no real `sysupgrade` was run.
Removing the package, as the guide advises for a small flash, still took the list away, as a model testing the fix pointed out. The removal now leaves a copy, until the next install: `TestASysupgradeKeepsTheDataOfARemovedPackage` runs the hooks.

**A damaged `keys`** brought back the mesh file's keys, and with them a retired one. Each step now also writes `keys.spare`, which is used when `keys` is damaged or gone.
`TestDamageIsReportedThoughTheNodeMendsIt` in `internal/daemon/durability` shows it. It costs a second write for each step.

**A damaged `record` is still missing until it is set again**, and the status says so. `TestADamagedRecordComesBack` is expected to fail.
A spare like the keys' was weighed and not built. One that is a write behind, after a full disk, would bring back a value that its owner had replaced, and put it into answers as confirmed; a missing value misleads nobody.
Confirming both copies as one needs a commit across two files, and doubles the writes of the file that is written most.
