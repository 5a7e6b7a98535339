# 043: a minority missed its fourth id if most of it failed just before

Status: fixed. The fourth ids that a minority still misses are counted under [55](055-swarm-refusals.md).

**Found by** a model running the audit's `moves` ([fourth-id-on-real-processes](../fourth-id-on-real-processes.md)), and in a second form by one running `blackouts`.

**How it showed.** In every seed, a minority refused an epoch if most of it had died, or all of it had booted, in the E/6 before that epoch began.

**Cause.** A new minority answered only through a mixer that had been calm for all 14 slots of the history, two of which lie before the epoch.

**Fix.** That wait served two ends, which are now met apart in a mesh of up to 640.

- The pieces must have met. Each router there knows all that can be dialed, and one with few live contacts probes them all in nine slots. So nine calm slots under one winner do, as they do for a cut that heals just before an epoch.
- A router that was still searching must not be judged out. So a candidate that lacks the 14 slots is marked early, and every mixer then doubts whoever is out and has not slept.

The wait of four ids since the last answer stays. A larger mesh still needs the 14 slots, since nobody there can probe all routers: such a failure counts as a new cut.

**Test.** `TestStrictLimit` in `internal/lab/sim` plays both forms under 20 seeds. All 40 failed before. The audit's `blackouts` passed once on real processes, under its default seed.

**Cost.** One bit in a candidate. I drew runs with a cut and, around the start of the fourth epoch, a crash, restart, pause, second cut, heal or burst of loss. Over half had NAT or the real day's lines.

| Routers | Runs | Fourth id refused, before | After | Wrong or overlooked, before and after |
| --- | --- | --- | --- | --- |
| 7 to 24 | 1,500 | 839 | 472 | 0 |
| 40 to 120 | 200 | 118 | 70 | 0 |

Many of those faults reach into the epoch. Of 42 runs on sound lines in which the crash or restart was over before it, none refused.

**Not taken.** [A wider patch](../patches/small-minority-answers-early.patch), against `d0d032c`, answers after five slots and drops the four ids too, where at most 24 routers are lost.
It showed no wrong answer either. But it compares a number of answering contacts with a count, and a counted router behind NAT can make up for one that is missed. No promise needs it; see [79](079-overload-and-loose-floors.md).

**A regression of the fix.** A shaken mixer could issue its early candidate ahead of a calm one's, and so cost an id: 6 of 64 seeds of `TestRace/joiners-fill-a-former-minority`. An early candidate now waits about 20 rounds.

**Other causes remain.** Two of 3,925 new swarm scenarios at `1ec73af` still miss a fourth id: 7373400273 and 7373700317. They were not traced, and count under [55](055-swarm-refusals.md).
