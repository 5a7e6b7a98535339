# 2264: the demo's chart settled beside the true mean

Status: fixed by reading. It was seen once, and not repeated.

**Found by** a model testing the commands: 227 beside a true mean of 175, after `heal` and `add`.

**Cause.** An epoch in which no answer was wrong was charted against all routers, also if nobody had answered. Just after a heal, the mixers of such a pass hold only some of them.

**Fix.** Only a pass that was answered, in an epoch whose routers the demo knows, is charted.

**Test.** `TestOnlyAnAnsweredPassOfKnownRoutersIsCharted` in `demo` tests that rule, not the history.
