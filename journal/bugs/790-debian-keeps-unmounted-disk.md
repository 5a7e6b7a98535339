# 790: the Debian service keeps writing to a disk that has been unmounted

Status: fixed.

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

## Upgraded machines

That left them losing writes until someone took the steps. Every attempt had tried to make the node *follow* the disk, but to lose nothing it need only *refuse*.

**Fix.** Any user may read the machine's mounts in `/proc/1/mountinfo`. The store notes those that lead to its folder, and whether its device is mounted at all, and compares before and after each call.
If they differ, the change is refused and the status says to restart. The same disk, mounted again, is taken up by itself. Nothing is moved, and nothing runs as root.

| Option | Why not |
| --- | --- |
| A root process that watches the mounts, and restarts the node | A write can be confirmed before it acts, and after an unmount the node would start from the folder beneath ([329](329-unmount-brings-stale-folder.md)) |
| The static user, with the data left in `/var/lib/private` | That folder is root's alone, so the node would need the right to read every file |

**Seen** with systemd 252 in an emulator, after an upgrade from `612102d` with the data on its own disk and no step taken. Changes were refused with the disk unmounted, swapped for a copy, or mounted late, and each restart had the last confirmed value.
They were confirmed after an unrelated mount, and once the same disk was back. The case of 795 and the optional steps still pass.

**Test.** `TestAServiceWithItsOwnMountsConfirmsNothingOnADiskThatTheMachineHasLeft` in `internal/daemon/durability`.

**Cost.** Such a service can see other users' processes; its exposure rating stays 1.9. A folder that an automounter releases when idle takes no writes until something uses it.

## A change just as the service starts

The store compared the machine's mounts with those that it saw at its own start, so it saw no change that came before that. An earlier version of this file said that it saw one if the device was gone, which was wrong.

**Fix.** If systemd has given it the folder (`STATE_DIRECTORY`), the node compares the device and path behind its own mount with those behind the machine's. If they differ it ends before reading anything, and the service's next start has the right disk.
Doing so for every node would stop one in a container that shares the machine's processes. Handing the node a table from before the mount would be exact, but needs another line in the unit, which I could not try.

**Test.** `TestAServiceDoesNotStartOnADiskThatTheMachineHasJustLeft` plays a late mount, an unmount and a swap on the real program, with mounts made as systemd makes them. It was not run under systemd itself. My first version took the deepest mount at the folder, though another covered it, and would then have refused every start; a model testing the fix pointed that out.

## A bind mount that is undone just then

That left one case. The machine has no mount at the folder's place, and shows the node's folder elsewhere. Either that place is a link to it, and the node must run, or a bind mount was just undone or a disk above it swapped. The node cannot look into `/var/lib/private`.

**Fix.** `LoadCredential=mounts:/proc/1/mountinfo` in the drop-in. systemd reads credentials before it makes the service's mounts, so the node ends if what leads to its folder has changed since. The earlier check stays, for a disk that is taken off and put back within those milliseconds.

**Seen** with systemd 252 in an emulator, after an upgrade from `612102d`, with the start slowed by 5 s and the bind mount undone meanwhile. Without the line the node ran on the folder that was gone. With it, it ended, and the next start had the machine's folder.

**Test.** `TestAServiceDoesNotStartOnABindMountThatWasJustUndone`, which was expected to fail.

**Cost.** A machine whose table of mounts is over 1 MiB, the limit of a credential, cannot start the service with its dynamic user.
