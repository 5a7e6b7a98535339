# 2721: a joiner drops the addresses of the mixers that it is told of

Status: fixed. It gave a wrong count, and was a cause of [2303](2303-results-that-overlook-a-router.md), [2304](2304-single-wrong-simulations.md) and [2306](2306-a-joiner-drops-the-last-address.md).

**Found by** a model playing `swarm:3401794` on 100 seeds from 5500000. Seed 5500091 served 11 for 12, and overlooked the same router in three more ids.

**Cause.** A router behind NAT joined amid 75% loss. The only replies that it got named no contacts, since they answered the asks of a proof of silence. It volunteered as mixer, was told of seven other mixers, and forgot them with the pass. Both of its seeds then crashed.

**Fix.** A fresh router keeps every mixer that a message of a pass names, as it did those of its hints. A joiner's asks for a proof also want contacts.
The first by itself turns that seed right, with the same draws until the crash.

**Cost.** Five contacts in a few more replies to a joiner.

**Test.** `TestAJoinerKeepsTheAddressesOfTheMixersThatItIsToldOf` in `protocol`.
