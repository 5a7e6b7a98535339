# 3103: a signed question was read in a unit that it was not signed in

Status: fixed.

**Found by** a model testing the clients, on real processes. `count where uplink_mbps < 20` was signed under Mbit/s. After a revision to kbit/s the same text gave 0, with no remark. So did a question that was given just before such a revision, if its router then crashed: only that one had known the unit.

**Cause.** The signed text named no unit.

**Fix.** It names those of its filter's numbers in a comment, which the signature covers and earlier releases skip. A router under other units refuses it, or counts as missed if it hears it from a peer.

**Tests.** `TestASignedQuestionIsReadOnlyInTheUnitThatItWasSignedIn` in `cmd/tidepool` and `TestARouterMissesAQuestionThatWasSignedInAnotherUnit` in `internal/protocol/agenda` fail without it. The finder's two scripts pass.

**Cost.** About 35 bytes in such a question. A text that an earlier release has signed is read as before, for its 24 hours. A question that is given in the last slot before the revision, to a router that then crashes, runs out without an answer or a `cause`.
