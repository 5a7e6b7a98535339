# Whose silence does an outage explain?

**Problem.** A router that asks in vain is out, unless those whom it asked had failed. [Wary passes](wary-passes.md) judged that by a fall in the count, which says neither who went nor when.
So they missed an outage of the few that can be dialed ([369](bugs/369-the-few-open-routers-fail.md)), and after any other they doubted every ordinary blackout for eight ids. On the real day's lines a crash of a tenth left 28% answered.

| Option | Result |
| --- | --- |
| Doubt every silence | The real day answers 2.7% at 200 routers, and nothing at 1,000 |
| Take 24 probes in vain for proof on a side of 128 or more | Landed first. The second column below. `open-routers-pause` overlooked a router in 3 of 30 seeds, for 1 |
| A router that is back asks its old links whether they were alive | Not built. Most doubts in our traces were of routers still on a poor line, or just back as the pass ran, which could have asked nobody |
| The mixers average, for each slot, the share of their picked links that failed | Chosen |

The mixers' links are a sample of the very routers that others ask, and each is dated. Only a silence that is under way at such a slot needs more proof. No count of the label is read, so the rules for old falls, relapses and overfull mixers went.

Answered share at 10,000 routers and 40 s, on seeds 8100 and 8101, whose traces guided the change. No answer was wrong. A minority's first three ids, and its two after the heal, are refused by design: that leaves 97% and 89% for the cuts.

| Day | `612102d` | 24 probes | Falls by slot | B/s, first and last |
| --- | --- | --- | --- | --- |
| A tenth crash | 28, 28% | 100, 91% | 100, 100% | 335, 272 |
| A scattered tenth is cut off | 35, 35% | 91, 95% | 97, 97% | 339, 283 |
| A region is cut off | 46, 42% | 78, 86% | 89, 82% | 340, 314 |
| A quarter reboot | 12, 24% | 100, 88% | 100, 94% | 351, 286 |
| The real day | 100, 95% | 100, 95% | 100, 100% | 246, 239 |

Three smaller changes came with it.

| Change | What it gained by itself |
| --- | --- |
| A router's own doubt carries its history, and the mixer judges that | The lost id of the real day above: routers behind one uplink came back during a pass, and doubted themselves by their own side's measure ([870](bugs/870-returning-uplink-costs-an-id.md)) |
| Only asks that were sent are evidence | [871](bugs/871-unsent-asks-prove-a-dead-line.md) |
| The test of 12 echoes is deleted | A poor spell that reaches into an epoch is now a blur, so it told apart two cases that need not be. Not measured apart; `very-poor-line-before-the-epoch` went from 12% to 43% with both |

**Wrong guesses.**

- We kept the old odds, in which each probe of a large side counts in full. Three of 20 seeds of `open-routers-pause` still overlooked a router: 42 probes in vain passed for proof with 58% of the links failed, since most other contacts had never answered. Counting four probes as one mended those, but doubted each ordinary blackout at the moment of a cut: a region's cut at 1,000 routers cost the majority 7 ids in 15 seeds, three of them running. It still overlooked a router in 1 of 30 new seeds.
  A probe now fails with the larger of √f and 2f, and any fall is taken for a large one where most of the judge's links are behind NAT. With a judge's own rule for searches deleted too, the same seeds lose 6 ids, at most two running.
- In one of those seeds a few routers had kept each other company, under a winner of their own. After a fall of over half that is no proof for three slots.
- A mixer first counted its own start as a failure of all. A launch then explained the silence of any joiner. It now gives the share of its first probes that went unanswered.

**Limits.** The measured share is low, by up to half: a router that has lost beats skips its turn. A crash of a tenth showed as 4 to 6%, so it may count as no fall. Twelve asks in vain are then proof, as on a calm day.
We did not lower the threshold of 5%, because two dark mixers of 64 would pass it. The side of under a quarter of a small mesh, which doubts those it found late, still goes by the last answer's usual count.

**Cost.** One to 24 bytes in each half.
