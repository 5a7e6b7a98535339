# 795: a Debian service that starts on a read-only mount stays read-only

Status: open, not tried.

**Found by** a model testing the Debian package's changes, with systemd 252 in an emulator. A node was started after `mount -o remount,ro /`. After `remount,rw` it still refused changes and showed `disk_write`. A restart ends that.

**Cause.** The service's own mount of the folder, as in [790](790-debian-keeps-unmounted-disk.md), copies the read-only flag at the start, and a remount does not reach it.
It came with the fix of [791](791-debian-full-disk-never-starts.md): the last release does not start until the disk is writable, and then works. That fix stays, since a router whose disk never recovers is now in the mesh and says what is wrong.

**Wrong guess.** It was first put down to the static user that was tried for 790, but shows without that too.

**Test.** `TestTheNodesUnitHasNoMountThatStaysReadOnly` in `packaging` is expected to fail. It only reads the unit for the cause.
