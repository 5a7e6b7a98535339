# The code against what it relies on

The release was read against its sources, and each doubt was tried on the released binary where that was possible, mostly in
network namespaces with 4 s epochs. Manual pages are those of Debian 12 (man-pages 6.03, systemd 252). RFCs 1122 and 7539 (which 8439
replaces) and the kernel's sources were read only in excerpts. Nothing ran on JFFS2 or UBIFS, under a real power cut or a suspend, or
under procd or systemd as init.

## UDP

| Source | It says | The code | Outcome |
| --- | --- | --- | --- |
| RFC 1122 3.3.4.2; ip(7) `IP_PKTINFO`; ipv6(7) | A reply should come from the address that the request went to | Left the source to the kernel. A router behind a stateful firewall that dialed a contact's loopback address received nothing, on IPv4 and IPv6 | **Fixed**: `sources.go`, below |
| The same | | A first contact that listed itself as 127.0.1.1 heard itself from 127.0.0.1 and never founded the mesh | **Fixed**: `wire.origin` |
| socket(7), send(2) | The send buffer is bounded and capped by `wmem_max` | Kept the default, which 256 small datagrams waiting for ARP fill. With 400 dead neighbours as contacts, 5,251 of 7,123 sends failed in 15 s | **Fixed** in part: none failed with 1 MiB, but 1,837 of 4,447 with the 208 KiB that a small `wmem_max` would allow. With 48 s epochs none failed either way |
| udp(7) | Even an unconnected socket gets errors for earlier sends | Treats any read error as passing | Matches. This kernel reported none after a port unreachable |
| udp(7), ip(7) | Any error may come from a send | Drops the datagram and names the error. `EPERM` and `ENETUNREACH` showed as `cannot_send`, and the node came back | Matches. But an unresolved name was sent to as 0.0.0.0:0 and blamed on the system: **fixed** |
| send(2) | `ENOBUFS` is rare; a full device queue drops silently | Never waits, and counts on no report of loss | Matches |
| udp(7) | A long datagram is cut to the buffer | Reads one byte more than the limit | Matches; now tested |
| socket(7) | `SO_RCVBUF` is capped without an error | Asks for 1 MiB | Matches; now documented. Overflows are not counted |
| Go's `net`; ipv6(7) `IPV6_V6ONLY` | Go sets the option itself; IPv4 peers appear mapped | Unmaps every address | Matches |
| ipv6(7) | A link-local address needs a scope | Refuses one with a zone as a contact; the protocol's addresses have none | Documented as unsupported |
| ip(7) `IP_MTU_DISCOVER` | The default fragments to the known path MTU | Sends at most 1,280 bytes. Two nodes agreed over a link with an MTU of 68 | Matches |
| ip(7) `IP_FREEBIND` | An absent address cannot be bound | Exits with the cause and is restarted; a running node outlives the address's absence | Kept: the option would hide a mistyped address |
| clock_gettime(2) | Only `CLOCK_BOOTTIME` counts a suspend | Uses it; Go's timers only wake the loop, within E/64 | Matches |

A firewalled peer needs every datagram from the address that it dialed, not only replies, so the node remembers that address
for each of 64 recent peers. The first version used it until the peer had been silent for E/4. Twelve routers with two
addresses each then had the route to all the dialed ones withdrawn at once, and two epochs counted 11: a wrong answer that the release, which
never used those addresses, does not give. Now the remembered address and the kernel's take turns once a beat is overdue.
In 14 runs, four with half the routers on the release, every count was 12, and the event cost each router up to about three answers. With one of
the twelve behind a stateful firewall and 1.9% loss, all 624 answers of two runs counted 12; on the release that router never got an answer.

## Files

| Source | It says | The code | Outcome |
| --- | --- | --- | --- |
| fsync(2), rename(2), renameio 2.0.2 | Rename is atomic; the library syncs the file and not the folder | Syncs the folder | Matches, by strace |
| fsync(2) | A folder's own entry needs its parent synced | Did so only for a folder that it had made, and both packages make it beforehand | **Fixed**: the first write syncs the whole path |
| fsync(2) `EIO` | A sync can fail after the rename | Refused a key step that then took effect at the next start, with `EIO` injected | **Fixed**: the keys in use are rewritten, as the record was. A restart before that still brings it in |
| renameio `WriteFile` | Copies the old file's mode | A world-readable `keys` stayed so | **Fixed** |
| systemd.exec(5) `StateDirectory=` | Owners inside a rightly owned folder are not mended | Took `EACCES` or `EIO` for damage and set a sound record aside for good | **Fixed**: it keeps its name until it is next written |
| Our own manual | On a full disk changes are refused "until it can save them" | Never tried again to make a folder that had failed at start | **Fixed**, unless the folder turns up with files in it |
| renameio | Temporary files are `.NAME` and digits | Removes those at start | Matches |
| flock(2) | Over NFS an exclusive lock needs a file open for writing | Locks the folder, which cannot be | Not tried; a router's flash is local |
| Linux `jffs2_dir_operations`, `ubifs_dir_operations`, `ovl_dir_fsync` | All three can sync a folder; an overlay follows one that was copied up after it was opened | Syncs through the descriptor that holds the lock | Matches; the overlay is now tested |

## The cipher

| Source | It says | The code | Outcome |
| --- | --- | --- | --- |
| RFC 7539 section 4; XChaCha draft 03; x/crypto | A nonce must never repeat; 192 random bits allow 2⁸⁰ messages | Has 127 random bits for each run, so that figure does not apply | Matches by its own sum: S starts and Q packets give S·Q/2¹²⁷. Ten years of 4 million routers are 2^34.3 and 2^52.2, so 2⁻⁴⁰ |
| CFRG AEAD limits draft, December 2025 | No limit on messages; v forgeries of L blocks succeed with v(L+1)/2¹⁰³ | L is 75, and up to four keys are tried | Matches: 2⁻³¹ for ten years of 100 Mbit/s at every router |
| getrandom(2); Go's `crypto/rand` | Blocks until the kernel is seeded; `/dev/urandom` before Linux 3.17 | Draws the id and the counter from it | Matches. A cloned running machine would repeat nonces; documented |
| | | The counter starts under 2⁶³, and the replay window moves only for authentic packets | Matches |
| | | Two of 4 million live nodes share an id with a chance of 4 in 10 million | Not handled |
| | | A contact that echoes is taken for the node itself, which then founds a mesh of one | Not fixed: a NAT that loops back looks the same. Documented |

## Prometheus

| Source | It says | The code | Outcome |
| --- | --- | --- | --- |
| Exposition formats | One group for each metric, unique series, three escapes, a final newline | Does all four | Matches |
| Naming | Base units, `_total`, `_info`; a sum or average over all labels should mean something | `bound` and `field` break the last | Kept, since queries rely on them |
| Our own help texts | | The counters of send errors, stalls and flash writes were never set, so always 0 | **Fixed**. Tests had checked only a stand-in node's |
| `promtool test rules` | An absent series ends an alert | A refusal resolved `TidepoolPartition` in the middle of a cut | **Fixed**. `TidepoolRegionDrop` still lapses: a dead node's last figure would hide a drop |

## procd, systemd and dpkg

| Source | It says | The code | Outcome |
| --- | --- | --- | --- |
| Go's `os/signal` | A write to a broken standard error ends the process | Died with status 141 at the first line after its log's reader had gone | **Fixed** |
| procd `instance.c` | A retry count of 0 means for ever; SIGKILL follows SIGTERM by 5 s; `file` and `netdev` restart on a change | Relies on all three | Matches |
| procd `instance.c` | An unknown `user` is ignored | Would run as root if a full flash kept the user from being added | It now logs that |
| Our own manual | The page's port defaults to 7442 | Passed `:`, a random port, if the option was removed | **Fixed** |
| Linux commit c427bfec18f2, as others cite it | `SO_BINDTODEVICE` needs a capability before 5.7 | Binds the page as an ordinary user | Documented |
| OpenWrt `sysfixtime` | At boot the clock jumps to the newest file in `/etc` | Takes any year from 2025 on as set, so such a router votes on the time | Documented only |
| OpenWrt `done` | At a first boot the overlay moves to flash in `S95done` | `S95tidepool` sorts after it | Matches |
| systemd.exec(5), systemd.service(5) | Credentials, dynamic users, address families, restarts | | Matches |
| dpkg(1) `DPKG_ROOT`; the scripts that debhelper writes | Paths take the prefix; systemctl's failures are ignored | A purge for another root deleted the host's data folder, a failing systemctl failed the install or removal, and an aborted removal left the node stopped | **Fixed**, and tried with stand-ins for systemctl |

## Wrong guesses

- That `stop` then `start` in the OpenWrt `postinst` races with the old process. procd keeps a stopping instance and starts the new one when it has ended.
- That an overlay would lose the folder's lock when it copies the folder up. It does not.
- That `by`, a PromQL keyword, could not be used as a label in a query. It can.

## Another packet format

Such packets counted as junk and raised no problem. They now have their own cause and problem, `other_format`. One random
datagram in 18 claims another format, so the problem needs two in a row that agree, with no junk from that address since.
Authentic messages that cannot be decoded raise `malformed`.
