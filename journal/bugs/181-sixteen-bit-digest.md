# 181: a record under other questions was counted if 16 bits of the digests matched

Status: fixed.

**Found by** a model testing the operator's tools, which chose such a revision; by chance it is one in 65,536. The revision reordered the regions, and a western router without the signer was counted in the north.

**Cause.** A hand-in named its questions by 16 bits.

**Fix.** Hand-ins, doubts, meetings and reservations name them by 32. That of [126](126-mixer-with-other-questions.md) had already closed the path by hand-in, and left the one by doubt.

**Test.** `TestQuestionsWhoseDigestsEndAlikeAreToldApart` in `internal/protocol/mixing`. The case passes on real processes.

**Cost.** Two bytes in a hand-in.
