# 2580, 2662: a router that booted without its data disk shared withheld values

Status: fixed for a disk in `/etc/fstab` or an enabled mount unit. Open for any other.

**Found by** a model testing the operator's tools, as a lead. The node started on the bare mount point, which has no privacy settings. The feeder or `--record` then gave it the values that its member had withheld.

**Cause.** A folder without settings passed for one whose member withholds nothing.

**Fix.** If `/etc/fstab` has a disk, or an enabled mount unit has one, at or above the folder and that is not mounted, absent settings count as lost. The router withholds everything and its status says why, until the disk comes.
Making the feeder's unit require the mount would miss `--record`, and would leave the feeder stopped after a late mount.

**2662.** The first fix read only lines with `nofail`, and units under `*.wants`, and followed no link. A model testing it booted past each of the three. Those conditions are deleted, and links are followed.

**Test.** `TestANodeThatBootsWithoutItsDataDiskSharesNothing` in `internal/daemon/durability`.

**What is left.** A disk that only a script mounts leaves a bare folder that looks like a new router's: `TestOpenANodeThatBootsWithoutADiskThatAScriptMountsSharesNothing` is expected to fail. OpenWrt's own table is not read, since its package keeps the folder on the flash.

**Cost.** A line that was left in `/etc/fstab` withholds the values until `tidepool privacy share` names them.
