# 807: a joiner whose only contact is in a blackout ignores those that call it

Status: fixed.

**Found by** a model running the real day at 3,000 routers on `612102d` (`--epoch 40s --seed 97019`). One router of the launch was neither counted nor doubted.

**Cause.** It probed only its contact, and took that silence for its own line's, while other newcomers were calling it.

**Fix.** A router that has not joined also probes its callers, from its third round.

**Test.** `TestAJoinerWhoseContactIsSilentProbesACallerWithinTheBlur` in `sampling`. Eight scenarios that we built did not show it: a caller that can be dialed, or that makes a link, was already followed.
