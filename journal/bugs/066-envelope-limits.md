# 066: the envelope's fixed limits drop good packets

Status: open, tried.

**Found by** a model testing the packet format ([packet-format](../packet-format.md)).

**Rate.** Once stale packets from many addresses have used up a contact's replies, a joiner with a wrong clock gets none. The replay filter first took a new packet for a repeat after some 26,000 in half an epoch. A process that has sent 2³² packets to strangers sends no more.

**Cause.** Each limit bounds memory or replies, or keeps a nonce from repeating.

| Limit | Tried |
| --- | --- |
| The replies | Half of the burst is now kept for a process's first packet in two epochs. Recordings of 500 processes no longer stop a joiner's first probe, where 25 did; by arithmetic it takes 1,200. No rule can do without a number: a first probe with a wrong clock reads like a recording, and the replies to those are promised to be bounded |
| The filter | An exact set was measured: 32 MiB for one form's seven pages at 200,000 packets each, against 0.4 MiB. Running out of memory is worse than losing packets under a load that only members can cause |
| The nonces | Not built. At the 0.6 such packets a second that 100 processes each sent, they last for over 200 years, and the status then asks for a restart |

**Test.** `TestRecordingsOfHundredsOfProcessesSpareAJoinersFirstProbe`, and the three in `internal/envelope/open_test.go`, expected to fail.
