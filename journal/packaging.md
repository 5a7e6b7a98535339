# Packaging

## The MIPS binary was a megabyte too large

The first complete `cmd/tidepool` was 9,896,129 bytes for soft-float MIPS, stripped; the limit is
8,912,896. The largest code was crypto, TLS and `net/http`, none of it ours to trim. Build flags, with the
time to seal 1,350 bytes under qemu-mips on a busy machine (a guide only):

| Build | Bytes | Seal |
| --- | --- | --- |
| Plain | 9,896,129 | |
| No HTTP/2 (`nethttpomithttp2`) | 9,306,305 | 63 µs |
| No inlining | 9,306,305 | |
| Both | 8,519,873 | 244 µs, and it allocates |
| **Both, but inlining kept in the cipher, `math/bits` and `encoding/binary`** | **8,519,873** | **56 µs** |
| As above, and kept in the runtime too | 8,650,945 | 59 µs |

Sizes move in steps of 64 KiB, which is why some rows are equal. Every packet passes the cipher, and keeping
it fast cost nothing. What the rest of the program loses without inlining was not measured.

## Then it was 64 KB from the limit again

8,847,553 bytes. `go tool nm -size` understates a package by about a third, since each of the 12,000 functions also
has a name and line tables, so each option was built. The figures are the sum of the sections, which has no steps.

| Option | Saves | |
| --- | --- | --- |
| No `regexp`, which also links every Unicode script's table | 253 KB | **Taken** |
| `-d=maxshapelen=64`: a hash for a long type in a generic function's name | 38 KB | **Taken** |
| `-d=variablemakehash=n`: no stack buffers for `append` | 27 KB | More garbage, and it floods the build's output |
| `GOEXPERIMENT=nogreenteagc` | 26 KB | Ties the build to a collector that is being replaced |
| Inlining kept in `errors` and the byte order packages; `-funcalign 4` | 0 | |
| Inlining kept in `crypto/...` | −131 KB | |
| A smaller `-R` (not built) | At most 121 KB | Only zeros, which flash file systems compress, and it rules out kernels with larger pages |

The result is 8,519,873. `regexp` served five fixed patterns, four of them for the demo's CSV files. They are now calls of `strings` and
`strconv`, and those four agreed with the patterns on all 10 million strings of up to 5 of 19 telling characters, and up to 8 of 7.

A wrong guess: TLS is the largest unused code, and I took `http.Transport` for what links it. But the server links it too
(`unencryptedTLSConn` calls `tls.Client`), so a plain-text transport of our own would not remove it. `-dumpdep` shows only
the first edge to each symbol. What is left to give: `x/text/unicode/norm` (81 KB by `nm`), and our own instances of `slices.Sort`.

## Packages come from nfpm, not from the OpenWrt SDK

The binary is static, so there is nothing to link against a release, and one Go tool writes `.deb`, `.ipk` and
`.apk`. The price is that the install scripts are ours. OpenWrt's `default_postinst` finds a package's init
scripts through a file list that, for apk, only OpenWrt's own build writes.

No OpenWrt image was at hand, so procd, ubus, UCI, opkg and apk were built from source and booted in a virtual
machine. Reading them and running them gave:

- `sysupgrade` saves files, not folders, so owner and mode of the data folder are set at every start.
- `timeout` is not in BusyBox as 23.05, 24.10 and 25.12 configure it. I had first looked at the development
  branch, where it is. The feeder needs it against a server that accepts and stays silent, and now checks for it.
- procd signals only the process it started. Each restart of the feeder left a day-long `sleep` behind, until the
  script passed the signal on. No unit test had shown that.

## "LAN only" is a device, not an address

Linux accepts packets for any of its addresses on any interface, and a mesh zone's firewall often accepts input.
In the virtual machine a neighbour on the mesh side could ping the LAN's address. So the page's socket is bound
to the LAN's device, and that neighbour's connection is refused. A firewall rule was the other way; it was not
tried, since it would stop protecting the page whenever the firewall is off.

## The feeder schedules itself

A systemd timer and a cron line would have been two schedules, and cron's is not random. One loop sleeps a random
part of each day, and needs no correct clock. Loss is worked out from the two counts, because BusyBox's ping prints
a whole percentage: 1 lost in 200 would have been recorded as 0.

## A wrong guess: "little-endian MIPS is broken"

In the first mesh of all five binaries the mipsle node rejected thousands of packets as malformed. I suspected
soft float, but the tests of `tally` and `protocol` passed on mipsle. The wire format had changed in the work tree
between the fourth build and the fifth. Built from one commit (1d6b091), all five served byte-identical answers.
The accident did show that nodes with different formats sent 20 to 30 times their usual traffic.

## Saying what `go test ./...` skipped

Without `-v` the go command hides all output of a passing package, and caches the pass. So `testenv.Need` writes
its notice to the go command's own standard error, and marks the run as one that cannot be cached.

## nfpm's `Installed-Size` is in the wrong unit

It writes KiB, opkg reads bytes, and nfpm forbids setting the field, so `ipksize` rewrites it. With OpenWrt's opkg built from
source, 150 packages listed and a tmpfs as the root: on 3 MiB the old package exited 0 with a third of its binary. The new one is refused
on 3, 8.3 and 8.5 MiB with the list whole, and installs on 8.7. The 256 KiB to spare is for the list itself, which opkg rewrites in
place. The size is uncompressed, so a compressing flash may refuse a package that would have fitted; `--force-space` overrides that.

## The CSV reader is behind a build tag

`nocsv` takes the MIPS binary from 8,913,089 to 8,716,481 bytes (180 KB by sections). Moving the demo into another program
would have saved more, and broken `tidepool demo` on routers. The `.deb` keeps the reader, for a second link of each target.

## The MIPS binary lacks the demo

The protocol's growth took it to 8,978,625 bytes at `cc7e1e0`, 64 KiB over the limit. Each option was built by itself; the savings are of the sections.

| Option | Saves | |
| --- | --- | --- |
| `sort.SliceStable` for the commands' keys | 0 | A wrong guess: the standard library already has `slices.SortFunc` for strings |
| Writing HTTP requests by hand, in place of `Request.Write` | 40 KB | Not enough, and 30 more lines to get right |
| No demo on MIPS (`nodemo`) | 278 KB | **Taken:** 8,650,945 bytes. Its 50 processes need about 200 MiB. The command says where to run it |

## The MIPS binary lacks the TLS client

The fixes after `3d43e06` took it to 9,109,697 bytes, with no feature left to drop. TLS was still the largest unused code.

| Option | Bytes | |
| --- | --- | --- |
| Overlay `net/http` without its one call of `tls.Client` | 9,109,697 | The earlier guess was wrong too. The server names `*tls.Conn`, whose `Read` can renegotiate, and that links the handshake |
| Overlay `crypto/tls` so that `clientHandshake` returns an error | 8,388,801 | **Taken** |

It edits one line of the standard library at build time, which is a cost. But it fails closed, the program opens no TLS connection,
and if a later Go renames the function, the edit does nothing and the size test says so.

## Pings that cannot be sent

BusyBox's ping ends at the first, with no summary. One process a ping would be simplest, but is 200 processes and 200 lookups.
So ping is started again for the rest. The last reply's sequence number cannot say how many went before the error, since a
line is usually dead for a while before its route goes; the elapsed time can. With the route gone for 3 of 15 s, both pings give 0.2.

## Firmware, model, clients and uptime

They are read daily and not hourly, since each change is a write to flash; a random time in the day still gives the mesh a fair mean of clients.
`iw station dump` would count the mesh's own links, so clients come from hostapd. The feeder fills the fields only with `feed.device` set, which
the shipped configuration does: an edited one survives an upgrade, and its router may fill `model` by other means.
