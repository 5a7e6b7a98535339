# 2023: removing a file shared withheld values, or deleted the spare

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** Deleting `privacy.damaged`, or an unreadable `privacy` as the status advised, shared everything. The same advice for `record` deleted its sound spare.

**Cause.** A missing file was taken for a choice.

**Fix.** `privacy.chosen` says that there are settings, so without them everything is withheld. The spare of a removed record is offered. See [twins and stated facts](../twins-and-facts.md).

**Test.** `TestLostSettingsStayLostWhateverIsTidiedAway` and `TestARecordThatWasRemovedStaysAwayAndItsSpareIsOffered` in `internal/daemon/durability`.

**Cost.** A privacy change takes two writes. Removing `privacy` no longer resets it. A `privacy` that is removed before this release has once started on the folder leaves no trace.
