# 912: `found` failed right after the node's start

Status: fixed.

**Found by** a model testing the operator's tools. The guides start the service and run `tidepool found` on the next line. In a script the command came first, and failed for want of a token.

**Cause.** A service counts as started once its process exists.

**Fix.** The command waits up to 10 s for the token and the listener. Its reply and the status also no longer forbid the one second founding that is needed, after every router has lost its state.

**Test.** `TestFoundWaitsForANodeThatIsStarting`.

**Cost.** A wrong `--data` or `--http` takes 10 s to show.
