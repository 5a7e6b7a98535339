# 159: OpenWrt's documented upgrade started a disabled service

Status: fixed.

**Found by** a model testing the disk. Removing the package and installing the new one, as a small flash needs, enabled the service.

**Cause.** To `postinst` that is a first install.

**Fix.** `prerm` leaves an empty file if the service was disabled, and `postinst` obeys and removes it.

**Test.** `TestAnUpgradeLeavesTheServiceEnabledOrNotAsItWas` in `packaging`.

**On the way.** The removal of 3d43e06 runs its own `prerm`, which leaves no trace, so the changelog gives the step for that one upgrade.

**Cost.** Nothing measurable.
