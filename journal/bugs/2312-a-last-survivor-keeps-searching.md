# 2312: a last surviving router does not answer for itself

Status: open, not traced.

**Found by** the model that mended [sick machines](../sick-machines.md).

The last router of a mesh keeps searching for peers, and has no answer when the run ends. At `b1624841` that was 4 of 30 seeds.

**Test.** None. `tidepool-lab sim swarm:3400250 --seeds 30` gives the rate.
