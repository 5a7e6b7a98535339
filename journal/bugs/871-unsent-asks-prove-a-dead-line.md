# 871: asks that the budget had withheld passed for proof of a dead line

Status: fixed.

**Found by** a model running `links-die` on new seeds: 129 were served for 130, before its crash.

**Cause.** A router on a slow line had used up its budget, and sent no beat for most of a slot. It counted each ask that it had meant to send, and testified to asking in vain.

**Fix.** Only asks that went out count.

**Test.** `TestAsksThatWereWithheldProveNothing` in `presence`.
