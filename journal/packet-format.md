# Packet format 2: bound to recipient and time, in fewer bytes

**The problem.** Format 1 (mark, 64-bit sender, 64-bit counter, tag: 33 bytes) proved only that a member had once sent the packet.
A recorded welcome set a rebooted router's clock, and a recorded 50-byte request drew 1 KB to any address. The envelope was also
a quarter of all traffic. The tag (16) and the sender (8) had to stay, so 27 bytes leave 24 bits for everything else.

What makes binding hard: the protocol sends to addresses, often of mixers it has never heard; a forwarded or multi-homed router
does not know what was dialed; a router behind port-per-peer NAT has a new address for each peer; a clock may be years out.

## Options

These were worked out on paper; only the last was built.

| Option | Bytes | Why not |
| --- | --- | --- |
| Recipient and time in the clear | 45 | Bytes |
| The dialed address, implicit, in every packet | 27 | A router that does not know the address cannot even tell the packet from junk, so it cannot learn it |
| The recipient's id, implicit, in every packet | 27 | A handshake before every first offer: a round trip more in each round of mixing |
| Id and a short counter as the whole nonce | 27 | Ten years have 2·10¹⁰ starts, so a dozen pairs share an id, and their counters overlap |
| AES-SIV, with no nonce | 25 | Not in Go's libraries, and the routers have no AES instructions |
| No sender between routers that know each other | 19 | Found by source address, so a NAT's rebinding loses packets. Worth trying for beats |
| **Two forms** | 27 and 33 | |

The **short** form goes to a process heard within an epoch. Its id and the half-epoch are in the nonce but not on the wire. That
binds the packet, and it also shrinks the pairs that could share a nonce to those sent to one router in one half-epoch, which is what lets
a 20-bit counter do. When the counter comes full circle, any period that it may have seen gets the long form, so a clock that goes back repeats nothing.

The **long** form opens anywhere, and carries a keyed 24-bit check of the address and the time. It must fit the 33 bytes that a
600-byte path leaves, so the counter is 32 bits. A router that cannot match the check holds the packet and asks the sender where it sees it. That costs one
round trip for each of its addresses, and nothing after; a joiner's first probe settles it without asking.

**The price.** The chance of one repeated nonce, among 4 million routers in ten years, rises from 2⁻⁴⁰ to 2⁻²⁵. Each byte more would give 8 bits back.

**Measured** on 100 processes over one 40 s epoch: 43,544 short and 2,256 long datagrams, 27.3 bytes on average. A large mesh meets more strangers,
so the simulator charges 28, which allows one long in six. That share has not been measured.

## What I got wrong first

- Falling back to the long form after any unanswered send. A mixer sends a receipt and then a result, neither of which is answered,
  so every result to a router behind NAT would have needed the question. Now a peer must be silent for E/8, and the first try is still short.
- Answering every unbound probe. Replies come out of the protocol's budget, so a recording could have silenced a router. They now have an allowance.
- Giving a probe with the wrong time only a greeting. On real processes with 15% wrong clocks, 3 routers of 40 stayed hours out and uncounted.
  Their only contacts had wrong wall clocks too, and a greeting brings no more contacts to outvote those. The simulator, having no envelope, passed.
  Now the prober echoes the greeting with its own time, which proves the probe fresh without a shared clock, and gets the full reply.

## Crowds and recordings

Measured on one real process on loopback, by `cmd/tidepool/crowd_linux_test.go`. No packet grew.

| Case | Before | After |
| --- | --- | --- |
| 20,000 recorded Welcomes, played five times | 100,000 replies | 0 |
| 20,000 packets, played again at once | 20,000 accepted again | 0 |
| 600 stale probes from one address | 600 replies, and the next joiner got none | 48 |
| Then 1,000 joiners with wrong clocks, all greeted before any vouches | | All answered in full; 3.6 MiB |

**Welcomes.** Every long Welcome drew a vouch, since the prober could not tell whether it answered a probe of its own. Charging vouches to the allowance would let recordings
stop a joiner, and allowing one for each probed address would let a forged source take that one. Now the probe's mark takes the place of the time in the Welcome's check, so the prober can tell with no clock.
As it now judges freshness itself, the vouch gives the probe's time. It used to give the present, which the greeting had often just changed, so the probe did not fit and got no full answer.
`TestRecordedPacketsAreWorthless` took received packets as the proof that a recording had arrived; those Welcomes are now rejected, so it counts both.

**Nonces.** A second lap of the long counter would repeat about one nonce, and a new id would have to be told to the protocol. So a process that has used them all
stops sealing long datagrams and counts send errors. Recordings can take only the first half, which at 600 an epoch of 60 s takes seven years.

**The allowance.** By address alone, forged sources escape it; by sender alone, so does a tap at a seed; by host alone, one outsider shuts out its neighbours behind a NAT. It goes by all three.
A datagram that proves genuine is refunded, so the total bounds recordings and not joiners. Held datagrams are bounded by bytes: 32 of them were too few for a crowd, and for a new mixer behind a port forward.

**Marks.**

| Option | Why not |
| --- | --- |
| A window of counters for each sender | The table of senders has the same limit, and one counter serves all recipients |
| An exact set that refuses when full | A cliff, and over 16 bytes an entry |
| Bloom filters by time of arrival | One that is full blocks everything for two epochs |
| **A page for each form and period of sealing: 256 exact marks, then a 64 KiB filter** | Never forgets early, and a full one is out of use in half an epoch. At most 0.9 MiB; a few KiB on a router that does not mix |

## What is left

A process that restarts at the same address misses short packets, other than probes, until it speaks or E/8 has passed.
A short packet under a wrong key cannot be told from one for another process, so both count as `misdirected`; probes still give `wrong_key`.
The simulator models the window, the allowance and the vouch. It does not model the question about an address, the two forms or the marks, so it delivers repeats that real routers drop.
A thousand joiners behind one IPv4 address get in 300 to a round trip.

# Format 6: the struct is the layout, and can grow

**The problem.** Every release had split the mesh. A message could gain a field at its very end, but then could not read the older, shorter one; nested parts could not grow at all, and an unknown kind raised the problem `malformed`.
Each layout was also stated twice, as a struct and as a method that walked it, and the label had a second coder of its own.

| Option for growth | Cost while unused | Why not |
| --- | --- | --- |
| A number and a length for each field, as in Protocol Buffers | About a byte a field | A beat has 17 bytes and 20 fields |
| Nested parts grow at the end of the message | None | A field of a list's items becomes a second list |
| A length before the parts that may grow | A byte each | One must guess today which those are |
| **Every struct ends with a flag, which announces added fields behind a length** | A bit each | |

Flags share bytes across nested structs, a list's count takes only the bits that its limit needs, and trailing zeros are not sent. That more than pays for the bits.
On the real day at 3,000 (seed 16000), an answer went from 4,497 bytes to 4,466. Mean bytes of a packet with its 56 of headers: welcome 108.5 to 103.6, result 303.9 to 301.9, hand-in 86.0 to 83.9, reservation 90.7 to 86.5.
A side's list of falls is about 5 bytes longer, since it now travels as it is held.

**Behaviour is the same.** The format was first built on [ties](ties.md), where this and the next table were measured. Traces of 150 routers on the real day, old against new with the sizes left out, agree for 116,468 lines. They part where a message that is sent in fine pieces needs one fewer.

| Walking the structs | Share of the simulator's time |
| --- | --- |
| A method for each, as before | About 4% |
| `reflect.Value` for each field | 15% |
| **Offsets that reflection works out once** | 10% |

I had guessed 2.5% for the second, from a packet's cost at 100,000 routers, where cache misses hide all else. Generated methods would be quickest, but are 700 lines that can go stale.

**Several messages in a datagram** cost one byte each: a first byte from 0x80 up is a length. A kind for bundles would have cost four for two.

**What can still split a mesh:** a change to what a field means, to a hash, to the envelope, or to the bytes that `internal/tally` makes of the same questions. An older router does not carry a kind that it cannot read.

## Not begun

Speed work waits for the known wrong answers, so none of this has been built. The gains are estimates, for an answer of 4,466 bytes at 3,000 routers.

| Change | Gain | What it needs |
| --- | --- | --- |
| No sender's id between links | 8 bytes in each of 28 beats | The id again after a silence, for a NAT that has rebound. **The envelope cannot grow, so this must come before format 6 is released** |
| A result as its difference from the last | Up to the candidate's 200 bytes | The hand-in names the result that its sender holds |
| Sending several messages in a datagram, which routers can already read | 55 bytes for each that shares one | The simulator's counts and the envelope go by a datagram's first byte, and must use `wire.KindOf` |

The simulator no longer lists messages with riders apart, since their first byte is now the plain kind.
