# 021: the bound failed if a family crashed at once, and its routers' doubts were lost

Status: fixed.

**Found by** a model searching for holes in [the bound](../bound-holes.md), which then listed it as an assumption.

**Cause.** No watcher knows a family that has sent no copy. Its routers gave six doubts within three hops, and never again.

**Fix.** They give six more at E/15, as their [last word](../wary-passes.md#the-last-word). If 2% are missing they give three more to links that pass on a [canvass](../canvass.md), whose mixers have then lived to converge. One doubt must still reach the seal: a fault that follows each of them, however late, cannot be beaten.

**Test.** "A family crashes, and none who are sent the first doubts gets them" in `TestAFamilyFails`: 10 of 12 seeds wrong at `3d43e06`, and none now. It was not run on real processes.

**Wrong guess.** We first crashed all holders, as the old record has it. That stopped 11 of 12 passes before their seal, and tested nothing.

**Cost.** That of the last word.
