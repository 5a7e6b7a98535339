# 2312: a last surviving router does not answer for itself

Status: fixed for a router that has been in the mesh for E/6 on a good line. One that loses the mesh sooner still refuses, as in [806](806-lossy-joiners-count-themselves.md).

**Found by** the model that mended [sick machines](../sick-machines.md).

The last router of a mesh keeps searching for peers, and has no answer when the run ends. At `b1624841` that was 4 of 30 seeds.

**Cause.** The survivor had joined 0.77 E before the rest went, just after a crash. Its probes of the dead passed for loss, so it stayed fresh for a whole epoch, and a fresh router that loses the mesh never answers.

**Fix.** A joiner also judges its line by its probes of contacts that were answering, to which a dead one adds at most one. If under one in eight is lost, the usual E/6 applies.

| `swarm:3400250`, 120 seeds | Before | After |
| --- | --- | --- |
| The survivor does not answer | 10 | 0 |

**Cost.** No packet. It was not run on real processes.

**Test.** `TestDeadContactsDoNotKeepAJoinerOnAGoodLineFresh` in `sampling`.
