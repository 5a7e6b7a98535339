# 1412: two seconds of full cores multiply the packets

Status: open.

**Found by** a model reading [the logs of 300 machines](../rig.md#which-doubts-stand-on-300-machines), where a result that came during the next hand-in began a storm.

**What is known.** `open/squeezed-hand-in.json` takes 85% of every core for 2.4 s. With 2,400 routers, on seed 35100, that half epoch had five times the calm packets, most of the extra ones beats, doubts and probes, and three ids were lost.
Since [a stalled router is no longer doubted](../sick-machines.md) it is four times and one id, and 4% of the routers refuse the next two.
The flood comes late to everybody, so all stand for election and ask their links at once. The budget lets them, since it is over twice what a calm router sends. That part is inferred from the kinds of packet.

**Not tried.** Holding back a result from E/40 before an epoch's end until the hand-in is over.

**Test.** `TestOpenMissingAnswer/1412-` is expected to fail.
