# 4011: routers listed different outages, for good

Status: fixed, but for one case.

**Found by** a model that used the system as an operator would, on real processes.

**Cause.** The fix of [921](921-a-minority-lists-itself-as-a-past-loss.md) hid every loss that began and ended with one of the router's own times on a minority. An outage that helps to take a side under half, and whose end lifts it again, has just those times.
Of 21 routers, seven failed, then three of north, and an id later three of west. When north's came back, only they listed north's fall: 4 runs of 4.

**Fix.** A loss is taken for the router's own cut only if the router did not itself serve the answer that showed the fall, if the coinciding losses together are as large as its side, and if a side of over half saw them in the cut's second half.

| Option | Outcome |
| --- | --- |
| Hide nothing | The least code, and one list everywhere, but it brings 921 back |
| Only the mark of a witness | Fails for a router that missed the one id and has the fall from a peer |
| Only the sizes | Fails for an outage that is larger than the side that it leaves |
| Those two | Fails for a large outage whose fall the router missed |
| Also the region that most of the side was in, by argument | A new stored fact, and fails if that region is the one that fell |
| Also a flag from the peer, by argument | A change of the wire |
| Also the time of the loss's last reading, chosen | Needs nothing new: only answers of over half give readings, so a peer that was under half too has none from late in the cut |

**Cost.** A side that has routers without a region, or in regions too little hit to be listed, is larger than its losses. It then lists them in `past` beside its `cut_off`, which is true and says one thing twice.

**Left.** An outage is still hidden if it is larger than the side the router also missed every answer of over half that showed it, and the time under half was shorter than what it had missed, which is four epochs at most. The cut is then dated by the label, so its second half begins too soon. The expected failure is `TestOpenALargeOutageThatARouterMissedIsNotTakenForItsOwnCut`.

**On real processes,** all 11 routers then agreed in 11 runs of 11. Five of those had north's fall in an answer of the larger side, which the bug needs.

**Test.** `TestAnOutageThatNearlyCoincidesWithARoutersOwnCutStaysListed`. The third condition was added later, and its two cases were not played on real processes.
