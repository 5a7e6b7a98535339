# 127: a sixth waiting revision put the first in force

Status: fixed.

**Found by** a model testing the operator's tools. Six revisions were signed to apply in an hour. At the sixth, the first applied at once.

**Cause.** The shelf kept its newest six entries, so it dropped the questions in force.

**Fix.** The mesh file's questions are never dropped. A node refuses a submission that would be the sixth to wait, and says how to replace one. The shelf holds 24, for revisions that were submitted on several sides of a cut. Beyond that it gives up the lowest waiting one of the signer who has the most.

**Test.** `TestCheckRefusesAHeldNumberAndASixthThatWouldWait` and `TestAFullShelfKeepsTheRevisionInForceAndOtherSigners` in `internal/protocol/revision`. The case passes on real processes.

**Cost.** The refusal. A node may hold 24 documents where it held six.
