# 850: `revision sign --in 0s` meant ten epochs, and a late revision passed for a slow pass

Status: fixed. Open: a revision with no notice can still cost an id, as in [125](125-late-revision-splits-a-pass.md).

**Found by** a model testing the operator's tools.

**Cause.** Zero stood for "not given". And a router that gets a revision after the mixers have volunteered seals nothing in that pass, but its refusal had only the general reason, whose advice is a longer epoch.

**Fix.** The option knows whether it was given. A pass whose questions changed that late has a reason of its own.

**Tests.** `TestSigningWithoutANodeGoesByTheDraftAndTheClock` and `TestAnIDThatIsLostToALateRevisionIsBlamedOnIt`.

**Cost.** Nothing. The id is still lost.

`TestOpenARevisionThatIsDueCostsNoID` in `mixing` is the expected failure for that.
