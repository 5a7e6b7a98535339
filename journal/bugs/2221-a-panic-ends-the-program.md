# 2221: a panic ended the router, or the program around it

Status: fixed. No input is known that causes one.

**Found by** a model reading the code: writes ran in a bare goroutine, and the protocol panics on a broken assertion.

**Cause.** Nothing recovered in the node's own goroutines. A request's panic under the lock could also leave that taken, or release it over half-changed state.

**Tried.** Going on after a recovery was not built: an assertion that has failed says that the state cannot be trusted, and the protocol is already right through crashes.

**Fix.** A panic under the protocol's lock, in a write or in any task ends that run of the node as a crash would, with no goodbye and no last writes. The lock is never granted again. The node logs the stack, and starts from its disk a second later. Any other panic in a request gets a 500.

**Test.** `TestAPanicUnderTheLockEndsOnlyThatDaemon` in `daemon`, `TestANodeThatPanicsStartsAgainWithItsRecord` in `node`, and `TestAPanicInARequestIsAnsweredAndEndsNothingElse` in `api`.

**Cost.** The lock is a channel. A fatal error of the runtime, such as a lack of memory, still ends the process.
