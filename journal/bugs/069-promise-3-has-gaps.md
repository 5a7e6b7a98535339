# 069: promise 3 does not hold under every fault

Status: open, tried.

**Found by** a model comparing the documents with the contract.

**Cause.** The promise had been narrowed to fit the wrong answers that were known. It stays broken while any of them is open.

**Test.** `TestOpenBoundsHoldUnderAnyFault/69-` in `internal/lab/sim`, expected to fail, holds the promise to "at any loss". Three routers served an exact count that was too low in none of 80 runs at 98% loss, in 1 at 99% and in 25 at 99.5%. The cause is presumably that of 13. `TestOpenWrongAnswer` has the other forms.
