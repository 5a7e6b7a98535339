# 2892: a first unit that was overtaken leaves numbers missing

Status: open. No fix was built.

**Found by** a model testing the rebuilt rules of units, as a lead, and shown by a Go test.

**How it shows.** A waiting revision gives a field its first unit. Before that applies, the next names another from the same epoch. A router that saw both come keeps its number ([2664](2664-a-unit-never-in-force-empties-a-field.md)). One that was off or ran an earlier release counts it as missing until it is set again, and `--same-units` does not help.

**Cause.** The second revision tells that the first had another unit, and cannot tell that the first was never in force. It may have been, if the second came late. A vouch never overrules a change that a revision tells of, which is what keeps [2890](2890-a-vouch-hides-its-own-change.md) fixed.

**Left to try.** Mark in the word about units a unit whose revision was overtaken, and let a later vouch clear only those.

**Test.** `TestOpenAVouchCoversAFirstUnitThatWasOvertaken` in `cli` is the expected failure.
