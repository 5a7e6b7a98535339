# 791: the Debian service could not start on a full or read-only disk

Status: fixed.

**Found by** a model testing the operator's tools, with systemd 252 in an emulator. Each start ended with `226/NAMESPACE`, and the router stayed out of the mesh with no status.

**Cause.** systemd assembles the `/dev` of `PrivateDevices` in a temporary folder on that disk.

**Fix.** Both services have `DevicePolicy=closed` instead.

**Test.** `TestUnitsAvoidSettingsThatFailWithTheDisk` in `packaging`, which only reads the units. Both of the finder's cases were run in the emulator.

**Cost.** The services see the names of devices, but still cannot open them. With [790](790-debian-keeps-unmounted-disk.md), the node's exposure by `systemd-analyze security` goes from 1.8 to 1.9 of 10.
