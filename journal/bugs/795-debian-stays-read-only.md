# 795: a Debian service that starts on a read-only mount stays read-only

Status: fixed.

**Found by** a model testing the Debian package's changes, with systemd 252 in an emulator. A node was started after `mount -o remount,ro /`. After `remount,rw` it still refused changes and showed `disk_write`. A restart ends that.

**Cause.** The service's own mount of the folder, as in [790](790-debian-keeps-unmounted-disk.md), copies the read-only flag at the start, and a remount does not reach it.
It came with the fix of [791](791-debian-full-disk-never-starts.md): the last release does not start until the disk is writable, and then works. That fix stays, since a router whose disk never recovers is now in the mesh and says what is wrong.

**Wrong guess.** It was first put down to the static user that was tried for 790, but shows without that too.

**Tried: no mounts of its own at all.** That removes the cause, and with it every protection of the file system. systemd's exposure rating went from 1.9 to 3.4, and the package's test allows 2.0.

**Fix.** A service that starts on a read-only folder watches it every 10 s, and restarts politely once it is writable. The first draft never fired: a privileged command of the unit gets a stale copy of the mounts too, so it must look through `/proc/1/root`.
Seen with systemd 252 in an emulator, with the static user and with an upgraded dynamic one.

**Test.** `TestTheNodeRestartsOnlyOnceAReadOnlyDiskIsWritable` in `packaging` runs that command with mocks.
