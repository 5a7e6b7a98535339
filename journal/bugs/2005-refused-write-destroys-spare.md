# 2005: a refused write copied damage over the spare

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** With one flipped bit in `record`, a write that a full disk refused left both copies damaged.

**Cause.** After a refusal the store owed the file its old bytes, unchecked, and each write of the record renewed the spare from it.

**Fix.** Each file is owed only its own old bytes. No write follows from another; see [twins and stated facts](../twins-and-facts.md).

**Test.** `TestARefusedWriteCopiesNoDamageOverTheSpare` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
