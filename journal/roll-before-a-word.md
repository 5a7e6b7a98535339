# A router without an answer calls the roll before it takes a word

**The problem.** Such a router went by its silent contacts. So `accept-losses --force` covered routers that only it could not reach ([2288](bugs/2288-word-covers-a-contact-that-only-its-router-misses.md)), and missed the lost that it never knew ([2284](bugs/2284-word-misses-routers-its-disk-never-knew.md)).

| Option | Outcome |
| --- | --- |
| Cover all but the routers that were [heard of since the boot](counting-before-the-first-count.md) | It mends 2284. But routers that have an answer pass on no tags, so a word just after one reboot covered two that were cut off later |
| Every router without an answer passes on tags | It mends 2288. But the tags never get fewer, so a word missed routers that had booted and were gone again |
| The same, with tags that age | Not built. It adds up to 500 bytes to the beats of every small side that refuses, which is when lines are full |
| Leave out the contacts that a peer has named as its links | Not built. A reply names two links, about once a pass, and none behind NAT |
| Confirm at once, and widen the word as routers answer | Not built. A router that is lost in between is covered, and the disk would hold the narrow word |
| **Ask who is there, and then confirm** | Taken. It sends nothing unless such a word is given |

**How it knows that it is complete.** Each router adds itself as *answered*, and its working links as *awaited*. Once none is awaited, no link leads out of the set. Routers of `b1624841` stay awaited, and a word that would cover any contact is then [refused](bugs/2288-word-covers-a-contact-that-only-its-router-misses.md#behind-the-former-release).

**What failed on the way.** Just after a boot a router's links may not yet lead to all who are up, so a call must also have found more routers than it has live contacts. With only that rule the test on real processes failed: the router had just been told the addresses of the dead, and had not tried them. It now probes its contacts during the call.

**Measured.** The simulator gives its words without a call, so that no seed is redrawn. A build that makes the call played 2,400 [dense histories](recorder/dense_labels.py), from 2560000 and 2562000, the first half before it probed its contacts. The checker convicted six, all of which it also convicts without these changes: see [2343](bugs/2343-a-partition-that-looks-right-is-convicted.md). None said `whole` falsely.

**Limits.** The tags are exact up to 255, and a side of 512 or more leaves them out. There a call only [seeks the silent contacts](bugs/2288-word-covers-a-contact-that-only-its-router-misses.md#large-sides).
