# 3040: copies of a lone founder's disk were taken for new at their second boot

Status: fixed.

**Found by** the model that mended [135](135-clones-make-up-minority.md), in simulation. Nine copies of a lone founder's disk booted before their lines came up, and then made a mesh of ten. Seven lost power and came back, and the ten said `partition` for good.

**Cause.** Each had answered `whole` for itself, and so no longer greeted its links. The mesh counted them with one tag, and found that out only at the next boot.

**Fix.** A process that has booted from a disk greets until an answer has counted it with others.

**Test.** `TestAFleetOfALoneFoundersCopiesIsNotNewAtItsNextBoot` in `labeltest` failed before. It was not run on real processes.

**Cost.** A greeting in the first beats of a restarted router that was a whole mesh by itself.
