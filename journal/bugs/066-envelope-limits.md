# 066: the envelope's fixed limits drop good packets

Status: fixed, but for a limit: recordings of 1,200 processes can keep out a joiner with a wrong clock.

**Found by** a model testing the packet format ([packet-format](../packet-format.md)).

**Rate.** Once stale packets from many addresses have used up a contact's replies, a joiner with a wrong clock gets none. The replay filter first took a new packet for a repeat after some 26,000 in half an epoch. A process that has sent 2³² packets to strangers sends no more.

**Cause.** Each limit bounds memory or replies, or keeps a nonce from repeating.

| Limit | Tried |
| --- | --- |
| The replies | Half of the burst is now kept for a process's first packet in two epochs. Recordings of 500 processes no longer stop a joiner's first probe, where 25 did; by arithmetic it takes 1,200. No rule can do without a number: a first probe with a wrong clock reads like a recording, and the replies to those are promised to be bounded |
| The filter | An exact set was measured: 32 MiB for one form's seven pages at 200,000 packets each, against 0.4 MiB. Running out of memory is worse than losing packets under a load that only members can cause |
| The nonces | Not built. At the 0.6 such packets a second that 100 processes each sent, they last for over 200 years, and the status then asks for a restart |

**Test.** `TestRecordingsOfHundredsOfProcessesSpareAJoinersFirstProbe`.

## The three causes

| Limit | Fix | Before | Now |
| --- | --- | --- | --- |
| The replies | The last half of the burst goes to the processes that have waited longest, where it went only to new ones | Amid recordings of 25, 100 or 500 processes, a joiner got one reply and none after | At least two thirds of an even share |
| The filter | A page holds a bit for each counter of each sender, 64 to a word, so its size follows the senders and not their packets. The filter takes only what is past 3,584 words | A new packet was taken for a repeat after 30,903 | None of 200,000 from one sender, or of 100,000 from 2,000 |
| The nonces | At half of them the node starts again in the same process, with a new id | It needed a restart | |

The tests are `TestRecordingsGetNoMoreTurnsThanAJoinersRetries`, `TestNoNumberOfDatagramsMakesANewOneARepeat` and `TestNoNumberOfSendersLetsADatagramInAgain` in `internal/envelope`, and `TestADaemonMakesWayBeforeItsNoncesEnd`.

**Cost.** A full page takes about 70 KiB more. Two clones of a running machine, which share an id and its counters, now lose each other's packets at a common peer.

**The limit.** A first probe with a wrong clock has the same bytes as its own recording, and the replies to recordings are promised to be bounded. `TestAWrongClockGetsThroughAmidStaleDatagramsFromEverywhere` is expected to fail.
