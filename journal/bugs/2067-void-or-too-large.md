# 2067: a question that could not be answered ran on in silence

Status: fixed.

**Found by** two models, reading the changes and testing the commands. A revision removed a region that a question named, and it held its place while the command said "is being mixed again". `--for` printed nothing for a question that was too large.

**Cause.** A question that no longer parsed was skipped in each pass, and nothing ended it. The command took a `too_large` answer for one that it had shown.

**Fix.** A router that has understood a question ends it everywhere once a later revision voids it. One that never understood it does not, since it may be the one that lacks a revision. The `cause` is worked out when the question is read, since a link's word of the end can come before the router's own pass.
The command reports each `too_large` answer, and stops the question if the first three are. Stopping at any such answer would let someone else's large question end a day's watch.

**Tests.** `TestARevisionEndsAQuestionThatItVoidsButARouterThatLacksOneDoesNot` in `agenda`, `TestAQuestionThatARevisionVoidsEndsOnEveryRouterAndSaysWhy` in `cmd/tidepool`, and `TestAFollowedQuestionThatCannotBeAnsweredEndsAndSaysWhy` in `cli`.

**Cost.** Nothing.
