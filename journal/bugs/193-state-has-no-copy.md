# 193: the state lacked the copy of a revision that the guide promised

Status: fixed.

**Found by** a model testing the fix of [102](102-revision-spent-budget.md). With `revisions` damaged and no peer, a router was back on the mesh file's questions.

**Cause.** That fix made a revision no reason to write `state`, so the copy waited for some other write.

**Fix.** A revision or a `--join` that `state` lacks is a reason again, as urgent as a count.

**Test.** The step "revised" of `TestWhatIsWorthAWrite` in `internal/saving`, which that fix had wrongly reversed.

**Cost.** One write of the budget for each revision, as before.
