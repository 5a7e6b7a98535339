# 794: after a downgrade on OpenWrt, a reinstall leaves the service disabled

Status: fixed, with stand-ins for the service and the package manager. It took a downgrade to `3d43e06` or earlier; later releases know the mark.

**Found by** a model checking the fix of [793](793-sysupgrade-enables-service.md), which caused it, with both releases' scripts and a stand-in for the service. Go back to the last release in place, remove that, and install this one: a service that was enabled stays off.

**Cause.** The last release's removal disables the service and leaves `/etc/tidepool.chosen`, so that passes for the member's choice.

**Fixed for opkg.** `prerm` drops an enabled service's mark before an upgrade or downgrade too. `postinst` puts it back.

**The rest.** A downgrade by apk or by a sysupgrade runs no script of the outgoing package. A member disables the service and does a `sysupgrade`. Or a `sysupgrade` goes back to `3d43e06`, whose removal disables it. Both leave the mark and no links, and only the second should be enabled.

| Worked through | Why not |
| --- | --- |
| Let the init script write the mark at `disable` | It must copy a part of OpenWrt's `rc.common`, and a member who removes the links by hand would be overruled |
| Void the mark if [an earlier release has run](../a-mark-that-releases-remove.md) | A restored or full data folder looks the same, and a disabled service would start |

**Fix.** The two differ before the new package is unpacked. A `sysupgrade` keeps the package's list in `/lib/upgrade/keep.d`, and a later release's removal leaves a copy, but the earlier removal leaves neither. A new `preinst` then drops the mark. Before a downgrade by opkg, `prerm` leaves the copy for a disabled service, which so stays disabled.

**Cost.** A service that was disabled before a downgrade by apk or `sysupgrade` is enabled by the install after that release's removal, as that release's own install would do. The files are the same as if it had been enabled.

**Test.** `TestAServiceStaysAsItWasThroughAnEarlierRelease` in `packaging`, which was expected to fail.
