# 069: promise 3 does not hold under every fault

Status: open, tried.

**Found by** a model comparing the documents with the contract.

**Cause.** The promise had been narrowed to fit the wrong answers that were known. It stays broken while any of them is open.

**Test.** `TestOpenWrongAnswer` in `internal/lab/sim`, expected to fail.
