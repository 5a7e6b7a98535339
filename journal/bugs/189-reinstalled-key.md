# 189: installing a retired key again made a restart drop the key in use

Status: fixed.

**Found by** a model testing the fix of [101](101-second-key-change.md), with a node that gets a copy of the mesh file. After two key changes, the middle key was installed again for a straggler. A restart left only that key.

**Cause.** `Install` marked it as never used, so the old edit that names it passed for the later word.

**Fix.** A key keeps that mark, or its absence, while it is retired.

**Test.** `TestNoRestartChangesTheKeysOfAnOperatorWhoFollowsTheGuide` in `internal/envelope` draws 2,000 sequences of steps, edits and restarts. The first fix had only cases that its author had thought of.

**Cost.** Nothing.
