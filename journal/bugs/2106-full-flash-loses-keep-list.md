# 2106: a removal on a full flash lost the list for sysupgrade

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** After the removal no list named `/etc/tidepool`. The package's scripts ran in a root folder, with stand-ins for opkg and `sysupgrade`.

**Cause.** `prerm` ignored that its copy of the list was empty.

**Fix.** It makes a link, which takes no room, and fails if it cannot.

**Test.** `TestARemovalOnAFullFlashKeepsTheListForSysupgrade` in `packaging`, on tmpfs.

**Cost.** Nothing measurable.
