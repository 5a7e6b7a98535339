# 311: an upgrade in waves said whole too soon

Status: fixed. Open: a router whose disk has missed the end of a label can be counted twice in the usual count.

**Found by** a model testing the operator's tools. Twelve routers were upgraded politely in waves of 1, 2 and 6. The nine said `whole` while three still ran the old release.

**Cause.** The old side had taken the first three off, and saved "whole, 9". By the fix of bug 301 the new side went on from those disks, and its own three made up for the three that were missing.

**Fix.** A side that goes on from a disk which had given its routers up adds them to that size, newcomers aside. A disk of `3d43e06` does not say that it has shrunk, and ends no label at all.

**Test.** `TestRoutersThatASideHadGivenUpMakeUpForNoneOfItsOwn` in `internal/protocol/scope`. The finder's script passes in both cases.

**On the way.** Adding newcomers too counted a wiped hub twice.

**Cost.** A router whose disk has missed the end of a label is counted twice if it is up first, which is a shortfall of one.
`TestARouterWhoseDiskMissedTheEndOfALabelIsCountedOnce` in `scope` is expected to fail. Its counts are those of a router that had been written off, which must be added.
