# 069: promise 3 does not hold under every fault

Status: a stated limit.

**Found by** a model comparing the documents with the contract.

**Cause.** The promise had been narrowed to fit the wrong answers that were known. It stays broken while any of them is open.

**Test.** `TestHowOftenAFewRoutersCountWrongly` plays three routers at 99.5% loss. They served too low a count in 25 of 80 runs, which the checker now excuses only by a trace of their asks.

**Since then** the promises name those routers unlucky.

**Expected failure.** `TestOpenRunningRoutersAreCounted/69` in `mixing`, with two routers. [70](070-blurs.md#why-some-running-router-must-be-left-out) has the proof.
