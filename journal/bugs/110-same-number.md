# 110: a second revision replaced a confirmed one of the same number

Status: fixed. What is left: `b1624841` signs no lineage, so its revisions can still lose unlisted.

**Found by** a model testing the operator's tools, with `POST /v1/revision`.

**Cause.** Among peers the greater digest settles a tie, and the node applied that rule to operators too. Only the command checked the number, in a request of its own.

**Fix.** The node refuses a number that it holds, under the lock that orders its writes. The command's own check is gone.

**Test.** `TestASecondRevisionOfOneNumberIsRefused` in `internal/daemon/durability`.

**What that left.** Two revisions of one number that are submitted to two routers before either has spread are both confirmed, and the mesh keeps one. Refusing that would take agreement across a cut.
`TestOnlyOneOfTwoRoutersConfirmsARevisionOfOneNumber` was expected to fail.

**Cost.** Nothing.

**The second fix** refuses neither. A reply says `pending` until an answer names the revision. The shelf no longer drops a rival of the same number, so it spreads with the catalog and both sides show the conflict. The daemon keeps the last eight losers in `revisions`, since the shelf forgets both at the next revision. The status has `revision_conflict` only until then, or its alert would never end.
Keeping the loser only where it was submitted was the other option: it needs no change to the protocol, but an operator who asks any other router would see nothing. A revision whose rival was replaced by a higher number before the sides met just lost to that number, and was not listed.
The tests are `TestARevisionIsPendingUntilAnAnswerNamesIt` and `TestTheLoserOfTwoRevisionsOfOneNumberIsKeptAndShown`. It costs each router one more document for each conflict.

**The third fix** lists that one too, as the promises say. A model reading the records found the gap. A revision now has a line `# lineage` with the numbers and digests of up to 40 that it was made from, and of the losers that its signer was shown. A router that holds a rival of one of them keeps it as a loser, and has the problem until a revision names it.

| Option | Outcome |
| --- | --- |
| List a revision if its successor removes something without naming it | Not built. It misses a changed unit or limit, and accuses a router that slept through a named removal |
| Routers tell each other which revisions they have dropped | Not built. It needs new messages, and a list on disk |
| **The signer names the lineage** | Taken. No packet changes, and earlier releases skip the comment |

Only the routers that held the loser show it. A revision that b1624841 signed has no lineage, nor has one signed without a node from a draft that lacks the line.
The tests are `TestARevisionThatALaterOneOverlooksIsKeptAndShown` in `cmd/tidepool` and `TestARevisionOverlooksOnlyARivalOfItsLineageThatItsSignerWasNotShown` in `mesh`. It costs about 12 bytes for each entry; a revision at the size limit has fewer.

**The limit.** A router holds revision 1 and gets a revision 2 that names no lineage. It has the same bytes whether it was made from that revision 1 or from a rival, and the rival's routers have forgotten theirs. Listing both would report a conflict at each revision. `TestOpenARevisionOfAnEarlierReleaseShowsWhatItOverlooks` in `mesh` is expected to fail.
