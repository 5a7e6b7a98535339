# 2561: `/v1/gossip` left out a field of which the node held nothing

Status: fixed.

**Found by** a model comparing the manual with the promises. The reply is to have each number field.

**Cause.** With no weight there is no estimate, so the field was skipped.

**Fix.** It is there, with a value and a weight of 0, and an estimate of `null`. `tidepool gossip` prints a dash.

**Test.** `TestGossipHasAFieldOfWhichTheNodeHoldsNothing` in `api`.

**Cost.** A program that takes every listed estimate for a number must now check the weight.
