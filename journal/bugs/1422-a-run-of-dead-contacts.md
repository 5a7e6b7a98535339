# 1422: a sound router is left out after a region is cut off

Status: open, traced only in part. The checker finds a wrong count in two ids.

**Found by** a model measuring [the long list](../long-list.md): `region-cut` of the bad days with 3 epochs, `--epoch 48s --seed 36011`, at `c5666081`. The majority lacks router 8671, which is on a clean line behind NAT.
The first wrong id was sealed in a first attempt with no listed doubt, so no list had a part in it. That build lacks [the firm proof](../firm-silence.md), which may mend this; another build redraws the seed's luck.

**The trace.** 36% are cut off at 2.2, with both of the router's links. From 2.27 it sends 21 probes, and none arrives. Its search then waits out the slot (`pauseAfter`). At 2.36, six of its next twelve are answered. It hands in and gets a receipt, but is neither counted nor doubted.

**Guesses, neither checked.**

- `strandedChance` takes the probes as independent, but a search sweeps neighbouring places of the table. A welcome lists kin first and the rest in the table's order, so runs of one region may be handed on. A sweep with a stride would break them up.
- 21 probes in vain are proof among 6,300 routers if the mixers put the fall under 27%. Routers that have lost links seldom mix, so they may have.

**Test.** None.
