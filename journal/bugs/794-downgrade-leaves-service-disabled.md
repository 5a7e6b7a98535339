# 794: after a downgrade on OpenWrt, a reinstall leaves the service disabled

Status: open, tried.

**Found by** a model checking the fix of [793](793-sysupgrade-enables-service.md), which caused it, with both releases' scripts and a stand-in for the service. Go back to the last release in place, remove that, and install this one: a service that was enabled stays off.

**Cause.** The last release's removal disables the service and leaves `/etc/tidepool.chosen`, so that passes for the member's choice.

**Fixed for opkg.** `prerm` drops an enabled service's mark before an upgrade or downgrade too. `postinst` puts it back.

**Left.** A downgrade by apk or by a sysupgrade runs no script of the outgoing package.

**Test.** `TestAServiceStaysEnabledThroughAnEarlierRelease` in `packaging`. Its second half is expected to fail.
