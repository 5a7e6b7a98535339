# 3240: packets that came twice cost a minority its answers

Status: fixed, for repeats of a router's last 512 prompt replies.

**Found by** a model running [the full audit](../audit.md#the-unfinished-run-at-7371e567).

**How it showed.** In `slow-links`, six of 16 routers stop hearing the rest. They refused their fourth id and all later ones, with "too many routers failed during the pass for its bounds to hold". No answer was wrong.

    go test ./audit -v -full -seed 824344954 -run 'Promises/^slow-links$'

**Cause.** That scenario repeats 3% of the packets, up to two epochs later. Since [2302](2302-counts-of-one-behind-a-late-network.md), a reply that takes over an epoch shows a slow line to a larger side, and a minority then refuses.
A repeated reply passed for such a one, and so did the reply to a repeated probe, even from the minority's own routers.

**Fix** (`prompt_replies.go`). A router keeps a mark of the peer and the probe for each reply that came within a slot. Another reply of that peer to that probe is no late one, unless the router was alone in the last slot.

| Version | Outcome |
| --- | --- |
| The mark also has the time of the reply | No better, since a repeated probe draws a new reply |
| A router that is alone ignores repeats too | One of five that lost 97% amid repeats counted only itself in 123 of 150 seeds, for 70. As taken, those seeds give the same totals as before |

The checker convicts those 70 because it takes any repeated reply to have reached the router, even one that the envelope drops. One seed was traced to that.

**Test.** `TestPacketsThatComeTwiceCostAMinorityNoAnswer` in `mixing` fails without the fix, for replies and for probes.
In 30 simulated seeds of the audit's history the minorities lost 90 ids of 90 from their fourth before, and none after. The answered share went from 75% to 86%.
On real processes the command above failed before, and passes with 220 of 220 calm answers.

**Cost.** Up to 2 KB of memory, and no bytes on the wire.

**Left.** The marks reach back about five epochs in a small mesh. An older recording still passes for a late reply, as 2302 says.
