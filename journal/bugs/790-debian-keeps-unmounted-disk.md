# 790: the Debian service kept writing to a disk that had been unmounted

Status: fixed.

**Found by** a model testing the operator's tools, with systemd 252 in an emulator. The data folder's disk was replaced by a copy while the node ran. A value that was confirmed after that was gone at the next start. A disk that dropped out and came back was not taken up either.

**Cause.** `DynamicUser` with `StateDirectory` gives the service a bind mount of the folder, which the host's unmount does not reach. The checks of [329](329-unmount-brings-stale-folder.md) saw no change, since for the node there was none.

**Fix.** A static user and a plain `/var/lib/tidepool`. The service's own mount is now at `/var/lib`, and mounts and unmounts below that reach it. The unit makes the folder and mends its owner at each start.
The upgrade stops the services and renames the folder. The node refuses to start while the old one is there, so an interrupted upgrade cannot begin an empty one.

**Limits.** The package cannot move a disk that is mounted at `/var/lib/private/tidepool`. Such a router keeps the old settings, and the bug, until its owner takes the step that the upgrade prints. A replacement of all of `/var` under a running node would still go unseen.

**Test.** `TestUnitsAvoidSettingsThatFailWithTheDisk`, which only reads the units, and `TestADebianUpgradeKeepsADynamicUsersFolder`, in `packaging`. The finder's cases, an upgrade, a downgrade and the printed step were run with the built package in the emulator.

**Worked through and dropped.** `StateDirectory` with a static user still makes the mount, unless all protection of the file system goes. A restart at each mount leaves a gap after the unmount. Tying the service to the mount takes the router out of the mesh when its disk fails.

**Cost.** The node can now write wherever under `/var/lib` its user may, which on a stock system is only its folder. The user stays after a purge. The feeder can no longer write to the folder.
