# 4017: two Gluon releases on one base were one firmware

Status: fixed.

**Found by** a model that used the system as an operator would, on real processes.

**Cause.** The feeder read only `/etc/openwrt_release`.

**Fix.** It reads `/lib/gluon/release` first.

**Test.** `TestFirmwareOnGluonIsTheCommunitysRelease`, with a stand-in for the file. No Gluon image was run.
