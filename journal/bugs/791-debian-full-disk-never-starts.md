# 791: the Debian service could not start on a full or read-only disk

Status: fixed.

**Found by** a model testing the operator's tools, with systemd 252 in an emulator. Each start ended with `226/NAMESPACE`, and the router stayed out of the mesh with no status.

**Cause.** systemd assembles the `/dev` of `PrivateDevices` in a temporary folder on that disk.

**Fix.** Both services have `DevicePolicy=closed` instead.

**Test.** `TestUnitsNeedNoWritableDiskToStart` in `packaging`, which only reads the units. Both of the finder's cases were run in the emulator.

**Cost.** The services see the names of devices, but still cannot open them. A node that starts on a read-only mount needs a restart once that is writable ([795](795-debian-stays-read-only.md)).
