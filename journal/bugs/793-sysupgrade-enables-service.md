# 793: a sysupgrade enabled a disabled OpenWrt service

Status: fixed.

**Found by** a model testing the operator's tools, with stand-ins for `sysupgrade` and `rc.common`.

**Cause.** The reinstall after a sysupgrade looked like a first install.

**Fix.** `/etc/tidepool.chosen` says that the links in `/etc/rc.d`, or their absence, are the member's choice. It and the links are on the keep list. Keeping only the mark that a removal leaves would have passed the finder's script, but a sysupgrade runs no removal.

**Test.** `TestASysupgradeLeavesTheServiceEnabledOrNotAsItWas` in `packaging`, also with stand-ins.

**Cost.** An empty file, and two links that dangle until the reinstall. It caused [794](794-downgrade-leaves-service-disabled.md).
