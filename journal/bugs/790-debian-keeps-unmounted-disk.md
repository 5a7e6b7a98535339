# 790: the Debian service keeps writing to a disk that has been unmounted

Status: fixed for new installs. An upgraded one needs the changelog's step.

**Found by** a model testing the operator's tools, with systemd 252 in an emulator. The data folder's disk was replaced by a copy while the node ran. A value that was confirmed after that was gone at the next start. A disk that dropped out and came back was not taken up until a restart. The last release loses the value too.

**Cause.** `DynamicUser` with `StateDirectory` gives the service a bind mount of the folder, which the host's unmount does not reach. The checks of [329](329-unmount-brings-stale-folder.md) see no change, since for the node there is none.

**Tried and undone: a static user** and a plain `/var/lib/tidepool`, to which the upgrade moved the data ([patch](../patches/debian-static-user.patch)). It passed the finder's cases, an upgrade and a downgrade. A second model, testing that change, found [795](795-debian-stays-read-only.md) and four faults of the move:

| At the upgrade | Result |
| --- | --- |
| The disk of a mount unit is absent | Its empty mount point is moved. After the next boot the node never starts |
| The feeder's unit has a copy in `/etc` | systemd moves the folder back, and the node never starts |
| The data has its own disk, and the power fails 2 s later | An unsynced drop-in is empty, and the node never starts |
| A disk in `fstab` is absent, and returns | It has the old owner, and is silently ignored |

The wrong guess was that an install script can tell where the data lives and what uses it.

**Tried and left out: a restart at each mount** of a disk with a record ([patch](../patches/debian-restart-at-a-mount.patch)). With its unit added to the package by hand, the finder's three cases pass. But nothing acts on an unmount, so until the next mount writes still go to the old disk. Nor does it mend 795.

**Worked through and dropped.** `StateDirectory` with a static user still makes the mount, unless all protection of the file system goes. Tying the service to the mount takes the router out of the mesh when its disk fails.

**Fix.** The static user of that patch, without the move. Before it unpacks the new units, an upgrade links a drop-in that keeps the dynamic user, syncs it, and says what to do. A link cannot be left empty by a power cut.

**Seen** with systemd 252 in an emulator. With the disk unmounted or swapped, a change is refused with "another folder has taken the data folder's place", and a restart has the last confirmed value.
The record also survived an upgrade from `612102d`, the four steps as written, a downgrade and a second upgrade. The four faults of the move were not played again.

**Test.** `TestTheNodesUnitHasNoMountThatOutlivesItsDisk`, which only reads the unit, and `TestOnlyAnEarlierInstallKeepsItsDynamicUser`, in `packaging`.

**Cost.** The node may write wherever in `/var/lib` the permissions allow, where it could write only to its folder.
