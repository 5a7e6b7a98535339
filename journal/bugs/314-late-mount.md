# 314: a disk that was mounted after the start had its record overwritten

Status: fixed.

**Found by** a model testing the operator's tools. The node started on the empty mount point with `--record`. When it came to date those values, it wrote them over the confirmed ones. 3d43e06 does so too.

**Cause.** The lock is on a folder and writes go by path. A late mount was noticed only if the mount point had been read-only.

**Fix.** Each write checks that the path still leads to the locked folder, and again once its temporary file exists. If it leads to another with a node's files, the node leaves politely and starts afresh from those, in the same process. Only refusing would have left it handing in a record that is not its own.

**Test.** `TestAFolderThatIsMountedLateIsReadAndNotOverwritten` in `internal/daemon/durability`.

**Cost.** Two `stat` calls after each result and four for each write.

## A folder that is made anew

**Fix.** Once such a folder has not changed for 10 s, the node starts again from its files. If it has none, the store writes back what it last read or wrote, the privacy settings and keys first. The history follows from memory.
Starting afresh on the empty folder was simpler, but drops the last copy of the record, and then shares withheld values and takes a retired key, though nobody restarted anything. Making a folder that is only removed would make a later `cp -a` land inside it.

**Tests.** `TestAFolderThatIsMadeAnewAndLeftEmptyGetsWhatTheFormerHeld` and `TestAFolderThatIsCopiedIntoPlaceIsTakenUpOnceItIsLeftAlone`.

**Cost.** The small files are held in memory. A copy that stalls for over 10 s is taken up in part. A wipe needs a stopped node.

## A service with a dynamic user

It cannot look at the machine's new disk. A copy of the data and a blank disk are alike to it, and a restart on the blank one would do the harm above. So it refused writes until someone restarted it.

**Fix.** The drop-in starts `follow-disk`, a root shell that looks every 10 s. It ends the service if the machine has another folder there, with a token, on a mount that is no further out than the service's own. So the folder that an unmount lays bare ends nothing ([329](329-unmount-brings-stale-folder.md)). Such a watcher could not fix [790](790-debian-keeps-unmounted-disk.md), since it comes late. Here it need not be in time: the node refuses meanwhile.

**Test.** `TestAServiceWithItsOwnMountsIsEndedOnlyForAnotherDiskWithANodesFiles` replaces an expected failure that ran the node without its package. With systemd 252 in an emulator, the service ran on through an unmount, and confirmed a write within 20 s of the copy's mount.

**Cost.** One sleeping shell for each of the two services, on upgraded machines only.
