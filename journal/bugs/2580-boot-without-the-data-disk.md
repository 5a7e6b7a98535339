# 2580, 2662: a router that booted without its data disk shared withheld values

Status: fixed, if the machine's tables name the disk or the node can leave a note outside it. The rest is a limit.

**Found by** a model testing the operator's tools, as a lead. The node started on the bare mount point, which has no privacy settings. The feeder or `--record` then gave it the values that its member had withheld.

**Cause.** A folder without settings passed for one whose member withholds nothing.

**Fix.** If `/etc/fstab` has a disk, or an enabled mount unit has one, at or above the folder and that is not mounted, absent settings count as lost. The router withholds everything and its status says why, until the disk comes.
Making the feeder's unit require the mount would miss `--record`, and would leave the feeder stopped after a late mount.

**2662.** The first fix read only lines with `nofail`, and units under `*.wants`, and followed no link. A model testing it booted past each of the three. Those conditions are deleted, and links are followed.

**Test.** `TestANodeThatBootsWithoutItsDataDiskSharesNothing` in `internal/daemon/durability`.

**A disk that only a script mounts** is in no table. A node that reads or writes privacy settings on a mount of their own now leaves an empty file that names it, in `$XDG_STATE_HOME/tidepool/disks`, and such notes count like lines of `/etc/fstab`. Both packages give it a place on the system's disk.
A mark in the bare folder would need no second place, but only root can reach that under a mount. Withholding by default in every new folder would silence each new router.
`TestANodeThatBootsWithoutADiskThatAScriptMountsSharesNothing` was expected to fail. With systemd 252 in an emulator, the service withheld everything without its disk, with a static user and with a dynamic one. The OpenWrt package's line was not run under procd.

**The limit.** If the node can write nowhere but on the missing disk, the rest of the machine is the same as a new router's, which must share. Refusing the settings there would leave the member no way to withhold. `TestOpenANodeThatCanWriteOnlyToItsMissingDiskSharesNothing` is expected to fail.

**Cost.** A line that was left in `/etc/fstab`, or a note of a disk that was given up, withholds the values of a new folder there until `tidepool privacy share` names them.

A second model has read the argument for the limit, and accepts it.
