# 2008: key steps were confirmed without their spare

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** While `keys.spare` could not be written, `use` and `retire` were confirmed. One flipped bit in `keys` then put the retired key in use.

**Cause.** The spare followed the confirmation, and its failure was only reported.

**Fix.** A file and its twin are written together or not at all; see [twins and stated facts](../twins-and-facts.md). If both copies are damaged, the node waits for `key settle file`.

**Test.** `TestAKeyStepIsRefusedIfItsSpareIs` and `TestWithBothCopiesOfTheKeysLostNoRetiredKeyReturnsUnasked` in `internal/daemon/durability`.

**Cost.** A change needs room for both new files beside the old ones. A router that has lost both copies needs an operator, even if its mesh file is up to date.
