# 192: after all were restored, the newest revision was refused

Status: fixed.

**Found by** a model following the new guide, which said to submit the newest revision again.

**Cause.** The guide was wrong. If an earlier revision since the backup removed something, the newest does not name that removal, and the node is right to refuse it.

**Fix.** The guide says to submit the later revisions in order, or to sign the newest questions anew.

**Test.** None of its own, since the program is unchanged. The finder's script passes when it submits both; `TestRevisingTwiceKeepsTheFirstRevision` covers the refusal.

**Cost.** Nothing.
